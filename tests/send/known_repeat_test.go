package send_test

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream/runfile"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestPlainRepeatAfterASignalWithoutASavedID(t *testing.T) {
	t.Parallel()
	path := writeFile(t, firstEvent)
	for name, arguments := range map[string][]string{"job": {"--", "cat", path}, "file": {path}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relay := startWithholdingRelay(t)
			first := startSend(t, relay, arguments...)
			relay.WaitUntil(hasEvent)
			first.sendSignal(syscall.SIGTERM).expectExit(3, "--batch-id")
			// A reboot does this to a tmpfs.
			assert.RequireNoError(t, os.RemoveAll(runfile.GetDirectory(relay.SocketPath)))
			relay.Start(streamtest.Behavior{})
			startSend(t, relay, arguments...).expectExit(0)
			var violation error
			if count := len(relay.GetRecord().Events); count != 1 {
				violation = fmt.Errorf("the relay has %d events, expected 1", count)
			}
			knownissue.ExpectFailure(t, "repeat-without-saved-id", violation, "has 2 events")
		})
	}
}
