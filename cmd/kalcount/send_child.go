package main

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"syscall"

	"golang.org/x/sys/unix"
)

var forwardedSignals = []os.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM, syscall.SIGUSR1, syscall.SIGUSR2}

// childProcess is the COMMAND whose standard output is the input of send.
type childProcess struct {
	command *exec.Cmd
	signals chan os.Signal
	output  *os.File
	// exited is closed once failure is set. That is nil for the exit status 0.
	exited  chan struct{}
	failure error
}

// prepareChild returns a process that has not started. From now until release, signals are for that process.
func (s *eventSender) prepareChild(ctx context.Context) (*childProcess, error) {
	if _, err := exec.LookPath(s.commandLine[0]); err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, s.commandLine[0], s.commandLine[1:]...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.Stdin = s.stdin
	command.Stderr = os.Stderr
	// An orphaned daemon would carry traffic that nothing counts, beside the one that a supervisor starts next.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	child := &childProcess{command: command, signals: make(chan os.Signal, 16), exited: make(chan struct{})}
	// Unlike an ignored signal, a handled one has its default action in the child.
	signal.Notify(child.signals, syscall.SIGPIPE)
	for _, forwarded := range forwardedSignals {
		if !signal.Ignored(forwarded) {
			signal.Notify(child.signals, forwarded)
		}
	}
	return child, nil
}

func (c *childProcess) start() error {
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	defer writer.Close()
	configureChild(writer)
	c.output = reader
	c.command.Stdout = writer
	if err := c.command.Start(); err != nil {
		return err
	}
	// The child has now inherited the ignored signals, as nohup needs, and may handle them itself.
	signal.Notify(c.signals, forwardedSignals...)
	go c.forwardSignals()
	go c.waitForExit()
	return nil
}

func (c *childProcess) forwardSignals() {
	for received := range c.signals {
		// A terminal signals the child too, and many daemons take a second Ctrl-C for an order to quit at once.
		isFromTerminal := (received == syscall.SIGINT || received == syscall.SIGQUIT) && c.isInForeground()
		if received != syscall.SIGPIPE && !isFromTerminal {
			_ = c.command.Process.Signal(received) // It fails only after the child's exit.
		}
	}
}

// isInForeground reports whether the controlling terminal signals the child's process group.
func (c *childProcess) isInForeground() bool {
	terminal, err := os.Open("/dev/tty")
	if err != nil {
		return false
	}
	defer terminal.Close()
	foregroundID, foregroundErr := unix.IoctlGetInt(int(terminal.Fd()), unix.TIOCGPGRP)
	groupID, groupErr := syscall.Getpgid(c.command.Process.Pid)
	return errors.Join(foregroundErr, groupErr) == nil && groupID == foregroundID
}

func (c *childProcess) release() {
	signal.Ignore(syscall.SIGPIPE)
	signal.Stop(c.signals)
	close(c.signals)
	c.output.Close()
}
