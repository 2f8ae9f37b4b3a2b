package send_test

import (
	"encoding/binary"
	"errors"
	"os"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
	"github.com/kalvane/kalcount/tests/harness"
)

// The clock is set back by 1 s after each heartbeat. A relay that has corrected the error takes the second heartbeat for the cut.
func TestSecondThatTheClockRepeatsHasTwoHeartbeats(t *testing.T) {
	t.Parallel()
	harness.RequireLongTests(t)
	relay := startRelay(t)
	send := prepareSend(t, relay, "--continuous")
	clockFile, err := os.Create(t.TempDir() + "/clock")
	assert.RequireNoError(t, err)
	defer clockFile.Close()
	send.command.Path, err = harness.BuildClockBinary()
	assert.RequireNoError(t, errors.Join(err, clockFile.Truncate(8)))
	send.command.Env = append(os.Environ(), "KALCOUNT_TEST_CLOCK_FILE="+clockFile.Name())
	send.startProcess()
	relay.WaitUntil(func(record streamtest.Record) bool {
		count := len(record.Heartbeats)
		_, err := clockFile.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(-int64(count))), 0)
		assert.RequireNoError(t, err)
		// Heartbeats 0 and 1 always share a second.
		return count > 3 && record.Heartbeats[count-1].TimeMilliseconds/1000 == record.Heartbeats[count-2].TimeMilliseconds/1000
	})
}
