package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/logfile"
	"github.com/kalvane/kalcount/internal/runfile"
	"github.com/kalvane/kalcount/internal/tick"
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
	openedAt, modifiedAt, changedAt := time.Now(), follower.GetModificationTime(), follower.GetChangeTime()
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
	s.reportMissedLines(runDirectory, modifiedAt, changedAt)
	if isBeingWritten {
		s.reportLoss("the log was already being written; start this command before the daemon")
	}
	// A slow disk must not delay the first poll. Without the mark, only the next start after a crash knows less.
	var marking sync.WaitGroup
	defer marking.Wait()
	marking.Go(func() {
		if runDirectory.SaveMark(runfile.GetStartMark(s.inputName), openedAt) == nil {
			_ = runDirectory.RemoveMark(runfile.GetReadMark(s.inputName))
		}
	})

	lastPollAt, err := s.pollUntilIdle(ctx, follower, func() error { return sendErr })
	if err != nil {
		return s.abortRun(err.Error())
	}
	if err := follower.CheckLastLine(); err != nil {
		s.reportLoss(err.Error())
	}
	marking.Wait()
	// The log has been idle for idleLogTimeout, so a margin for the resolution of file times hides no line.
	stoppedAt := lastPollAt.Add(-time.Second)
	if hasHeartbeats {
		err = s.finishRun(ctx, nil)
		_ = runDirectory.SaveMark(runfile.GetReadMark(s.inputName), stoppedAt) // Without it, later lines are in a gap.
		_ = runDirectory.RemoveMark(runfile.GetStartMark(s.inputName))
		return err
	}
	// No gap shows the lines that follow, so the relay must wait for the next start.
	if follower.HasRotatedFileInUse() {
		return s.abortRun("the log has no heartbeat, and its writer may still append to a rotated file")
	}
	if err := runDirectory.SaveMark(runfile.GetPauseMark(s.inputName), stoppedAt); err != nil {
		return s.abortRun(fmt.Sprintf("the log has no heartbeat, and the next start could not tell whether it has missed lines: %v", err))
	}
	fmt.Fprintf(s.stderr, "%s: the log has no heartbeat, so the current round counts only if this command starts again\n", s.inputName)
	// The relay gets the pause before the goodbye, because a reboot may remove the run directory. It would withhold the bye if the
	// pause were disconnected, or if it had found the run file.
	hello := runfile.BuildPauseHello(s.inputName, runDirectory.GetMarkTime(runfile.GetPauseMark(s.inputName))) // As the next start reads it.
	connection, err := s.announceSource(socketPath, hello)
	if err != nil {
		err = s.finishRun(ctx, nil)
		return errors.Join(err, runDirectory.SaveRun(hello))
	}
	defer connection.Close()
	return s.finishRun(ctx, nil)
}

// announceSource returns a connection on which the relay has welcomed hello.
func (s *eventSender) announceSource(socketPath string, hello tick.Hello) (net.Conn, error) {
	connection, err := s.dial(s.interrupted, socketPath)
	if err != nil {
		return nil, err
	}
	_, err = connection.Write(tick.Append(nil, hello))
	err = cmp.Or(err, connection.SetReadDeadline(time.Now().Add(sendShutdownTimeout)))
	line, readErr := bufio.NewReader(connection).ReadBytes('\n')
	reply, parseErr := tick.Parse(line)
	if _, isWelcome := reply.(tick.Welcome); !isWelcome {
		connection.Close()
		return nil, cmp.Or(err, readErr, parseErr, errors.New("the relay has refused the connection"))
	}
	return connection, nil
}

// reportMissedLines tells the relay whether the log has changed since an earlier follower last read it.
func (s *eventSender) reportMissedLines(runDirectory runfile.Directory, modifiedAt, changedAt time.Time) {
	const message = "%s: the round of its last change will not count: this command was not running then\n"
	readAt, pausedAt := runDirectory.GetMarkTime(runfile.GetReadMark(s.inputName)), runDirectory.GetMarkTime(runfile.GetPauseMark(s.inputName))
	switch startedAt := runDirectory.GetMarkTime(runfile.GetStartMark(s.inputName)); {
	case !pausedAt.IsZero():
		if changedAt.After(pausedAt) {
			fmt.Fprintf(s.stderr, message, s.inputName)
		} else {
			changedAt = time.Time{}
		}
		hello := runfile.BuildPauseHello(s.inputName, pausedAt)
		s.source.EndEarlierSource(hello.Source, time.Unix(hello.Start, 0), changedAt)
		_ = runDirectory.RemoveMark(runfile.GetPauseMark(s.inputName)) // A mark that remains can only cost a round.
	case !startedAt.IsZero(): // The follower has crashed, and it is unknown whether the log has heartbeats.
		if changedAt.After(startedAt) {
			fmt.Fprintf(s.stderr, message, s.inputName)
			s.source.EndEarlierSource(rand.Text(), changedAt, changedAt)
		}
	case !readAt.IsZero() && modifiedAt.After(readAt):
		fmt.Fprintf(s.stderr, message, s.inputName)
		s.source.EndEarlierSource(rand.Text(), modifiedAt, modifiedAt)
	}
}

// pollUntilIdle polls until ctx has ended and the log has been idle for idleLogTimeout, and returns the time of the last poll.
func (s *eventSender) pollUntilIdle(ctx context.Context, follower *logfile.Follower, getSendError func() error) (time.Time, error) {
	var lastLineAt time.Time
	var waitExpired <-chan struct{}
	for {
		// The last poll must follow the signal, or it could miss a line that precedes it.
		polledAt, isStopping := time.Now(), ctx.Err() != nil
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
		if isStopping && polledAt.Sub(lastLineAt) > idleLogTimeout {
			return polledAt, nil
		} else if isStopping && waitExpired == nil {
			var release func()
			waitExpired, release = s.startWriterWait()
			defer release()
		}
		select {
		case <-waitExpired:
			return polledAt, errors.New("the log is still being written; stop the daemon before this command")
		default:
			follower.Wait(computePollDelay())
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
