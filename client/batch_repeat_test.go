package client

import (
	"errors"
	"testing"

	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
)

func TestRepeatsWithAnExpiredBatchIDCommitNothing(t *testing.T) {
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
		if err := <-result; !errors.Is(err, ErrUncounted) || errors.Is(err, ErrUndecided) {
			t.Errorf("the repeat returned %v, expected ErrUncounted", err)
		}
	}
	if events := relay.GetRecord().Events; len(events) > 0 {
		t.Errorf("the events %q have committed, expected none", events)
	}
}
