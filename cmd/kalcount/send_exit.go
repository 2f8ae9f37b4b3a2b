package main

import (
	"cmp"
	"errors"
	"fmt"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxExitDelay is the time by which a process's exit status may follow the closing of its descriptors.
const maxExitDelay = 200 * time.Millisecond

var errBackgroundWriter = errors.New("it has exited, but a background process still has its standard output: run that in the foreground")

func (c *childProcess) waitForExit() {
	defer close(c.exited)
	if c.failure = c.waitForCommand(); c.failure == nil {
		c.failure = c.waitForWriters()
	}
}

// waitForCommand also requires the exit status 0 of each process that the command has left behind, and that may have written to
// its output. While a daemon runs, such a failure is a loss at that time instead.
func (c *childProcess) waitForCommand() error {
	var orphanFailure error
	for report := range c.reports {
		switch {
		case report.Kind == commandExited:
			return cmp.Or(checkExitStatus("it", report.Status), orphanFailure)
		case report.Kind == orphanFailed && c.reportLoss != nil:
			c.reportLoss(explainOrphanFailure(report))
		case report.Kind == orphanFailed:
			orphanFailure = cmp.Or(orphanFailure, explainOrphanFailure(report))
		case report.Kind == childrenReaped:
			c.reapAnswers <- struct{}{}
		}
	}
	c.isUnsupervised.Store(true)
	return errSupervisorEnded
}

// waitForWriters follows the command's exit. It succeeds only at an answer of the supervisor, whose silence may be a pause.
func (c *childProcess) waitForWriters() error {
	outputEnd := make(chan bool, 1)
	go func() { outputEnd <- c.waitForOutputEnd() }()
	var exitDelay <-chan time.Time
	for hasOutputEnded, isReaped := false, false; !hasOutputEnded || !isReaped; {
		select {
		case hasOutputEnded = <-outputEnd:
			if !hasOutputEnded {
				return errBackgroundWriter
			}
			exitDelay = time.After(maxExitDelay)
		case <-exitDelay:
			c.sendRequest(lastReapRequest)
		case report, isOpen := <-c.reports:
			switch {
			case !isOpen:
				return errSupervisorEnded
			case report.Kind == orphanFailed:
				return explainOrphanFailure(report)
			case report.Kind == childrenReaped:
				c.reapAnswers <- struct{}{}
			case report.Kind == allWritersReaped:
				isReaped = true
			}
		}
	}
	return nil
}

// confirmExits reports whether every failure of a process before this call has been handled. It waits only for a new request, so
// that a paused supervisor does not block the daemon's output. One goroutine calls it.
func (c *childProcess) confirmExits() bool {
	if !c.isReapPending || len(c.reapAnswers) > 0 {
		if c.isReapPending {
			<-c.reapAnswers
		}
		c.isReapPending = true
		c.sendRequest(reapRequest)
		select {
		case <-c.reapAnswers:
			c.isReapPending = false
			return true
		case <-c.exited:
		case <-time.After(maxBacklogAge):
		}
	}
	select {
	case <-c.exited:
		return c.failure == nil
	default:
		return false
	}
}

func explainOrphanFailure(report childReport) error {
	return checkExitStatus(fmt.Sprintf("process %d, which it has not waited for,", report.ProcessID), report.Status)
}

func checkExitStatus(subject string, status syscall.WaitStatus) error {
	switch {
	case status.Signaled():
		return exitError{fmt.Errorf(`%s ended with "signal: %v", expected exit status 0`, subject, status.Signal()), 128 + int(status.Signal())}
	case status.ExitStatus() != 0:
		return exitError{fmt.Errorf(`%s ended with "exit status %d", expected exit status 0`, subject, status.ExitStatus()), status.ExitStatus()}
	}
	return nil
}

// waitForOutputEnd reports whether every writer closes the output within sendShutdownTimeout. The child's exit status
// says nothing about a process that outlives it.
func (c *childProcess) waitForOutputEnd() (hasEnded bool) {
	output, err := c.output.SyscallConn()
	pollHangup := func(descriptor uintptr) { hasEnded = waitForHangup(int(descriptor), sendShutdownTimeout) }
	return err == nil && output.Control(pollHangup) == nil && hasEnded
}

func waitForHangup(descriptor int, timeout time.Duration) bool {
	descriptors := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLHUP}}
	for deadline := time.Now().Add(timeout); ; {
		if readyCount, err := unix.Poll(descriptors, int(max(time.Until(deadline), 0).Milliseconds())); !errors.Is(err, unix.EINTR) {
			return readyCount > 0
		}
	}
}
