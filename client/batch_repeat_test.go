package client

import (
	"fmt"
	"testing"

	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestRepeatsWithOneBatchIDCommitAtMostOnce(t *testing.T) {
	t.Parallel()
	relay := streamtest.NewRelay(t)
	for range 2 {
		relay.Start(streamtest.Behavior{Outcome: stream.Absent})
		helloCount := len(relay.GetRecord().Hellos)
		c := openClient(t, relay, Options{Batch: true, BatchID: "expired"})
		sendEvents(t, c, firstEvent)
		result := startClose(t.Context(), c)
		relay.WaitUntil(func(record streamtest.Record) bool { return len(record.Hellos) > helloCount+1 || c.isFinished() })
		relay.Start(streamtest.Behavior{})
		t.Logf("the repeat returned the error %v", <-result)
	}
	var violation error
	if eventCount := len(relay.GetRecord().Events); eventCount > 1 {
		violation = fmt.Errorf("the batch has committed %d times, expected at most once", eventCount)
	}
	knownissue.ExpectFailure(t, "expired-batch-id-counts-twice", violation)
}
