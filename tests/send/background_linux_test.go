package send_test

import "testing"

func TestCrashOfABackgroundWriterIsNoCleanExit(t *testing.T) {
	t.Parallel()
	const writer = "(sleep 0.3; " + echoFirstEvent + "exec sh -c 'kill -KILL $$') &"
	for name, script := range map[string]string{"after the command's exit": writer, "before it": "(" + writer + "); sleep 1"} {
		t.Run(name, func(t *testing.T) {
			relay := startRelay(t)
			startSend(t, relay, "--", "sh", "-c", script).expectExit(1, "has not waited for")
			expectEvents(t, relay)
			startSend(t, relay, "--continuous", "--", "sh", "-c", script).expectExit(137, "has not waited for")
			if relay.GetRecord().HasEnded() {
				t.Error("send wrote a last heartbeat, although the writer of the events was killed")
			}
		})
	}
}

func TestRunningBackgroundProcessWithoutTheOutputDoesNotFailABatch(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	startSend(t, relay, "--", "sh", "-c", "sleep 3 >/dev/null & "+echoFirstEvent).expectExit(0)
	expectEvents(t, relay, firstEvent)
}
