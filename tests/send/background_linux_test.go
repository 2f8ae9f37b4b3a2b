package send_test

import (
	"errors"
	"testing"

	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestCrashOfABackgroundWriterIsNoCleanExit(t *testing.T) {
	t.Parallel()
	const crashing = "(sleep 0.3; " + echoFirstEvent + "exec sh -c 'kill -KILL $$') &"
	relay := startRelay(t)
	startSend(t, relay, "--continuous", "--", "sh", "-c", crashing).expectExit(0)
	expectEvents(t, relay, firstEvent)
	var violation error
	if record := relay.GetRecord(); record.HasEnded() {
		violation = errors.New("send wrote a last heartbeat, although the writer of the events was killed")
	}
	knownissue.ExpectFailure(t, "background-writer-crash-is-unseen", violation)
}
