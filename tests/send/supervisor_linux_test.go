package send_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/runfile"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestDaemonThatHasChangedItsUserIsStoppedWithItsKilledSend(t *testing.T) {
	t.Parallel()
	// A change of the user clears the signal in the same way, and needs root.
	const daemon = `trap 'echo stopped >&2; exit 0' TERM; echo ready >&2; read line`
	send := startSend(t, startRelay(t), "--continuous", "--", "setpriv", "--pdeathsig", "clear", "sh", "-c", daemon).waitForOutput("ready")
	assert.RequireNoError(t, syscall.Kill(-send.command.Process.Pid, syscall.SIGKILL))
	send.waitForOutput("stopped").expectExit(-1)
}

const (
	// announceDaemon prints the process ID of the supervisor.
	announceDaemon   = `trap '' TERM; echo $PPID ready >&2; `
	closeDescriptors = `for number in $(seq 3 64); do eval "exec $number<&-"; done; `
)

func (p *process) findSupervisor() (processID int) { return p.readAnnouncedID() }

// readAnnouncedID returns the process ID that the command has printed before "ready".
func (p *process) readAnnouncedID() (processID int) {
	fields := strings.Fields(strings.Split(p.readOutput(), " ready")[0])
	processID, err := strconv.Atoi(fields[len(fields)-1])
	assert.RequireNoError(p.T, err)
	return processID
}

// waitForState waits until the main thread of a process has the given letter in /proc.
func waitForState(t *testing.T, processID int, state string) {
	t.Helper()
	assert.RequireNoError(t, harness.WaitUntil(waitTimeout, fmt.Sprintf("process %d is in state %s", processID, state), func() bool {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
		return err == nil && strings.Contains(string(status), "State:\t"+state)
	}))
}

func (p *process) killSupervisor() {
	assert.RequireNoError(p.T, syscall.Kill(p.findSupervisor(), syscall.SIGKILL))
}

func TestDaemonThatIgnoresItsSignalCannotWriteAfterTheKillOfSend(t *testing.T) {
	t.Parallel()
	const daemon = announceDaemon + `while echo {}; do sleep 0.1; done; echo stopped >&2`
	send := startSend(t, startRelay(t), "--continuous", "--", "sh", "-c", daemon).waitForOutput("ready")
	send.sendSignal(syscall.SIGKILL).waitForOutput("stopped").expectExit(-1)
}

func TestSendOutlastsTheDaemonOfAKilledSupervisorAndAPlainPipeNoticesIt(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	const daemon = closeDescriptors + announceDaemon + `trap 'echo signaled >&2; exit 0' USR1; until read -t 0; do sleep 0.05; done`
	send := startSend(t, relay, "--continuous", "--", "bash", "-c", daemon).waitForOutput("ready")
	send.killSupervisor()
	// The run file is free once the run has been aborted.
	runFile, err := os.Open(runfile.GetDirectory(relay.SocketPath) + "/" + streamtest.SourceName)
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, errors.Join(syscall.Flock(int(runFile.Fd()), syscall.LOCK_EX), runFile.Close()))
	startSend(t, relay, "--continuous").waitForOutput("previous daemon")
	send.sendSignal(syscall.SIGUSR1).expectExit(1, "signaled", "supervises")
}

func TestNoFrameCountsWhileTheDaemonOfAKilledSendRuns(t *testing.T) {
	t.Parallel()
	for name, daemon := range map[string]string{
		"with the supervisor":        announceDaemon + `exec cat`,
		"without its descriptors":    closeDescriptors + announceDaemon + `exec cat`,
		"as the daemon's subprocess": announceDaemon + `trap 'exit 0' TERM; exec 3<&0; (trap '' TERM; exec cat <&3) & wait`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relay := startRelay(t)
			killed := startSend(t, relay, "--continuous", "--", "bash", "-c", daemon).waitForOutput("ready").writeInput(firstEvent + "\n")
			relay.WaitUntil(hasEvent)
			killed.sendSignal(syscall.SIGKILL).expectExit(-1)
			if name == "with the supervisor" {
				killed.killSupervisor()
			}
			next := startSend(t, relay, "--continuous", "--", "cat").waitForOutput("previous daemon")
			relay.WaitUntil(func(record streamtest.Record) bool { return record.BreakCount > 3 })
			killed.endInput()
			relay.WaitUntil(func(record streamtest.Record) bool {
				return continuesChain(record.Heartbeats[len(record.Heartbeats)-2:])
			})
			next.writeInput(secondEvent).endInput().expectExit(1)
			expectEvents(t, relay, firstEvent, secondEvent)
		})
	}
}

func continuesChain(pair []stream.Heartbeat) bool { return pair[1].Sequence == pair[0].Sequence+1 }

func TestSignalToTheProcessGroupReachesTheDaemonOnce(t *testing.T) {
	t.Parallel()
	const daemon = `trap 'echo reloaded >&2' USR1; trap 'exit 0' TERM; echo ready >&2; while :; do sleep 0.05; done`
	relay := startRelay(t)
	send := startSend(t, relay, "--continuous", "--", "sh", "-c", daemon).waitForOutput("ready").sendSignal(syscall.SIGSTOP)
	assert.RequireNoError(t, syscall.Kill(-send.command.Process.Pid, syscall.SIGUSR1))
	// The pause keeps two signals from merging.
	time.Sleep(500 * time.Millisecond)
	send.sendSignal(syscall.SIGCONT).waitForOutput("reloaded")
	time.Sleep(500 * time.Millisecond)
	if count := strings.Count(send.sendSignal(syscall.SIGTERM).expectExit(0), "reloaded"); count != 1 {
		t.Errorf("the daemon got SIGUSR1 %d times, expected once", count)
	}
}

func TestDaemonStartsAsItsServiceManagerWouldStartIt(t *testing.T) {
	t.Parallel()
	const manager = `export LISTEN_PID=$$ WATCHDOG_PID=$$; ulimit -Sc 7; exec 3<&0`
	const daemon = `read line <&3; kill -PIPE $$; echo "$line $((LISTEN_PID - $$)) $((WATCHDOG_PID - $$)) $(ulimit -c)" >&2`
	send := prepareSend(t, startRelay(t), "--continuous", "--", "sh", "-c", daemon).prependShell(manager)
	send.startProcess().writeInput("socket\n").expectExit(0, "socket 0 0 7\n")
	startSend(t, startRelay(t), "--", "sh", "-c", "kill -PIPE $$").expectExit(1, "broken pipe")
}

func TestCommandGetsTheOriginalGODEBUG(t *testing.T) {
	t.Parallel()
	for setting, expected := range map[string]string{"unset GODEBUG": "<unset>", "export GODEBUG=panicnil=0": "<panicnil=0>"} {
		send := prepareSend(t, startRelay(t), "--", "sh", "-c", `echo "<${GODEBUG-unset}>" >&2`)
		send.prependShell(setting).startProcess().expectExit(0, expected)
	}
}

func TestFileIsSentWithoutProc(t *testing.T) {
	t.Parallel()
	const hideProc = "mount -t tmpfs none /proc"
	if exec.Command("unshare", "--mount", "sh", "-c", hideProc).Run() != nil {
		t.Skip("it needs a mount namespace")
	}
	relay := startRelay(t)
	send := prepareSend(t, relay, writeFile(t, firstEvent))
	send.prependShell(`set -- unshare --mount sh -c '` + hideProc + ` && exec "$@"' sh "$@"`).startProcess().expectExit(0)
	expectEvents(t, relay, firstEvent)
}

func TestEveryFormForbidsCoreDumps(t *testing.T) {
	t.Parallel()
	for _, arguments := range []string{"--continuous", "--continuous -- cat", "--follow -", "-- echo", writeFile(t, firstEvent)} {
		relay := startWithholdingRelay(t)
		send := startSend(t, relay, strings.Fields(arguments)...)
		relay.WaitUntil(func(record streamtest.Record) bool {
			return len(record.Hellos) > 0 && (arguments != "--continuous -- cat" || len(record.Heartbeats) > 1)
		})
		limits, err := os.ReadFile(fmt.Sprintf("/proc/%d/limits", send.command.Process.Pid))
		assert.RequireNoError(t, err)
		assert.ExpectText(t, strings.Join(strings.Fields(string(limits)), " "), "Max core file size 0 0")
	}
}

func TestStoppedTerminalDoesNotDelayTheExitAfterTheConfirmation(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	// Nothing reads the terminal, which holds fewer messages than these lines cause.
	send := prepareSend(t, relay, "--", "cat", writeFile(t, firstEvent+strings.Repeat("\ninvalid", 20_000)+"\n"))
	send.attachTerminal()
	send.command.Stderr = send.command.Stdout
	send.startProcess().expectExit(0)
	relay.WaitUntil(func(record streamtest.Record) bool { return hasEvent(record) && isConfirmed(record) })
}

func TestLinesOfABatchAreNumberedOnATerminal(t *testing.T) {
	t.Parallel()
	send := prepareSend(t, startRelay(t), writeFile(t, textWithRejections))
	master := send.attachTerminal()
	send.command.Stderr = send.command.Stdout
	send.startProcess().expectExit(0)
	assert.RequireNoError(t, send.command.Stdout.(*os.File).Close())
	output, _ := io.ReadAll(master) // It ends with EIO.
	assert.ExpectText(t, string(output), "jsonl:3: not a JSON", "jsonl:4: warning", "jsonl:5: ")
}

// The test's own message stands for the daemon's. A send that systemd has not started, as in a script, must not claim the service.
func TestSendReclaimsTheMainProcessOfItsService(t *testing.T) {
	t.Parallel()
	address := &net.UnixAddr{Name: streamtest.NewRelay(t).SocketPath + ".notify", Net: "unixgram"}
	manager, err := net.ListenUnixgram("unixgram", address)
	assert.RequireNoError(t, err)
	defer manager.Close()
	startService := func(mainID string) *process {
		relay := startRelay(t)
		send := prepareSend(t, relay, "--continuous", "--", "cat")
		send.prependShell("export NOTIFY_SOCKET=" + address.Name + " SYSTEMD_EXEC_PID=" + mainID).startProcess()
		relay.WaitUntil(func(record streamtest.Record) bool { return len(record.Heartbeats) > 3 })
		return send
	}
	startService("1").endInput().expectExit(0)
	send := startService("$$")
	expected, buffer := fmt.Sprint("MAINPID=", send.command.Process.Pid), make([]byte, 100)
	_, err = manager.WriteToUnix([]byte("MAINPID=2"), address)
	assert.RequireNoError(t, errors.Join(err, manager.SetReadDeadline(time.Now().Add(waitTimeout))))
	for hasChanged, message := false, ""; !hasChanged || message != expected; {
		size, err := manager.Read(buffer)
		assert.RequireNoError(t, err)
		if message = string(buffer[:size]); message == "MAINPID=2" {
			hasChanged = true
		} else if message != expected {
			t.Fatalf("the manager has got %q, expected %q", message, expected)
		}
	}
	send.endInput().expectExit(0)
}

func TestMainProcessOfADaemonDoesNotReachTheServiceManager(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	managerPath := relay.SocketPath + ".notify"
	send := prepareSend(t, relay, "--continuous", "--", "sh", "-c", `echo "<$NOTIFY_SOCKET>" >&2`)
	var violation error
	if output := send.prependShell("export NOTIFY_SOCKET=" + managerPath).startProcess().expectExit(0); strings.Contains(output, "<"+managerPath+">") {
		violation = errors.New("the daemon has the manager's own socket, so nothing filters its MAINPID=")
	}
	knownissue.ExpectFailure(t, "daemon-takes-main-process", violation, "the manager's own socket")
}
