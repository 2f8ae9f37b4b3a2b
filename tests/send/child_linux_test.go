package send_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// attachTerminal gives the process a controlling terminal other than its standard input, and returns the master side.
func (p *process) attachTerminal() *os.File {
	master, err := os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0)
	if err != nil {
		p.Skip("it needs /dev/ptmx")
	}
	p.Cleanup(func() { master.Close() })
	index, err := unix.IoctlGetUint32(int(master.Fd()), unix.TIOCGPTN)
	assert.RequireNoError(p.T, errors.Join(err, unix.IoctlSetPointerInt(int(master.Fd()), unix.TIOCSPTLCK, 0)))
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", index), os.O_RDWR|syscall.O_NOCTTY, 0)
	assert.RequireNoError(p.T, err)
	p.Cleanup(func() { terminal.Close() })
	p.command.Stdout = terminal
	p.command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Setctty: true, Ctty: unix.Stdout}
	return master
}

func TestCtrlCReachesTheDaemonOnce(t *testing.T) {
	t.Parallel()
	const daemon = `trap 'echo interrupted >&2' INT; trap 'exit 0' TERM; echo ready >&2; while :; do sleep 0.05; done`
	// After setsid, the terminal does not signal the daemon.
	for _, launcher := range []string{"env", "setsid"} {
		relay := startRelay(t)
		send := prepareSend(t, relay, "--continuous", "--", "env", "--default-signal=INT", launcher, "sh", "-c", daemon)
		master := send.attachTerminal()
		// The pause keeps two signals from merging.
		send.startProcess().waitForOutput("ready")
		relay.WaitUntil(isForwarding)
		send.sendSignal(syscall.SIGSTOP)
		_, err := master.WriteString("\x03")
		assert.RequireNoError(t, err)
		time.Sleep(500 * time.Millisecond)
		send.sendSignal(syscall.SIGCONT).waitForOutput("interrupted")
		time.Sleep(500 * time.Millisecond)
		if count := strings.Count(send.sendSignal(syscall.SIGTERM).expectExit(0), "interrupted"); count != 1 {
			t.Errorf("under %s, the daemon got SIGINT %d times, expected once", launcher, count)
		}
		relay.GetRecord().ExpectComplete(t)
	}
}

// startForegroundDaemon returns once send forwards signals. Its daemon prints "handled" at each signal of the given number.
func startForegroundDaemon(t *testing.T, number syscall.Signal) (*process, *streamtest.Relay) {
	const traps = `trap 'echo handled >&2' %d; trap 'echo answered >&2' USR1; trap 'exit 0' USR2; `
	daemon := fmt.Sprintf(traps+`echo $PPID ready >&2; while :; do sleep 0.05; done`, number)
	relay := startRelay(t)
	send := prepareSend(t, relay, "--continuous", "--", "env", "--default-signal", "sh", "-c", "ulimit -c 0; "+daemon)
	send.attachTerminal()
	send.startProcess().waitForOutput("ready")
	relay.WaitUntil(isForwarding)
	return send, relay
}

// isForwarding holds once send has started its command, and passes signals on.
func isForwarding(record streamtest.Record) bool { return len(record.Heartbeats) > 1 }

func (p *process) listChildren() (processIDs []int) {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", p.command.Process.Pid))
	assert.RequireNoError(p.T, err)
	for _, path := range paths {
		text, _ := os.ReadFile(path) // The thread may have ended.
		for field := range strings.FieldsSeq(string(text)) {
			processID, err := strconv.Atoi(field)
			assert.RequireNoError(p.T, err)
			processIDs = append(processIDs, processID)
		}
	}
	return processIDs
}

func TestEachSignalReachesTheDaemonOnceInATerminalsForeground(t *testing.T) {
	t.Parallel()
	for _, number := range []syscall.Signal{syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM, syscall.SIGHUP} {
		t.Run(number.String(), func(t *testing.T) {
			t.Parallel()
			send, _ := startForegroundDaemon(t, number)
			sendID := send.command.Process.Pid
			// The third entry has every kalcount process, as for pkill. Each entry must leave no state that changes the next.
			steps := [][]int{{sendID}, {-sendID}, append(send.listChildren(), sendID), {-sendID}, {sendID}}
			for index, processIDs := range steps {
				// The pause keeps two signals from merging.
				send.sendSignal(syscall.SIGSTOP)
				for _, processID := range processIDs {
					assert.RequireNoError(t, syscall.Kill(processID, number))
				}
				time.Sleep(300 * time.Millisecond)
				send.sendSignal(syscall.SIGCONT)
				assert.RequireNoError(t, harness.WaitUntil(waitTimeout, "the daemon's trap", func() bool {
					return strings.Count(send.readOutput(), "handled") > index
				}))
				// send forwards signals in order, so the daemon's answer to this one shows that it has decided on the first.
				send.sendSignal(syscall.SIGUSR1)
				assert.RequireNoError(t, harness.WaitUntil(waitTimeout, "the daemon's answer", func() bool {
					return strings.Count(send.readOutput(), "answered") > index
				}))
			}
			if count := strings.Count(send.sendSignal(syscall.SIGUSR2).expectExit(0), "handled"); count != len(steps) {
				t.Errorf("the daemon got the signal %d times, expected %d", count, len(steps))
			}
		})
	}
}

func (p *process) findWitness() (processID int) {
	witnessIDs := slices.DeleteFunc(p.listChildren(), func(processID int) bool { return processID == p.findSupervisor() })
	if len(witnessIDs) != 1 {
		p.Fatalf("send has the children %v beside its supervisor, expected one", witnessIDs)
	}
	return witnessIDs[0]
}

func TestEarlierSignalToTheWitnessHidesNoneToSend(t *testing.T) {
	t.Parallel()
	for _, number := range []syscall.Signal{syscall.SIGKILL, syscall.SIGINT} {
		t.Run(number.String(), func(t *testing.T) {
			t.Parallel()
			send, relay := startForegroundDaemon(t, syscall.SIGINT)
			assert.RequireNoError(t, syscall.Kill(send.findWitness(), number))
			// Like the heartbeats, the expiry goes by the time in which send runs.
			initialCount := len(relay.GetRecord().Heartbeats)
			relay.WaitUntil(func(record streamtest.Record) bool { return len(record.Heartbeats) > initialCount+6 })
			send.sendSignal(syscall.SIGINT).waitForOutput("handled").sendSignal(syscall.SIGUSR2).expectExit(0)
		})
	}
}

// The witness forgets a signal only while send runs, so the pause keeps the two signals together. A stall of send after the pause can
// still separate them, so one dropped signal in any attempt shows the bug.
func TestSignalToTheWitnessHidesNoneThatSendGetsJustAfterwards(t *testing.T) {
	t.Parallel()
	const attemptCount = 10
	var violation error
	for attempt := 0; attempt < attemptCount && violation == nil; attempt++ {
		send, _ := startForegroundDaemon(t, syscall.SIGINT)
		witnessID := send.findWitness()
		send.sendSignal(syscall.SIGSTOP)
		assert.RequireNoError(t, syscall.Kill(witnessID, syscall.SIGINT))
		send.sendSignal(syscall.SIGINT).sendSignal(syscall.SIGCONT).sendSignal(syscall.SIGUSR1).waitForOutput("answered")
		if !strings.Contains(send.sendSignal(syscall.SIGUSR2).expectExit(0), "handled") {
			violation = errors.New("the daemon has not got the SIGINT to send")
		}
	}
	knownissue.ExpectFailure(t, "signal-to-witness-hides-next", violation, "has not got the SIGINT")
}

// A loop over all kalcount processes can reach the witness only after send has asked it, which leaves that signal for the next question.
func TestRepeatedSignalsToEachProcessReachTheDaemon(t *testing.T) {
	t.Parallel()
	send, _ := startForegroundDaemon(t, syscall.SIGHUP)
	sendID, supervisorID, witnessID := send.command.Process.Pid, send.findSupervisor(), send.findWitness()
	for index, processIDs := range [][]int{{sendID}, {supervisorID, witnessID, supervisorID, sendID}, {witnessID, sendID}} {
		for _, processID := range processIDs {
			assert.RequireNoError(t, syscall.Kill(processID, syscall.SIGHUP))
			assert.RequireNoError(t, harness.WaitUntil(waitTimeout, "the signal's delivery", func() bool {
				status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
				return err == nil && strings.Contains(string(status), "ShdPnd:\t0000000000000000")
			}))
			// The runtime also merges a signal with one that is still in its queue.
			time.Sleep(300 * time.Millisecond)
		}
		assert.RequireNoError(t, harness.WaitUntil(waitTimeout, "the daemon's trap", func() bool {
			return strings.Count(send.readOutput(), "handled") > index
		}))
	}
	send.sendSignal(syscall.SIGUSR2).expectExit(0)
}

// A marker signal that stays pending makes its sender wait for the timeout, which delays the heartbeats.
func TestInheritedSignalMaskLeavesNoMarkerPending(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	send := prepareSend(t, relay, "--continuous", "--", "sh", "-c", "echo $PPID ready >&2; exec cat")
	send.attachTerminal()
	send.prependShell(`set -- env --block-signal "$@"`).startProcess().waitForOutput("ready")
	relay.WaitUntil(isForwarding)
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", send.findWitness()))
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, harness.WaitUntil(waitTimeout, "no thread of the witness has a pending signal", func() bool {
		return len(paths) > 0 && !slices.ContainsFunc(paths, func(path string) bool {
			status, err := os.ReadFile(path)
			return err == nil && !strings.Contains(string(status), "SigPnd:\t0000000000000000")
		})
	}))
	send.endInput().expectExit(0)
}

func TestExitStatus0CoversNoWriterThatStaysInTheBackground(t *testing.T) {
	t.Parallel()
	// cat keeps the output open until the test ends.
	const daemonizing, flushing = "exec 3<&0; cat <&3 &", "(sleep 0.3; " + echoFirstEvent + ") &"
	for _, flag := range []string{"--continuous", "--continuous=false"} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			relay := startRelay(t)
			startSend(t, relay, flag, "--", "sh", "-c", flushing).expectExit(0)
			expectEvents(t, relay, firstEvent)
			startSend(t, relay, flag, "--", "sh", "-c", daemonizing).expectExit(1, "in the foreground")
			if record := relay.GetRecord(); record.HasEnded() || len(record.BatchIDs) > 1 {
				t.Errorf("the record is %+v, expected neither a last heartbeat nor a commit of the second command", record)
			}
		})
	}
}
