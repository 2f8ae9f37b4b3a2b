package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/internal/stream/runfile"
)

// The supervisor is a second process of this executable, between send and its COMMAND. Its children are exactly the command and
// that command's orphans, and it outlives a killed send. See journal/send-supervisor.md.

const (
	// supervisorPrefix and a supervisorConfig in JSON are the first argument. The command line follows.
	supervisorPrefix = "--kalcount-supervisor="
	// outputEnded says that no process has the command's output any more.
	outputEnded syscall.Signal = 0
	// reapRequest and lastReapRequest ask for each exit so far, and then for childrenReaped and allWritersReaped respectively.
	reapRequest, lastReapRequest syscall.Signal = 254, 255
	// witnessedFlag is added to a signal that the witness has got too.
	witnessedFlag syscall.Signal = 128
	// orphanScanInterval bounds the lifetime of an orphan that cannot be shown to lack the command's output.
	orphanScanInterval = 200 * time.Millisecond
)

// processIDVariables name the process for which a service manager has meant its sockets and its watchdog.
var processIDVariables = []string{"LISTEN_PID", "WATCHDOG_PID"}

// supervisorConfig has inherited descriptors, of which 0 stands for none. Standard output is the command's.
type supervisorConfig struct {
	// Control is a socket. send writes a byte for each signal to the command or other request, and reads a childReport in JSON per line.
	Control int
	// DaemonLock, RunFilePath and RunID are a runfile.DaemonLock. JSON would change a string that is not UTF-8.
	DaemonLock  int
	RunFilePath []byte
	RunID       string
	IsDaemon    bool
	// GroupID is the command's process group, or 0 for that of the supervisor.
	GroupID int
	// ProcessIDVariables must have the command's process ID. IsLauncher is set in the process that stores it and executes the command.
	ProcessIDVariables []string
	IsLauncher         bool
	// IsWitness selects runWitness, and no other field applies.
	IsWitness bool
}

type childReportKind int

const (
	commandStarted childReportKind = iota + 1
	commandExited
	// orphanFailed is for a process that the command has left behind, and that may have written to its output.
	orphanFailed
	childrenReaped
	// allWritersReaped also comes once no child is left.
	allWritersReaped
)

// childReport has either a Kind or a StartError.
type childReport struct {
	Kind       childReportKind
	StartError string
	ProcessID  int
	Status     syscall.WaitStatus
}

// Only an init function is certain to run on the main thread, whose end triggers Pdeathsig, and whose exec keeps it.
func init() {
	if len(os.Args) < 3 || !strings.HasPrefix(os.Args[1], supervisorPrefix) {
		return
	}
	var config supervisorConfig
	err := json.Unmarshal([]byte(os.Args[1][len(supervisorPrefix):]), &config)
	// systemd ignores SIGPIPE in its services. Go's runtime has replaced the inherited action, and does not disclose it.
	if config.IsDaemon {
		signal.Ignore(syscall.SIGPIPE)
	}
	if err == nil && config.IsLauncher {
		err = launchCommand(config.ProcessIDVariables, os.Args[2:])
	} else if err == nil && config.IsWitness {
		runWitness()
	} else if err == nil {
		err = superviseCommand(config, os.Args[2:])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "kalcount:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

// buildCommand returns the command of a supervisor, launcher or witness.
func (config supervisorConfig) buildCommand(commandLine []string) (*exec.Cmd, error) {
	path, pathErr := os.Executable()
	text, err := json.Marshal(config)
	return exec.Command(path, append([]string{supervisorPrefix + string(text)}, commandLine...)...), errors.Join(pathErr, err)
}

// listProcessIDVariables returns those of processIDVariables that name this process.
func listProcessIDVariables() []string {
	return slices.DeleteFunc(slices.Clone(processIDVariables), func(name string) bool { return os.Getenv(name) != strconv.Itoa(os.Getpid()) })
}

// launchCommand returns only after a failure.
func launchCommand(variables, commandLine []string) error {
	path, err := exec.LookPath(commandLine[0])
	// This optional variable identifies the process of LISTEN_PID in a second way.
	err = errors.Join(err, os.Unsetenv("LISTEN_PIDFDID"))
	for _, name := range variables {
		err = errors.Join(err, os.Setenv(name, strconv.Itoa(os.Getpid())))
	}
	if err == nil {
		err = syscall.Exec(path, commandLine, os.Environ())
	}
	return fmt.Errorf("%s: %w", commandLine[0], err)
}

func startCommand(config supervisorConfig, commandLine []string) (processID int, err error) {
	command := exec.Command(commandLine[0], commandLine[1:]...)
	if config.IsLauncher = len(config.ProcessIDVariables) > 0; config.IsLauncher {
		if command, err = config.buildCommand(commandLine); err != nil {
			return 0, err
		}
	}
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM, Setpgid: config.GroupID != 0, Pgid: config.GroupID}
	if err := command.Start(); err != nil {
		return 0, err
	}
	return command.Process.Pid, nil
}

// supervisor belongs to one goroutine, so a process that it signals has not been reaped.
type supervisor struct {
	reports *json.Encoder
	orphans *orphanScanner
	// commandID is 0 after the command's exit.
	commandID int
}

// superviseCommand returns once send has closed the control socket, the command has exited, and so has each of a daemon's descendants
// that may write to its output. Until then, it keeps every later producer of the source from counting.
func superviseCommand(config supervisorConfig, commandLine []string) (err error) {
	syscall.CloseOnExec(config.Control)
	control := os.NewFile(uintptr(config.Control), "control")
	s := &supervisor{reports: json.NewEncoder(control), orphans: adoptOrphans()}
	// The command gets signals only through send. Unlike an ignored signal, a handled one has its default action there.
	notifyOfUnignoredSignals(make(chan os.Signal, 1))
	exits := make(chan os.Signal, 1)
	signal.Notify(exits, syscall.SIGCHLD)
	if s.commandID, err = startCommand(config, commandLine); err != nil {
		return s.reports.Encode(childReport{StartError: err.Error()})
	}
	os.Stdout.Close()
	ownSignals := startSignalRecorder(maxSupervisorSignals)
	s.sendReport(childReport{Kind: commandStarted, ProcessID: s.commandID})
	go func(commandID int) {
		// A ticker would let two scans follow each other without the interval.
		for {
			time.Sleep(orphanScanInterval)
			s.orphans.scanDescendants(commandID)
		}
	}(s.commandID)

	var lock runfile.DaemonLock
	if config.DaemonLock != 0 {
		lock = runfile.DaemonLock{File: os.NewFile(uintptr(config.DaemonLock), string(config.RunFilePath)), RunID: config.RunID}
	}
	mayHaveWriter, stopOrphans := config.IsDaemon, sync.OnceFunc(func() {
		_ = syscall.Kill(0, syscall.SIGTERM) // This process group has only the command's descendants.
	})
	for requests, ticks := readSignals(control), time.Tick(orphanScanInterval); ; {
		if requests == nil && s.commandID == 0 {
			if !mayHaveWriter || !s.orphans.hasWriter() {
				break
			}
			stopOrphans()
		}
		select {
		case <-exits:
			s.reapChildren()
		case <-ticks:
			if requests == nil && lock.File != nil {
				lock.RestoreRun()
			}
		case requested, isOpen := <-requests:
			if !isOpen {
				requests, requested = nil, syscall.SIGTERM
			}
			switch {
			case requested == outputEnded:
				mayHaveWriter = false
			case requested == reapRequest:
				s.reapChildren()
				s.sendReport(childReport{Kind: childrenReaped})
			case requested == lastReapRequest:
				s.reapChildren()
				s.sendReport(childReport{Kind: allWritersReaped})
			// A signal that has reached this process too was for every kalcount process, as from pkill, and not for the command's group.
			case requested&witnessedFlag != 0 && !ownSignals.takeSignal(requested&^witnessedFlag) && isInGroup(s.commandID, config.GroupID):
			case s.commandID != 0:
				_ = syscall.Kill(s.commandID, requested&^witnessedFlag) // A command that has gained privileges keeps its lock instead.
			}
		}
	}
	if lock.File != nil {
		return lock.Release()
	}
	return nil
}

func isInGroup(processID, groupID int) bool {
	actualID, err := syscall.Getpgid(processID)
	return err == nil && actualID == groupID
}

func readSignals(control *os.File) <-chan syscall.Signal {
	requests := make(chan syscall.Signal)
	go func() {
		defer close(requests)
		for number := make([]byte, 1); ; requests <- syscall.Signal(number[0]) {
			if _, err := control.Read(number); err != nil {
				return
			}
		}
	}()
	return requests
}

func (s *supervisor) sendReport(report childReport) {
	_ = s.reports.Encode(report) // The reader of the socket notices the end of send.
}

func (s *supervisor) reapChildren() {
	for {
		switch processID, status, mayHaveOutput, err := s.orphans.reapChild(); {
		case err != nil:
			s.sendReport(childReport{Kind: allWritersReaped})
			return
		case processID == 0:
			return
		case processID == s.commandID:
			s.commandID = 0
			s.sendReport(childReport{Kind: commandExited, Status: status})
		case mayHaveOutput && status != 0:
			s.sendReport(childReport{Kind: orphanFailed, ProcessID: processID, Status: status})
		}
	}
}
