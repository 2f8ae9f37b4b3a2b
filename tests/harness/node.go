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

	"github.com/kalvane/kalcount/tests/harness/producer"
)

const urlPrefix = "http://"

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

	binary           string
	original         *Node // of a collector's cloned node
	linkMode         atomic.Int32
	unansweredSize   atomic.Int64 // sent since the last received byte
	uploadCount      atomic.Int64 // since SetLinkMode
	uplink, downlink sharedLink
	proxies          []*proxy
	resumptionCount  atomic.Int64
	flippedBitCount  atomic.Int64
	clockOffset      atomic.Int64
	boot             atomic.Pointer[producer.Boot]
	restoreCount     atomic.Int64
	mayExit          atomic.Bool

	mutex         sync.Mutex
	openFileLimit int    // 0 keeps the limit of the test process
	fileSizeLimit string // "" keeps it too
	process       *Process
	// isExitExpected is set once Stop or Kill has been called for process.
	isExitExpected  bool
	unexpectedExits []string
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
	boot := n.GetBoot()
	command.Env = append(os.Environ(), clockFileVariable+"="+n.getClockFile(), fmt.Sprintf("%s=%d %s", bootVariable, boot.Origin, boot.ID))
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
	if n.noteExit(); n.process != nil {
		return fmt.Errorf("%s is already running", n.Name)
	}
	commandLine := []string{n.binary, n.Role, "--config", n.GetConfigFile()}
	if n.openFileLimit > 0 {
		commandLine = append([]string{"prlimit", fmt.Sprint("--nofile=", n.openFileLimit)}, commandLine...)
	}
	if n.fileSizeLimit != "" {
		commandLine = append([]string{"prlimit", "--fsize=" + n.fileSizeLimit + ":"}, commandLine...)
	}
	started, err := StartProcess(n.newProcessCommand(commandLine), n.GetLogFile())
	if err != nil {
		return err
	}
	n.process = started
	n.isExitExpected = false
	go func() {
		<-started.exited
		n.getProcess()
	}()
	return nil
}

// noteExit forgets a process that has exited. The caller holds n.mutex.
func (n *Node) noteExit() {
	if n.process == nil || n.process.GetExitState() == nil {
		return
	}
	if !n.isExitExpected && !n.mayExit.Load() {
		n.unexpectedExits = append(n.unexpectedExits, n.process.GetExitState().String())
	}
	n.process = nil
}

func (n *Node) getProcess() *Process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.noteExit()
	return n.process
}

// expectExit is getProcess for a caller that then ends the process.
func (n *Node) expectExit() *Process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.noteExit()
	n.isExitExpected = true
	return n.process
}

// GetProcessID returns the ID of the node's process and process group, or 0 if it is not running.
func (n *Node) GetProcessID() int {
	if running := n.getProcess(); running != nil {
		return running.command.Process.Pid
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
	if running := n.expectExit(); running != nil {
		running.Kill()
	}
}

// Stop sends SIGTERM and reaps the node. It returns an error unless the exit status is 0.
func (n *Node) Stop() error {
	running := n.expectExit()
	if running == nil {
		return fmt.Errorf("%s is not running", n.Name)
	}
	return running.Stop()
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
	return running.signalGroup(signal)
}
