package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/stream/runfile"
)

var (
	errWriterRunning = errors.New("this command was stopped while the daemon is still running")
	errPipeEnded     = errors.New("the end of a pipe does not show whether the daemon has crashed; to keep the round in a restart, " +
		"run the daemon with `kalcount send --socket PATH --continuous -- COMMAND`")
)

// openSource starts the run of pipe. It does not wait for the relay, because the daemon's events would age meanwhile.
func (s *eventSender) openSource(pipe *daemonPipe) (err error) {
	options := s.buildOptions()
	options.Source = s.sourceName
	options.EventTypes = s.eventTypes
	options.Undated = true
	options.HasBacklog = pipe.hasOldBacklog
	options.Now, options.ReadUptime = pipe.getTime, pipe.getUptime
	pipe.log = &s.log
	pipe.source, err = client.Open(s.socketPath, options)
	return err
}

// forwardPipe is the producer for the daemon that writes to standard input. It never writes a last heartbeat.
func (s *eventSender) forwardPipe(ctx context.Context) error {
	input, isFile := s.stdin.(*os.File)
	info, err := input.Stat()
	isStream := isFile && err == nil && (info.Mode()&(os.ModeNamedPipe|os.ModeSocket) != 0 || isTerminal(input))
	if !isStream {
		return errors.New("--continuous needs a pipe or a COMMAND, not a regular file or a device: use --follow for a log")
	}
	stopping, interrupted, release := watchSignals(ctx)
	defer release()
	pipe := &daemonPipe{descriptor: int(input.Fd())}
	if err := s.openSource(pipe); err != nil {
		return err
	}
	defer s.lockDaemon(pipe).File.Close()
	reading, stopReading := context.WithCancelCause(interrupted)
	// A service manager signals the whole pipeline, and the daemon must be able to write until its exit.
	defer context.AfterFunc(stopping, func() {
		if s.isTimeoutSet {
			time.AfterFunc(s.timeout, func() { stopReading(errWriterRunning) })
		}
		if node.WaitForDelay(reading, sendShutdownTimeout) {
			fmt.Fprintf(s.stderr, "%s: waiting for the daemon to stop; Ctrl-C ends the wait\n", s.inputName)
		}
	})()
	defer stopReading(nil)
	return s.abortRun(pipe.source, cmp.Or(pipe.sendEvents(reading), errPipeEnded))
}

// runDaemon is the producer for a daemon that it runs. The run begins before the daemon does, and has a last heartbeat
// only after the exit status 0.
func (s *eventSender) runDaemon(ctx context.Context) error {
	// The daemon's traffic would reach no relay, and could pass for the downtime of a restart.
	if _, err := os.Stat(runfile.GetDirectory(s.socketPath)); err != nil {
		return fmt.Errorf("%s was not started: --socket %s has no accessible run directory, which `kalcount init relay` creates: %w", s.inputName, s.socketPath, err)
	}
	stopping, _, release := watchSignals(ctx)
	defer release()
	go reclaimMainProcess(ctx)
	pipe := &daemonPipe{descriptor: -1}
	openOutput := os.Pipe
	if !s.usesPipe {
		openOutput, pipe.terminal = openTerminal, &terminalFilter{}
	}
	child, err := s.prepareChild(openOutput)
	if err != nil {
		return err
	}
	defer child.release()
	if err := s.openSource(pipe); err != nil {
		return err
	}
	child.reportLoss = func(cause error) {
		pipe.source.ReportLoss()
		fmt.Fprintf(s.stderr, "%s: the current round will not count: %v\n", s.inputName, cause)
	}
	child.daemonLock = s.lockDaemon(pipe)
	startErr := context.Cause(stopping)
	if startErr == nil {
		startErr = child.start()
	}
	if startErr == nil {
		err := s.superviseDaemon(child, pipe)
		if errors.Is(err, errSupervisorEnded) {
			child.outlastDaemon()
		}
		if child.stopSupervisor(); err != nil {
			return err
		}
	}
	// Earlier signals were for the daemon, so they do not count towards giving up.
	_, interrupted, releaseAgain := watchSignals(ctx)
	defer releaseAgain()
	return errors.Join(startErr, s.finishRun(stopping, interrupted, pipe.source))
}

// lockDaemon returns the lock that a COMMAND must inherit, whose File may be nil. While an earlier daemon still holds its own, that carries
// traffic which nothing counts.
func (s *eventSender) lockDaemon(pipe *daemonPipe) runfile.DaemonLock {
	name := pipe.source.GetStatus().Source
	lock, err := runfile.LockDaemon(s.socketPath, name)
	if name == "" || err != nil {
		return runfile.DaemonLock{} // The client has logged that it cannot use the run file.
	}
	if lock.HasOtherDaemon() {
		pipe.hasOtherDaemon = lock.HasOtherDaemon
		const format = "%s: no round will count until the source's previous daemon has ended; its processes have %s open, " +
			"or their IDs in the name of a file daemon.* beside it\n"
		fmt.Fprintf(s.stderr, format, s.inputName, lock.File.Name())
	}
	return lock
}

// superviseDaemon returns after the daemon's exit. If it fails, it has aborted the run.
func (s *eventSender) superviseDaemon(child *childProcess, pipe *daemonPipe) error {
	pipe.descriptor, pipe.confirmExits = int(child.output.Fd()), child.confirmExits
	// The daemon's own children can keep the pipe open after its crash.
	reading, stopReading := context.WithCancelCause(context.Background())
	defer stopReading(nil)
	go func() {
		if <-child.exited; child.failure != nil {
			stopReading(child.failure)
		}
	}()
	if err := pipe.sendEvents(reading); err != nil && reading.Err() == nil {
		// The daemon carries traffic regardless.
		err = s.abortRun(pipe.source, err)
		go discardOutput(pipe.descriptor)
		notice := time.AfterFunc(time.Second, func() { fmt.Fprintln(s.stderr, err) })
		defer notice.Stop()
		<-child.exited
		return errors.Join(err, child.failure)
	}
	if <-child.exited; child.failure != nil {
		return s.abortRun(pipe.source, child.failure)
	}
	return nil
}

// abortRun stops without a last heartbeat, because events of the daemon may be missing.
func (s *eventSender) abortRun(source *client.Client, cause error) error {
	source.Abort()
	return fmt.Errorf("%s: the current round will not count: %w", s.inputName, cause)
}

// finishRun writes the last heartbeat, and says why any event was not counted.
func (s *eventSender) finishRun(stopping, interrupted context.Context, source *client.Client) error {
	err := s.closeSource(stopping, interrupted, source)
	if s.rejectionToken.Load() != 0 {
		return errors.Join(err, fmt.Errorf("%s: the relay rejected at least one line", s.inputName))
	}
	return err
}
