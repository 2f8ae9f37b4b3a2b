package send_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/stream/streamtest"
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
