package send_test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/knownissue"
)

const crashingWriter = "(sleep 0.3; " + echoFirstEvent + "exec sh -c 'kill -KILL $$') &"

func TestCrashOfABackgroundWriterIsNoCleanExit(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	for _, script := range []string{crashingWriter, "(" + crashingWriter + "); sleep 1"} {
		startSend(t, relay, "--", "sh", "-c", script).expectExit(1, "has not waited for")
	}
	expectEvents(t, relay)
	startSend(t, relay, "--continuous", "--", "sh", "-c", crashingWriter).expectExit(137, "has not waited for")
	if relay.GetRecord().HasEnded() {
		t.Error("send wrote a last heartbeat, although the writer of the events was killed")
	}
}

func TestCrashOfADaemonsWriterBreaksTheChainAtOnceAndNotAtTheExit(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	send := startSend(t, relay, "--continuous", "--", "sh", "-c", "("+crashingWriter+"); exec cat")
	relay.WaitUntil(func(record streamtest.Record) bool { return record.BreakCount > 0 })
	send.endInput().expectExit(1, "has not waited for")
	startSend(t, relay, "--continuous", "--", "true").expectExit(0)
	if record := relay.GetRecord(); record.BreakCount != 1 {
		t.Errorf("the chain has %d breaks, expected 1: %+v", record.BreakCount, record.Heartbeats)
	}
}

func TestFailureOfAProcessWithoutTheOutputCostsNothing(t *testing.T) {
	t.Parallel()
	const failingProcess = `sh -c '(sleep 3; touch failed; exit 1) &' >/dev/null; `
	const waitForFailure = `until [ -e failed ]; do sleep 0.1; done; sleep 0.5; ` + echoFirstEvent
	for _, flag := range []string{"--continuous", "--continuous=false"} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			relay := startRelay(t)
			startSend(t, relay, flag, "--", "sh", "-c", failingProcess+waitForFailure).expectExit(0)
			prepareSend(t, relay, flag, "--", "sh", "-c", waitForFailure).
				prependShell(`(sleep 1; touch failed; exit 1) &`).startProcess().expectExit(0)
			expectEvents(t, relay, firstEvent, firstEvent)
		})
	}
}

func TestRunningBackgroundProcessWithoutTheOutputDoesNotFailABatch(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	startSend(t, relay, "--", "sh", "-c", "sleep 3 >/dev/null & "+echoFirstEvent).expectExit(0)
	expectEvents(t, relay, firstEvent)
}

// In each script, a subprocess fails after it has run without the output for several scans of the supervisor.
func TestSubprocessIsJudgedByItsLastDescriptors(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{
		"dead before its adoption": `(sleep 3; exit 1) >/dev/null & ` + echoFirstEvent + `exec sleep 4`,
		"redirected after its adoption": `( (sleep 1; exec >/dev/null; sleep 3; touch failed; exit 1) &); ` +
			`until [ -e failed ]; do sleep 0.1; done; sleep 0.5; ` + echoFirstEvent,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relay := startRelay(t)
			startSend(t, relay, "--continuous", "--", "sh", "-c", script).expectExit(0)
			relay.GetRecord().ExpectComplete(t, firstEvent)
		})
	}
}

// A dead process no longer shows its descriptors, so one that no scan has seen running may have been a writer.
func TestSubprocessThatFailsAtOnceOrWithTheOutputFailsAJob(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	for _, subprocess := range []string{"false", "(sleep 1; exit 1)"} {
		startSend(t, relay, "--", "sh", "-c", echoFirstEvent+"( "+subprocess+" &); sleep 2").expectExit(1, "has not waited for")
	}
	expectEvents(t, relay)
}

// signaledWriter prints the supervisor's process ID, and leaves a writer behind that crashes at a line of the test's input.
const signaledWriter = `exec 3<&0; ( (sleep 0.5; echo $PPID ready >&2; read line <&3; echo crashing >&2; exec sh -c 'kill -KILL $$') &); `

func TestSilenceOfTheSupervisorIsNoSuccessOfAJob(t *testing.T) {
	t.Parallel()
	for number, expected := range map[syscall.Signal]string{syscall.SIGSTOP: "has not waited for", syscall.SIGKILL: "supervises it has ended"} {
		relay := startRelay(t)
		send := startSend(t, relay, "--", "sh", "-c", signaledWriter+echoFirstEvent).waitForOutput("ready")
		supervisorID := send.findSupervisor()
		assert.RequireNoError(t, syscall.Kill(supervisorID, number))
		send.writeInput("\n")
		time.Sleep(time.Second)
		if number == syscall.SIGSTOP {
			assert.RequireNoError(t, syscall.Kill(supervisorID, syscall.SIGCONT))
		}
		send.expectExit(1, expected)
		expectEvents(t, relay)
	}
}

func TestNoHeartbeatPassesACrashThatAPausedSupervisorHasNotReported(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	send := startSend(t, relay, "--continuous", "--", "sh", "-c", signaledWriter+"exec sleep 600").waitForOutput("ready")
	supervisorID := send.findSupervisor()
	assert.RequireNoError(t, syscall.Kill(supervisorID, syscall.SIGSTOP))
	send.writeInput("\n").waitForOutput("crashing")
	crashedAt := time.Now()
	time.Sleep(3 * time.Second)
	resumedAt := time.Now()
	assert.RequireNoError(t, syscall.Kill(supervisorID, syscall.SIGCONT))
	relay.WaitUntil(func(record streamtest.Record) bool { return record.BreakCount > 0 })
	for _, h := range relay.GetRecord().Heartbeats {
		if crashedAt.UnixMilli() < h.TimeMilliseconds && h.TimeMilliseconds < resumedAt.Add(-time.Second).UnixMilli() {
			t.Errorf("heartbeat %d was written while the supervisor was paused", h.Sequence)
		}
	}
}

func TestJobUnderNohupGetsNoHangup(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	const job = `trap 'exit 0' HUP; ` + echoFirstEvent + `echo ready >&2; sleep 2 >/dev/null & wait; echo '` + secondEvent + `'`
	prepareSend(t, relay, "--", "env", "--default-signal=HUP", "sh", "-c", job).prependShell("trap '' HUP").startProcess().
		waitForOutput("ready").sendSignal(syscall.SIGHUP).expectExit(0)
	expectEvents(t, relay, firstEvent, secondEvent)
}

// A FIFO in place of a subprocess's stat file blocks the supervisor's scan, as a machine with many processes delays it.
func TestBlockedScanDelaysNoHeartbeat(t *testing.T) {
	t.Parallel()
	if exec.Command("unshare", "--mount", "sh", "-c", "mount --bind /dev/null /proc/$$/stat").Run() != nil {
		t.Skip("it needs a mount namespace")
	}
	const daemon = `kill -STOP $PPID; sleep 600 >/dev/null & mount --bind fifo /proc/$!/stat; kill -CONT $PPID; read line; kill $!; wait; true`
	relay := startRelay(t)
	send := prepareSend(t, relay, "--continuous", "--", "sh", "-c", daemon).prependShell(`set -- unshare --mount "$@"`)
	path := send.command.Dir + "/fifo"
	assert.RequireNoError(t, syscall.Mkfifo(path, 0o600))
	send.startProcess()
	var writer *os.File
	assert.RequireNoError(t, harness.WaitUntil(waitTimeout, "the scan reads the FIFO", func() bool {
		writer, _ = os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0) // It fails without a reader.
		return writer != nil
	}))
	defer writer.Close()
	initialCount := len(relay.GetRecord().Heartbeats)
	relay.WaitUntil(func(record streamtest.Record) bool { return len(record.Heartbeats) > initialCount+3 })
	send.writeInput("\n").expectExit(0)
	relay.GetRecord().ExpectComplete(t)
}

// The supervisor is paused, so no scan lies between the end of the exempt helper and that of the writer with its ID.
func TestWriterWithTheIDOfAnExemptHelperFailsAJob(t *testing.T) {
	t.Parallel()
	const launcher, setLastID = "unshare --pid --fork --mount-proc ", " >/proc/sys/kernel/ns_last_pid"
	if exec.Command("sh", "-c", launcher+"sh -c 'echo 9"+setLastID+"'").Run() != nil {
		t.Skip("it needs a PID namespace")
	}
	const job = `sleep 600 >/dev/null & helper=$!; sleep 2; kill -STOP $PPID; kill $helper; wait; ` +
		`(echo $((helper - 1))` + setLastID + `; sh -c 'kill -KILL $$' &); sleep 1; kill -CONT $PPID`
	relay := startRelay(t)
	send := prepareSend(t, relay, "--", "sh", "-c", echoFirstEvent+job).prependShell(`set -- ` + launcher + `"$@"`)
	send.startProcess().expectExit(1, "has not waited for")
	expectEvents(t, relay)
}

// A helper is terminated, and the job does not wait for it. The job's own pipe may have events, which it would copy to the output.
// The job is cat by then, because a shell may reap the helper.
func TestPipeOfAHelperMayLeadToTheOutputUnlessItIsStandardError(t *testing.T) {
	t.Parallel()
	for expectedStatus, startHelper := range []string{"sleep 600 >&2 &", "exec 3< <(exec sleep 600);"} {
		send := prepareSend(t, startRelay(t), "--", "bash", "-c", startHelper+` echo $! ready >&2; exec cat`)
		// exec.Cmd copies to another writer than a file through a pipe.
		send.command.Stderr = struct{ io.Writer }{send.command.Stderr}
		helperID := send.startProcess().waitForOutput("ready").writeInput(overflowingInput).readAnnouncedID()
		// The supervisor needs several scans.
		time.Sleep(3 * time.Second)
		assert.RequireNoError(t, syscall.Kill(helperID, syscall.SIGTERM))
		waitForState(t, helperID, "Z")
		send.endInput().expectExit(expectedStatus)
	}
}

// The supervisor is paused for the helper's whole life, as it is between two scans for that of a brief one.
func TestHelperThatFailsBetweenTwoScansWithoutTheOutputCostsNothing(t *testing.T) {
	t.Parallel()
	const job = `exec >/dev/null; kill -STOP $PPID; (sh -c 'echo $$ >id; until [ -e adopted ]; do sleep 0.01; done; exit 1' &); ` +
		`: >adopted; until [ -s id ] && grep -q ') Z' /proc/$(cat id)/stat; do sleep 0.05; done; kill -CONT $PPID`
	send := startSend(t, startRelay(t), "--", "sh", "-c", job)
	var violation error
	if err := send.command.Wait(); err != nil {
		violation = fmt.Errorf("the job has ended with %w: %s", err, send.readOutput())
	}
	knownissue.ExpectFailure(t, "orphan-failure-costs-wrong-round", violation, "has not waited for")
}
