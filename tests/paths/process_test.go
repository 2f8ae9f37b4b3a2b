package paths_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
)

// process is a background command. It is killed when the test ends.
type process struct {
	command *exec.Cmd
	exited  chan struct{}
	err     error // valid once exited is closed
}

// startProcess starts a command whose output is appended to the file logName + ".log".
func (d *deployment) startProcess(logName string, arguments ...string) *process {
	d.t.Helper()
	return d.startCommand(logName, exec.Command(arguments[0], arguments[1:]...))
}

func (d *deployment) startCommand(logName string, command *exec.Cmd) *process {
	d.t.Helper()
	logFile, err := os.OpenFile(filepath.Join(d.directory, logName+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	assert.RequireNoError(d.t, err)
	defer logFile.Close()
	p := &process{command: command, exited: make(chan struct{})}
	p.command.Dir, p.command.Stdout = d.directory, logFile
	if p.command.Stderr == nil {
		p.command.Stderr = logFile
	}
	p.command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	assert.RequireNoError(d.t, p.command.Start())
	go func() {
		p.err = p.command.Wait()
		close(p.exited)
	}()
	d.t.Cleanup(p.kill)
	return p
}

func (p *process) kill() {
	_ = p.command.Process.Kill()
	<-p.exited
}

// stop sends SIGTERM, and returns an error unless the process then exits with status 0.
func (p *process) stop() error { return p.stopWith(syscall.SIGTERM) }

func (p *process) stopWith(signal os.Signal) error {
	err := p.command.Process.Signal(signal)
	if err == nil {
		select {
		case <-p.exited:
			err = p.err
		case <-time.After(waitTimeout):
			err = fmt.Errorf("no exit within %s", waitTimeout)
		}
	}
	if err != nil {
		return fmt.Errorf("stop %s: %w", p.command, err)
	}
	return nil
}
