package probe

import (
	"crypto/rand"
	"io"
	"os"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/promises/record"
)

// CommandStarter starts a kalcount command with the given arguments on the relay's machine. input may be nil.
type CommandStarter func(input io.Reader, arguments ...string) (*harness.Process, error)

// followedLog is the carrier that appends to a file, which `kalcount send --follow` copies.
type followedLog struct {
	file          *os.File
	writer        *record.Writer
	startFollower func() (*harness.Process, error)
	follower      *harness.Process
}

// StartLoggingSource starts a daemon that appends its stream to logFile, and a follower of that file.
func StartLoggingSource(relay Relay, binsPerRelay int, startCommand CommandStarter, logFile string, writer *record.Writer) (*Source, error) {
	file, err := os.OpenFile(logFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	log := &followedLog{file: file, writer: writer}
	log.startFollower = func() (*harness.Process, error) {
		return startCommand(nil, "send", "--socket", relay.Socket, "--follow", logFile)
	}
	if log.follower, err = log.startFollower(); err != nil {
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
	l.follower.Kill()
	successor, err := l.startFollower()
	if err != nil {
		l.writer.AppendFailure("stays-up", "restart the follower: %v", err)
		return
	}
	l.follower = successor
}

func (l *followedLog) finish(timeout time.Duration) bool {
	_ = l.follower.SendSignal(syscall.SIGTERM)
	return l.follower.WaitForExit(timeout)
}

func (l *followedLog) abort() {
	l.follower.Kill()
	_ = l.file.Close()
}
