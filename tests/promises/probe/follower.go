package probe

import (
	"crypto/rand"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/tests/promises/record"
)

// sendProcess is a running `kalcount send`.
type sendProcess struct {
	*os.Process
	exited chan struct{}
	err    error // valid once exited is closed
}

func startSendProcess(command *exec.Cmd) (*sendProcess, error) {
	if err := command.Start(); err != nil {
		return nil, err
	}
	p := &sendProcess{Process: command.Process, exited: make(chan struct{})}
	go func() {
		p.err = command.Wait()
		close(p.exited)
	}()
	return p, nil
}

func (p *sendProcess) waitForExit(timeout time.Duration) bool {
	select {
	case <-p.exited:
		return true
	case <-time.After(timeout):
		return false
	}
}

func (p *sendProcess) kill() {
	_ = p.Kill()
	<-p.exited
}

// CommandFactory returns a kalcount command with the given arguments that runs on the relay's machine.
type CommandFactory func(arguments ...string) *exec.Cmd

// followedLog is the carrier that appends to a file, which `kalcount send --follow` copies.
type followedLog struct {
	file       *os.File
	writer     *record.Writer
	newCommand func() *exec.Cmd
	follower   *sendProcess
}

// StartLoggingSource starts a daemon that appends its stream to logFile, and a follower of that file.
func StartLoggingSource(relay Relay, binsPerRelay int, newCommand CommandFactory, logFile string, writer *record.Writer) (*Source, error) {
	file, err := os.OpenFile(logFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	log := &followedLog{file: file, writer: writer}
	log.newCommand = func() *exec.Cmd { return newCommand("send", "--socket", relay.Socket, "--follow", logFile) }
	if log.follower, err = startSendProcess(log.newCommand()); err != nil {
		return nil, err
	}
	return startSource(relay, binsPerRelay, writer, rand.Text(), log), nil
}

func (l *followedLog) write(data []byte) {
	if _, err := l.file.Write(data); err != nil {
		l.writer.AppendFailure("stays-up", "append to the event log: %v", err)
	}
}

// replay kills the follower. Its successor copies the log from its start.
func (l *followedLog) replay() {
	l.follower.kill()
	successor, err := startSendProcess(l.newCommand())
	if err != nil {
		l.writer.AppendFailure("stays-up", "restart the follower: %v", err)
		return
	}
	l.follower = successor
}

func (l *followedLog) finish(timeout time.Duration) bool {
	_ = l.follower.Signal(syscall.SIGTERM)
	return l.follower.waitForExit(timeout)
}

func (l *followedLog) abort() {
	l.follower.kill()
	_ = l.file.Close()
}
