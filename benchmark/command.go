package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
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
	c.Dir, c.Env = repositoryRoot, append(os.Environ(), "CGO_ENABLED=0")
	c.Cancel, c.WaitDelay = func() error { return c.Process.Signal(syscall.SIGTERM) }, 30*time.Second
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

// readProcessCPU returns the CPU time of a process without its children. /proc/PID/stat has a resolution of only 10 ms.
func readProcessCPU(processID int) (total time.Duration, err error) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", processID))
	for _, path := range paths {
		text, readErr := os.ReadFile(path)
		var threadTime time.Duration
		_, scanErr := fmt.Sscan(string(text), &threadTime)
		total, err = total+threadTime, errors.Join(err, readErr, scanErr)
	}
	if len(paths) == 0 {
		return 0, fmt.Errorf("process %d has no schedstat file in /proc", processID)
	}
	return total, err
}

// readPeakResidentBytes returns the highest resident memory that a running process has had.
func readPeakResidentBytes(processID int) (int64, error) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	if err != nil {
		return 0, err
	}
	_, text, _ := strings.Cut(string(status), "VmHWM:")
	var kibibytes int64
	_, err = fmt.Sscan(text, &kibibytes)
	return kibibytes << 10, err
}
