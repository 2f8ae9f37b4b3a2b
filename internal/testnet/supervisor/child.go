package supervisor

import (
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"

	"github.com/kalvane/kalcount/internal/testnet/control"
	"github.com/kalvane/kalcount/internal/testnet/truetime"
)

var errExited = errors.New("the process has exited")

// child is one run of the test binary, in its own process group with its workers.
type child struct {
	command *exec.Cmd
	writer  *control.Writer
	// exited is closed once the process has been reaped and exitError is set.
	exited    chan struct{}
	exitError error

	mutex    sync.Mutex
	isEnding bool
	lastID   int
	pending  map[int]chan *control.Event
}

// startChild runs the test binary with additional environment variables, and appends its log to logPath. It calls
// observe for each observation, from one goroutine.
func startChild(environment []string, logPath string, observe func(*control.Event)) (*child, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(executable)
	command.Env = append(append(os.Environ(), environment...), truetime.FormatVariable())
	command.Stderr = logFile
	command.SysProcAttr = newProcessAttributes()
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	c := &child{command: command, writer: control.NewWriter(input), exited: make(chan struct{}), pending: map[int]chan *control.Event{}}
	go c.readEvents(output, observe)
	return c, nil
}

// readEvents calls Wait only after the output has ended, because a blocked Wait would occupy a thread per process.
func (c *child) readEvents(output io.Reader, observe func(*control.Event)) {
	control.Receive(output, func(event *control.Event) {
		if event.ID == 0 {
			observe(event)
			return
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.pending[event.ID] <- event
		delete(c.pending, event.ID)
	})
	c.signalGroup(syscall.SIGKILL)
	c.mutex.Lock()
	c.isEnding = true
	c.mutex.Unlock()
	c.exitError = c.command.Wait()
	close(c.exited)
}

// signalGroup signals the process and its workers, unless the process ID may already belong to another process.
func (c *child) signalGroup(signal syscall.Signal) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isEnding {
		_ = syscall.Kill(-c.command.Process.Pid, signal)
	}
}

func (c *child) kill() {
	c.signalGroup(syscall.SIGKILL)
	<-c.exited
}

// send writes command and returns the channel of its answer.
func (c *child) send(command control.Command) <-chan *control.Event {
	answer := make(chan *control.Event, 1)
	c.mutex.Lock()
	c.lastID++
	command.ID = c.lastID
	c.pending[c.lastID] = answer
	c.mutex.Unlock()
	c.writer.Send(command)
	return answer
}

// call sends command and waits for its answer.
func (c *child) call(ctx context.Context, command control.Command) (*control.Event, error) {
	select {
	case event := <-c.send(command):
		return event, nil
	case <-c.exited:
		return nil, errExited
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
