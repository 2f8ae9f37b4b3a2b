package harness

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"
)

const stopTimeout = 30 * time.Second

// Process is a background command in a process group of its own.
type Process struct {
	command   *exec.Cmd
	exited    chan struct{}
	exitError error // valid once exited is closed
}

// StartProcess starts command. Its standard output, and its standard error unless that is set, are appended to logPath.
func StartProcess(command *exec.Cmd, logPath string) (*Process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command.Stdout = logFile
	if command.Stderr == nil {
		command.Stderr = logFile
	}
	// Pdeathsig ends the process if the test process dies without running its cleanups.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start %s: %w", command, err)
	}
	p := &Process{command: command, exited: make(chan struct{})}
	go func() {
		p.exitError = command.Wait()
		close(p.exited)
	}()
	return p, nil
}

// GetExitState returns nil while the process is running.
func (p *Process) GetExitState() *os.ProcessState {
	select {
	case <-p.exited:
		return p.command.ProcessState
	default:
		return nil
	}
}

// WaitForExit reports whether the process has exited within timeout.
func (p *Process) WaitForExit(timeout time.Duration) bool {
	select {
	case <-p.exited:
		return true
	case <-time.After(timeout):
		return false
	}
}

// SendSignal signals the process, but not its child processes.
func (p *Process) SendSignal(signal os.Signal) error { return p.command.Process.Signal(signal) }

func (p *Process) signalGroup(signal syscall.Signal) error {
	return syscall.Kill(-p.command.Process.Pid, signal)
}

// Kill sends SIGKILL to a running process and its child processes, and reaps it.
func (p *Process) Kill() {
	if p.GetExitState() == nil {
		_ = p.signalGroup(syscall.SIGKILL)
	}
	<-p.exited
}

// Stop is StopWith SIGTERM.
func (p *Process) Stop() error { return p.StopWith(syscall.SIGTERM) }

// StopWith sends signal and reaps the process. It returns an error unless the exit status is 0.
func (p *Process) StopWith(signal os.Signal) error {
	if err := p.SendSignal(signal); err != nil {
		return fmt.Errorf("stop %s: %w", p.command, err)
	}
	if !p.WaitForExit(stopTimeout) {
		p.Kill()
		return fmt.Errorf("%s did not exit within %s of the signal %q", p.command, stopTimeout, signal)
	}
	if p.exitError != nil {
		return fmt.Errorf("%s after the signal %q: %w", p.command, signal, p.exitError)
	}
	return nil
}
