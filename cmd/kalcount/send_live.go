package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/logfile"
)

const livePollInterval = 100 * time.Millisecond

// schedulePoll waits for the next multiple of livePollInterval, so that a tick closes at its second boundary.
func schedulePoll() <-chan time.Time {
	return time.After(livePollInterval - time.Duration(time.Now().Nanosecond())%livePollInterval)
}

// openForwarder opens a source that starts at once, like a daemon, and lets the caller close its ticks.
func (s *eventSender) openForwarder(socketPath string, options client.Options) (err error) {
	options.MaxLag, options.OnUncounted = s.maxLag, s.printUncounted
	s.hasStarted.Store(true)
	s.source, err = client.Open(socketPath, options)
	return err
}

func (s *eventSender) printUncounted(reason string) {
	if reason == "" {
		fmt.Fprintln(s.stderr, "the relay counts events")
	} else {
		fmt.Fprintf(s.stderr, "the relay does not count events: %s\n", reason)
	}
}

func (s *eventSender) markCaughtUp() {
	if s.source.MarkCaughtUp() {
		s.printLoss(fmt.Sprintf("this command stalled for longer than --max-lag %v, so the times of some events are unknown", s.maxLag))
	}
}

func (s *eventSender) printLoss(cause string) {
	fmt.Fprintf(s.stderr, "%s: the current round will not count: %s\n", s.inputName, cause)
}

// forwardPipe covers the time in which the input is open.
func (s *eventSender) forwardPipe(ctx context.Context, socketPath string) error {
	if s.isRegularFile {
		return fmt.Errorf("%s is a regular file, but --continuous needs a pipe: use --follow for a log", s.inputName)
	}
	if s.stdin == nil {
		return errors.New("--continuous reads standard input: redirect a FIFO with <")
	}
	if err := s.openForwarder(socketPath, s.buildOptions()); err != nil {
		return err
	}
	// A service manager signals the whole pipeline, and the daemon may still write its last events.
	var stopTimeout <-chan time.Time
	for inputDone, signaled := s.startInput(), ctx.Done(); ; {
		select {
		case <-schedulePoll():
			s.markCaughtUp()
			s.source.RecordHeartbeat()
		case err := <-inputDone:
			s.markCaughtUp()
			if err != nil {
				s.source.ReportLoss()
			}
			return s.finishRun(ctx, err)
		case <-signaled:
			signaled, stopTimeout = nil, time.After(sendShutdownTimeout)
		case <-stopTimeout:
			return s.abortRun("its writer is still running")
		}
	}
}

// abortRun stops without a goodbye, because the daemon's later events will be missed.
func (s *eventSender) abortRun(cause string) error {
	s.source.Abort()
	return fmt.Errorf("%s: stopped, and the current round will not count: %s", s.inputName, cause)
}

// followLog sends the lines that are appended to a log, and covers the time between its heartbeats. It stores no
// position, which would be the relay's event count. See journal/log-files.md.
func (s *eventSender) followLog(ctx context.Context, socketPath string) error {
	if s.stdin != nil {
		return errors.New("--follow needs the path of a log file")
	}
	var sendErr error
	var lastLineAt, stoppedAt time.Time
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
	options := s.buildOptions()
	options.Batch, options.OnRejected, options.OnWarning = true, nil, nil // The numbers of a log's lines are unknown.
	if err := s.openForwarder(socketPath, options); err != nil {
		return err
	}
	fmt.Fprintf(s.stderr, `%s: following; unless the relay has source_mode = "batch", the log needs the line {"type":"heartbeat"} every second`+"\n", s.inputName)
	if time.Since(follower.GetModificationTime()) <= s.maxLag {
		s.source.ReportLoss()
		s.printLoss("the log was already being written; start this command before the daemon")
	}
	for ; ; <-schedulePoll() {
		hasData, err := follower.Poll()
		if errors.Is(err, logfile.ErrLinesLost) {
			s.source.ReportLoss()
			s.printLoss(err.Error())
		} else if err = cmp.Or(err, sendErr); err != nil {
			return s.abortRun(err.Error())
		}
		s.markCaughtUp()
		if hasData {
			lastLineAt = time.Now()
		}
		switch {
		case ctx.Err() == nil:
			stoppedAt = time.Now()
		case !hasHeartbeats:
			return s.abortRun("the log has no heartbeat, so its writer may still be running")
		case time.Since(lastLineAt) > s.maxLag:
			// Events in no round are ordinary in a long run, and their reasons have been printed.
			if err := s.closeSource(ctx, s.timeout); errors.Is(err, client.ErrNoBye) || errors.Is(err, client.ErrRefused) {
				return err
			}
			return nil
		case lastLineAt.Sub(stoppedAt) > sendShutdownTimeout:
			return s.abortRun("the log is still being written; stop the daemon before this command")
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
