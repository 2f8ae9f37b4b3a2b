package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/stream/runfile"
	"github.com/kalvane/kalcount/internal/worker"
)

// minInheritedDescriptor is above the descriptors that a shell script redirects.
const minInheritedDescriptor = 32

var forwardedSignals = []os.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM, syscall.SIGUSR1, syscall.SIGUSR2}

var errSupervisorEnded = errors.New("the process that supervises it has ended")

// childProcess is the COMMAND whose standard output is the input of send. A supervisor is its parent.
type childProcess struct {
	commandLine []string
	signals     chan os.Signal
	// output is the reading end of outputWriter.
	output, outputWriter *os.File
	// reportLoss is nil for a job. It gets the failure of an orphan while the daemon runs.
	reportLoss func(cause error)
	// daemonLock may have no File.
	daemonLock runfile.DaemonLock

	// start sets the following fields.
	processID        int
	control          *os.File
	reports          chan childReport
	supervisorExited chan struct{}
	// reapAnswers gets the answer to a reapRequest. isReapPending is set while one has not been taken from it.
	reapAnswers   chan struct{}
	isReapPending bool
	// isUnsupervised is set from the supervisor's end until that of the output, after which processID may be another's.
	isUnsupervised atomic.Bool
	// exited is closed once failure is set. That is nil for the exit status 0.
	exited  chan struct{}
	failure error
}

// prepareChild returns a process that has not started. From now until release, signals are for that process.
func (s *eventSender) prepareChild(openOutput func() (reader, writer *os.File, err error)) (child *childProcess, err error) {
	if _, err := exec.LookPath(s.commandLine[0]); err != nil {
		return nil, err
	}
	child = &childProcess{commandLine: s.commandLine, signals: make(chan os.Signal, 16), exited: make(chan struct{})}
	if child.output, child.outputWriter, err = openOutput(); err != nil {
		return nil, err
	}
	notifyOfUnignoredSignals(child.signals)
	return child, nil
}

// notifyOfUnignoredSignals lets a child inherit the ignored ones of forwardedSignals, as nohup needs.
func notifyOfUnignoredSignals(signals chan<- os.Signal) {
	for _, forwarded := range forwardedSignals {
		if !signal.Ignored(forwarded) {
			signal.Notify(signals, forwarded)
		}
	}
}

func (c *childProcess) start() error {
	sharesGroup := isInForeground()
	supervisorID, err := c.startSupervisor(sharesGroup)
	// The command must not inherit the limit on core files.
	if err := cmp.Or(err, worker.ForbidCoreDumps()); err != nil {
		return err
	}
	c.reports, c.supervisorExited = make(chan childReport, 1), make(chan struct{})
	c.reapAnswers = make(chan struct{}, 1)
	go c.readReports()
	go c.reapChildren(supervisorID)
	if report, isOpen := <-c.reports; !isOpen {
		return errSupervisorEnded
	} else if c.processID = report.ProcessID; report.Kind != commandStarted {
		return errors.New(report.StartError)
	}
	if c.daemonLock.File != nil {
		_ = c.daemonLock.RecordProcesses(supervisorID, c.processID) // It matters only if the supervisor is killed.
	}
	// A daemon may handle the signals that it has inherited as ignored. A job must get none that does not fail its batch.
	if c.reportLoss != nil {
		signal.Notify(c.signals, forwardedSignals...)
	}
	var witness signalWitness
	if sharesGroup {
		witness = startWitness()
	}
	go c.forwardSignals(witness)
	go c.waitForExit()
	return nil
}

func (c *childProcess) startSupervisor(sharesGroup bool) (processID int, err error) {
	defer c.outputWriter.Close()
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(sockets[1])
	c.control = os.NewFile(uintptr(sockets[0]), "control")
	config := supervisorConfig{Control: sockets[1], IsDaemon: c.reportLoss != nil, ProcessIDVariables: listProcessIDVariables()}
	if file := c.daemonLock.File; file != nil {
		config.DaemonLock, config.RunFilePath, config.RunID = int(file.Fd()), []byte(file.Name()), c.daemonLock.RunID
	}
	// ExtraFiles would replace the descriptors from 3 on, in which a service manager passes its sockets.
	for _, descriptor := range []*int{&config.Control, &config.DaemonLock} {
		if *descriptor != 0 {
			if *descriptor, err = unix.FcntlInt(uintptr(*descriptor), unix.F_DUPFD, minInheritedDescriptor); err != nil {
				return 0, err
			}
			defer unix.Close(*descriptor)
		}
	}
	// Only in this process's group can the command use the terminal.
	if sharesGroup {
		config.GroupID = syscall.Getpgrp()
	}
	supervisor, err := config.buildCommand(c.commandLine)
	supervisor.Stdin, supervisor.Stdout, supervisor.Stderr = os.Stdin, c.outputWriter, os.Stderr
	supervisor.Env = confine.ListOriginalEnvironment()
	supervisor.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err == nil {
		err = supervisor.Start()
	}
	if err != nil {
		return 0, err
	}
	return supervisor.Process.Pid, nil
}

func (c *childProcess) readReports() {
	defer close(c.reports)
	for decoder := json.NewDecoder(c.control); ; {
		var report childReport
		if decoder.Decode(&report) != nil {
			return
		}
		c.reports <- report
	}
}

// reapChildren also reaps the children that this process has inherited, as process 1 of a container or from a shell's exec.
func (c *childProcess) reapChildren(supervisorID int) {
	defer close(c.supervisorExited)
	for {
		if processID, err := syscall.Wait4(-1, nil, 0, nil); processID == supervisorID || err != nil && !errors.Is(err, syscall.EINTR) {
			return
		}
	}
}

// forwardSignals avoids a second copy of a signal, which many daemons take for an order to quit at once.
func (c *childProcess) forwardSignals(witness signalWitness) {
	defer witness.socket.Close()
	for {
		var expiry <-chan time.Time
		if witness.socket != nil {
			expiry = time.After(signalExpiryInterval)
		}
		select {
		case <-expiry:
			witness.sendRequest(expiryRequest)
		case received, isOpen := <-c.signals:
			if !isOpen {
				return
			}
			if number := received.(syscall.Signal); !witness.takeSignal(number) || !c.sendRequest(number|witnessedFlag) {
				c.sendSignal(number)
			}
		}
	}
}

// sendRequest fails only after the supervisor's end, which also closes reports.
func (c *childProcess) sendRequest(request syscall.Signal) (isSent bool) {
	_, err := c.control.Write([]byte{byte(request)})
	return err == nil
}

func (c *childProcess) sendSignal(number syscall.Signal) {
	if !c.sendRequest(number) && c.isUnsupervised.Load() {
		_ = syscall.Kill(c.processID, number) // It may just have exited.
	}
}

// isInForeground reports whether the controlling terminal signals the group of this process.
func isInForeground() bool {
	terminal, err := os.Open("/dev/tty")
	if err != nil {
		return false
	}
	defer terminal.Close()
	foregroundID, err := unix.IoctlGetInt(int(terminal.Fd()), unix.TIOCGPGRP)
	return err == nil && foregroundID == syscall.Getpgrp()
}

// outlastDaemon takes the place of a supervisor that has ended: it keeps this process, and so the daemon's lock, until the output ends.
func (c *childProcess) outlastDaemon() {
	defer c.isUnsupervised.Store(false)
	discardOutput(int(c.output.Fd()))
}

// stopSupervisor follows the daemon's exit. The supervisor stops any process that still has the output, and frees the source for its
// next daemon.
func (c *childProcess) stopSupervisor() {
	if waitForHangup(int(c.output.Fd()), 0) {
		c.sendRequest(outputEnded)
	}
	_ = unix.Shutdown(int(c.control.Fd()), unix.SHUT_WR) // The supervisor may have exited.
	select {
	case <-c.supervisorExited:
	case <-time.After(sendShutdownTimeout):
	}
}

func (c *childProcess) release() {
	signal.Stop(c.signals)
	close(c.signals)
	c.output.Close()
}
