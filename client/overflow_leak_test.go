package client

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// A discarded tick excludes the relay, and the result names it.
func TestLossInAnOutageAtTwoEventRates(t *testing.T) {
	var discardedCounts [2]int64
	for index, eventCount := range []int{1, 10} {
		source, err := Open(filepath.Join(t.TempDir(), "events.sock"), Options{BufferBytes: MinBufferBytes})
		assert.RequireNoError(t, err)
		for range eventCount {
			// An overflow shows in the status.
			_, _ = source.Send([]byte(largeEvent))
		}
		discardedCounts[index] = source.GetStatus().DiscardedCount
		source.Abort()
	}
	var violation error
	if (discardedCounts[0] > 0) != (discardedCounts[1] > 0) {
		violation = fmt.Errorf("without a relay, a quiet and a busy source discard %v events, expected one outcome", discardedCounts)
	}
	knownissue.ExpectFailure(t, "overflow-exclusion-shows-load", violation)
}
