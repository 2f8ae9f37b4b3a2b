package main

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxExitDelay is the time by which a process's exit status may follow the closing of its descriptors.
const maxExitDelay = 200 * time.Millisecond

var errBackgroundWriter = errors.New("it has exited, but a background process still has its standard output: run that in the foreground")

// waitForExit also requires the exit status 0 of each process that the command has left behind, because any of them may have
// written to its output.
func (c *childProcess) waitForExit() {
	defer close(c.exited)
	commandResult := make(chan error, 1)
	orphansResult := make(chan error, 1)
	go reapChildren(c.command.Process.Pid, commandResult, orphansResult)
	c.failure = <-commandResult
	if c.failure != nil {
		return
	}
	if !c.waitForOutputEnd() {
		c.failure = errBackgroundWriter
		return
	}
	select {
	case c.failure = <-orphansResult:
	case <-time.After(maxExitDelay):
	}
}

// reapChildren waits for every child of this process. orphansResult gets the first failure of one other than commandID, and is
// closed when no child is left.
func reapChildren(commandID int, commandResult, orphansResult chan<- error) {
	defer close(orphansResult)
	for {
		var status syscall.WaitStatus
		switch processID, err := syscall.Wait4(-1, &status, 0, nil); {
		case errors.Is(err, syscall.EINTR):
		case err != nil:
			return
		case processID == commandID:
			commandResult <- checkExitStatus("it", status)
		case status != 0 && len(orphansResult) == 0:
			orphansResult <- checkExitStatus("a process that it has not waited for", status)
		}
	}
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
	pollHangup := func(descriptor uintptr) {
		descriptors := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLHUP}}
		for deadline := time.Now().Add(sendShutdownTimeout); ; {
			readyCount, err := unix.Poll(descriptors, int(max(time.Until(deadline), 0).Milliseconds()))
			if !errors.Is(err, unix.EINTR) {
				hasEnded = readyCount > 0
				return
			}
		}
	}
	output, err := c.output.SyscallConn()
	return err == nil && output.Control(pollHangup) == nil && hasEnded
}
