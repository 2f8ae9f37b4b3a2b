package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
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
	var sendErr error
	hasLines := false
	follower, err := logfile.Open(s.inputName, func(line []byte) {
		if len(line) > 0 {
			hasLines, sendErr = true, cmp.Or(sendErr, s.sendLine(line))
		}
	})
	record := newLogRecord(s, runfile.FindDirectory(socketPath))
	if err == nil {
		defer follower.Close()
	}
	// The slot is released before the log, or a successor could get the log and then find its slot taken.
	defer record.slot.unlockSlot()
	if err != nil {
		return record.recordFailedStart(err)
	}
	if err := record.slot.selectSlot(follower.AdoptFiles); err != nil {
		return record.recordFailedStart(err)
	}
	runStartedAt, err := follower.RewindToNewRun(s.maxLag)
	if err != nil {
		return record.recordFailedStart(err)
	}
	// A read mark must precede the lines that are still to be read.
	if record.openedAt = time.Now(); !runStartedAt.IsZero() {
		record.openedAt = runStartedAt.Add(-markMargin)
	}
	modifiedAt, changedAt := follower.GetModificationTime(), follower.GetChangeTime()
	isBeingWritten := time.Since(modifiedAt) <= idleLogTimeout
	options := s.buildOptions()
	options.Batch, options.OnRejected, options.OnWarning = true, nil, nil // The numbers of a log's lines are unknown.
	options.StopTimeout = idleLogTimeout + time.Second
	if err := s.openForwarder(socketPath, options); err != nil {
		return record.recordFailedStart(err)
	}
	follower.MaxLineDuration, follower.HandleWriterExit = s.maxLag, s.source.EndCoverage
	follower.HandleHeartbeat = func(writtenAt time.Time) int64 {
		s.source.RecordHeartbeat()
		return s.advanceTick(writtenAt, follower.IsInFirstSecondOfRun())
	}
	fmt.Fprintf(s.stderr, `%s: following; unless the relay has source_mode = "batch", the log needs a heartbeat every second (see --help)`+"\n", s.inputName)
	record.reportMissedLines(modifiedAt, changedAt)
	if isBeingWritten {
		s.reportLoss("the log was already being written; start this command before the daemon")
	}
	if err := notifyServiceManager(); err != nil {
		fmt.Fprintf(s.stderr, "cannot report readiness to NOTIFY_SOCKET: %v\n", err)
	}
	record.update(follower)
	lastPollAt, err := s.pollUntilIdle(ctx, follower, func() error {
		record.wasRequired = record.wasRequired && (!hasLines || follower.HasHeartbeats())
		record.update(follower)
		return sendErr
	})
	record.writes.Wait()
	record.slot.saveFileList(follower.EncodeFileList())
	if err != nil {
		return s.abortRun(err.Error())
	}
	if err := follower.CheckLastLine(); err != nil {
		s.reportLoss(err.Error())
	}
	s.source.HoldTicks(0)
	// The log has been idle for idleLogTimeout, so markMargin hides no line.
	stoppedAt := lastPollAt.Add(-markMargin)
	if record.isRequired() {
		defer record.saveReadMark(stoppedAt)
		return s.finishRun(ctx, nil)
	}
	// No gap shows the lines that follow, so the relay must wait for the next start.
	if follower.HasRotatedFileInUse() {
		return s.abortRun("the log has no heartbeat that the relay requires, and its writer may still append to a rotated file")
	}
	hello, err := record.savePause(stoppedAt)
	if err != nil {
		return s.abortRun(fmt.Sprintf("the log has no heartbeat that the relay requires, and the next start could not tell whether it has missed lines: %v", err))
	}
	fmt.Fprintf(s.stderr, "%s: the log has no heartbeat that the relay requires, so %s\n", s.inputName, pauseAdvice)
	// The relay gets the pause before the goodbye, because a reboot may remove the run directory. It would withhold the bye if the
	// pause were disconnected, or if it had found the run file.
	connection, err := s.announceSource(socketPath, hello)
	if err != nil {
		err = s.finishRun(ctx, nil)
		return errors.Join(err, record.directory.SaveRun(hello), record.savePauseRun(hello))
	}
	defer connection.Close()
	return s.finishRun(ctx, record.savePauseRun(hello))
}

// notifyServiceManager lets systemd start the units that are ordered after one with Type=notify.
func notifyServiceManager() error {
	socketPath := os.Getenv("NOTIFY_SOCKET")
	if socketPath == "" {
		return nil
	}
	connection, err := net.DialUnix("unixgram", nil, &net.UnixAddr{Name: socketPath})
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := connection.SetWriteDeadline(time.Now().Add(time.Second)); err != nil {
		return err
	}
	_, err = connection.Write([]byte("READY=1"))
	return err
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

// pollUntilIdle polls until ctx has ended and the log has been idle for idleLogTimeout, and returns the time of the last poll.
func (s *eventSender) pollUntilIdle(ctx context.Context, follower *logfile.Follower, finishPoll func() error) (time.Time, error) {
	var lastLineAt time.Time
	isRepeated := false
	var waitExpired <-chan struct{}
	for {
		// The last poll must follow the signal, or it could miss a line that precedes it.
		polledAt, isStopping := time.Now(), ctx.Err() != nil
		s.holdUntilMark(follower.GetFirstUnverifiedTick()) // A heartbeat must not close a tick of this poll's loss.
		hasData, err := follower.Poll(s.source.GetTick())
		if errors.Is(err, logfile.ErrLinesLost) {
			s.reportLoss(err.Error())
			err = nil
		}
		if err = cmp.Or(err, finishPoll()); err != nil {
			return polledAt, err
		}
		if hasData {
			lastLineAt = time.Now()
		}
		s.holdUntilMark(follower.GetFirstUnverifiedTick())
		// If a second has ended during the poll, its last lines may be unread. One repetition files them under it.
		if isRepeated = !isRepeated && (s.waitForDueHeartbeat() || time.Now().Unix() != polledAt.Unix()); isRepeated {
			continue
		}
		s.markCaughtUp(follower.GetFirstUnverifiedTick())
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
