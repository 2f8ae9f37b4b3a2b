package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// repositoryRoot is relative to this module, in which `go run -C benchmark .` runs the program.
const repositoryRoot = ".."

const waitTimeout = 10 * time.Minute

// command runs in the repository's root, without cgo, and receives SIGTERM when its context ends.
type command struct{ *exec.Cmd }

func newCommand(ctx context.Context, program string, arguments ...string) command {
	c := exec.CommandContext(ctx, program, arguments...)
	c.Dir = repositoryRoot
	c.Env = append(os.Environ(), "CGO_ENABLED=0")
	c.Cancel = func() error { return c.Process.Signal(syscall.SIGTERM) }
	c.WaitDelay = 30 * time.Second
	c.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	return command{c}
}

// readOutput runs the command and returns its standard output, which is empty if c.Stdout is set.
func (c command) readOutput() ([]byte, error) {
	var output, errorOutput bytes.Buffer
	if c.Stdout == nil {
		c.Stdout = &output
	}
	c.Stderr = &errorOutput
	if err := c.Run(); err != nil {
		return nil, fmt.Errorf("%s: %w\n%s%s", c, err, &output, &errorOutput)
	}
	return output.Bytes(), nil
}

// waitUntil polls check until it returns nil. After waitTimeout it returns the last error.
func waitUntil(ctx context.Context, check func() error) error {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	for {
		err := check()
		if err == nil {
			return nil
		}
		if sleepUntil(ctx, time.Now().Add(5*time.Millisecond)) != nil {
			return errors.Join(context.Cause(ctx), err)
		}
	}
}

func sleepUntil(ctx context.Context, instant time.Time) error {
	select {
	case <-time.After(time.Until(instant)):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
