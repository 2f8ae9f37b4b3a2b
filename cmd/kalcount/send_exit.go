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

// waitForExit also requires the exit status 0 of each process that the command has left behind, and that may have written to
// its output. While a daemon runs, such a failure is a loss at that time instead.
func (c *childProcess) waitForExit() {
	defer close(c.exited)
	var orphanFailure error
	for report := (childReport{}); report.Kind != commandExited; {
		switch report = <-c.reports; {
		case report.Kind == commandExited:
			c.failure = cmp.Or(checkExitStatus("it", report.Status), orphanFailure)
		case report.Kind == orphanFailed && c.reportLoss != nil:
			c.reportLoss(explainOrphanFailure(report))
		case report.Kind == orphanFailed:
			orphanFailure = cmp.Or(orphanFailure, explainOrphanFailure(report))
		default:
			c.failure = errSupervisorEnded
			c.isUnsupervised.Store(true)
			return
		}
	}
	if c.failure != nil {
		return
	}
	if !c.waitForOutputEnd() {
		c.failure = errBackgroundWriter
		return
	}
	select {
	case report := <-c.reports:
		c.failure = explainOrphanFailure(report)
	case <-time.After(maxExitDelay):
	}
}

// explainOrphanFailure returns nil for a report without a Status.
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
