package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/kalvane/kalcount/internal/logfile"
	"github.com/kalvane/kalcount/internal/runfile"
)

// idleLogTimeout is the silence that shows the end of a daemon, whose heartbeats are a second apart. It does not grow
// with --max-lag, because a service manager waits only so long for a stop.
const idleLogTimeout = 2 * time.Second

// followLog sends the lines that are appended to a log, and covers the time between its heartbeats. It stores no
// position, which would be the relay's event count. See journal/log-files.md.
func (s *eventSender) followLog(ctx context.Context, socketPath string) error {
	if s.stdin != nil {
		return errors.New("--follow needs the path of a log file")
	}
	var sendErr error
	hasHeartbeats := false
	follower, err := logfile.Open(s.inputName, func(line []byte) {
		if isHeartbeat(line) {
			hasHeartbeats = true
			s.source.RecordHeartbeat()
		}
		if len(line) > 0 {
			sendErr = cmp.Or(sendErr, s.sendLine(line))
		}
	})
	if err != nil {
		return err
	}
	defer follower.Close()
	modifiedAt := follower.GetModificationTime()
	isBeingWritten := time.Since(modifiedAt) <= idleLogTimeout
	options := s.buildOptions()
	options.Batch, options.OnRejected, options.OnWarning = true, nil, nil // The numbers of a log's lines are unknown.
	options.StopTimeout = idleLogTimeout + time.Second
	if err := s.openForwarder(socketPath, options); err != nil {
		return err
	}
	follower.HandleWriterExit = s.source.EndCoverage
	fmt.Fprintf(s.stderr, `%s: following; unless the relay has source_mode = "batch", the log needs the line {"type":"heartbeat"} every second`+"\n", s.inputName)
	runDirectory := runfile.FindDirectory(socketPath)
	if stoppedAt := runDirectory.GetStop(s.inputName); !stoppedAt.IsZero() && modifiedAt.After(stoppedAt) {
		s.source.ReportEarlierLoss(modifiedAt)
		fmt.Fprintf(s.stderr, "%s: the round of its last write will not count: it was written while this command was stopped\n", s.inputName)
	}
	_ = runDirectory.RemoveStop(s.inputName) // A record that remains can only cost a round.
	if isBeingWritten {
		s.reportLoss("the log was already being written; start this command before the daemon")
	}

	lastPollAt, err := s.pollUntilIdle(ctx, follower, func() error { return sendErr })
	if err != nil {
		return s.abortRun(err.Error())
	}
	// The log has been idle for idleLogTimeout, so a margin for the resolution of file times hides no line.
	err = runDirectory.SaveStop(s.inputName, lastPollAt.Add(-time.Second))
	if err != nil && !hasHeartbeats {
		return s.abortRun(fmt.Sprintf("the log has no heartbeat, and the next start could not tell whether it has missed lines: %v", err))
	}
	if err := follower.CheckLastLine(); err != nil {
		s.reportLoss(err.Error())
	}
	return s.finishRun(ctx, nil)
}

// pollUntilIdle polls until ctx has ended and the log has been idle for idleLogTimeout, and returns the time of the last poll.
func (s *eventSender) pollUntilIdle(ctx context.Context, follower *logfile.Follower, getSendError func() error) (time.Time, error) {
	var lastLineAt time.Time
	var waitExpired <-chan struct{}
	for {
		polledAt := time.Now()
		hasData, err := follower.Poll()
		if errors.Is(err, logfile.ErrLinesLost) {
			s.reportLoss(err.Error())
		} else if err = cmp.Or(err, getSendError()); err != nil {
			return polledAt, err
		}
		if hasData {
			lastLineAt = time.Now()
		}
		s.markCaughtUp()
		if ctx.Err() != nil && polledAt.Sub(lastLineAt) > idleLogTimeout {
			return polledAt, nil
		} else if ctx.Err() != nil && waitExpired == nil {
			var release func()
			waitExpired, release = s.startWriterWait()
			defer release()
		}
		select {
		case <-schedulePoll():
		case <-waitExpired:
			return polledAt, errors.New("the log is still being written; stop the daemon before this command")
		}
	}
}

// isHeartbeat reports whether line is an event of the type "heartbeat".
func isHeartbeat(line []byte) bool {
	var event struct {
		Type string `json:"type"`
	}
	return bytes.Contains(line, []byte(`"heartbeat"`)) && json.Unmarshal(line, &event) == nil && event.Type == "heartbeat"
}
