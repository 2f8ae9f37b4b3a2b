package harness

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	stopTimeout = 30 * time.Second
	urlPrefix   = "http://"
)

var stoppedState = regexp.MustCompile(`(?m)^State:\s+T`)

// Node is a relay, or one node of a keeper or of the tally. Its methods are safe for concurrent use.
type Node struct {
	Role      string
	Name      string
	Directory string
	// URL is the public HTTP API of a collector, and empty for a relay.
	URL string
	// ListenAddress is that of the TLS listener of a collector's node.
	ListenAddress string
	// Siblings holds all nodes of this node's collector by index, itself included. It is nil for a relay.
	Siblings []*Node

	binary          string
	original        *Node // of a collector's cloned node
	linkMode        atomic.Int32
	proxies         []*proxy
	resumptionCount atomic.Int64
	flippedBitCount atomic.Int64
	clockOffset     atomic.Int64
	restoreCount    atomic.Int64
	mayExit         atomic.Bool

	mutex           sync.Mutex
	openFileLimit   int    // 0 keeps the limit of the test process
	fileSizeLimit   string // "" keeps it too
	process         *process
	unexpectedExits []string
}

type process struct {
	id           int
	exitExpected atomic.Bool
	exited       chan struct{}
	exitError    error // valid once exited is closed
}

// GetConfigFile returns the path of the node's configuration.
func (n *Node) GetConfigFile() string { return filepath.Join(n.Directory, "config.toml") }

// GetEventSocket returns the path of a relay's event socket.
func (n *Node) GetEventSocket() string { return filepath.Join(n.Directory, "events.sock") }

// GetLogFile returns the path of the file that holds the output of all the node's processes.
func (n *Node) GetLogFile() string { return n.Directory + ".log" }

func (n *Node) getHTTPAddress() string { return strings.TrimPrefix(n.URL, urlPrefix) }

// NewCommand returns a kalcount command that reads the clock of the node's machine.
func (n *Node) NewCommand(arguments ...string) *exec.Cmd {
	return n.newProcessCommand(append([]string{n.binary}, arguments...))
}

func (n *Node) newProcessCommand(commandLine []string) *exec.Cmd {
	command := exec.Command(commandLine[0], commandLine[1:]...)
	command.Env = append(os.Environ(), clockFileVariable+"="+n.getClockFile())
	// Pdeathsig ends the process if the test process dies without running its cleanups.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	return command
}

// SetOpenFileLimit sets the soft and hard RLIMIT_NOFILE of the node's process, for its next start.
func (n *Node) SetOpenFileLimit(fileCount int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.openFileLimit = fileCount
}

// Start starts the node in a new process group. It does not wait until the node listens.
func (n *Node) Start() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process != nil {
		return fmt.Errorf("%s is already running", n.Name)
	}
	logFile, err := os.OpenFile(n.GetLogFile(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	commandLine := []string{n.binary, n.Role, "--config", n.GetConfigFile()}
	if n.openFileLimit > 0 {
		commandLine = append([]string{"prlimit", fmt.Sprint("--nofile=", n.openFileLimit)}, commandLine...)
	}
	if n.fileSizeLimit != "" {
		commandLine = append([]string{"prlimit", "--fsize=" + n.fileSizeLimit + ":"}, commandLine...)
	}
	command := n.newProcessCommand(commandLine)
	command.Stdout, command.Stderr = logFile, logFile
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	n.process = &process{id: command.Process.Pid, exited: make(chan struct{})}
	go n.reapProcess(command, n.process)
	return nil
}

func (n *Node) reapProcess(command *exec.Cmd, started *process) {
	started.exitError = command.Wait()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !started.exitExpected.Load() && !n.mayExit.Load() {
		n.unexpectedExits = append(n.unexpectedExits, command.ProcessState.String())
	}
	n.process = nil
	close(started.exited)
}

func (n *Node) getProcess() *process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.process
}

// GetProcessID returns the ID of the node's process and process group, or 0 if it is not running.
func (n *Node) GetProcessID() int {
	if running := n.getProcess(); running != nil {
		return running.id
	}
	return 0
}

// ListUnexpectedExits returns the status of each process that exited without Stop or Kill.
func (n *Node) ListUnexpectedExits() []string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.unexpectedExits)
}

// Kill sends SIGKILL to the node and its child processes, and reaps it. It ignores a stopped node.
func (n *Node) Kill() {
	if running := n.getProcess(); running != nil {
		running.exitExpected.Store(true)
		_ = syscall.Kill(-running.id, syscall.SIGKILL)
		<-running.exited
	}
}

// Stop sends SIGTERM and reaps the node. It returns an error unless the exit status is 0.
func (n *Node) Stop() error {
	running := n.getProcess()
	if running == nil {
		return fmt.Errorf("%s is not running", n.Name)
	}
	running.exitExpected.Store(true)
	_ = syscall.Kill(running.id, syscall.SIGTERM)
	select {
	case <-running.exited:
		if running.exitError != nil {
			return fmt.Errorf("%s after SIGTERM: %w", n.Name, running.exitError)
		}
		return nil
	case <-time.After(stopTimeout):
		n.Kill()
		return fmt.Errorf("%s did not exit within %s of SIGTERM", n.Name, stopTimeout)
	}
}

// Pause sends SIGSTOP to the node and its child processes, and waits until the node has stopped.
func (n *Node) Pause() error {
	if err := n.signalGroup(syscall.SIGSTOP); err != nil {
		return err
	}
	return WaitUntil(stopTimeout, n.Name+" is in state T", func() bool {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.GetProcessID()))
		return err == nil && stoppedState.Match(status)
	})
}

// Resume sends SIGCONT to the node and its child processes.
func (n *Node) Resume() error { return n.signalGroup(syscall.SIGCONT) }

func (n *Node) signalGroup(signal syscall.Signal) error {
	running := n.getProcess()
	if running == nil {
		return errors.New(n.Name + " is not running")
	}
	return syscall.Kill(-running.id, signal)
}
