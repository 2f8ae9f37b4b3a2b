package relay_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/relay"
)

// An idle daemon closes its ticks in longer ranges, and opens none with an event.
func TestRequestsStateAndHealthDoNotDependOnEvents(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { compareIdleAndBusyTraces(t, seed) })
	}
}

func compareIdleAndBusyTraces(t *testing.T, seed uint64) {
	t.Helper()
	var traces [2][]string
	for index, eventCount := range []int{0, 50} {
		// Both relays draw the same random delays.
		cryptotest.SetGlobalRandom(t, seed)
		f := newDescribedFixture(t, relay.ContinuousMode)
		d, node := f.startDaemon(), f.tally.nodes[0]
		record := func(format string, arguments ...any) {
			traces[index] = append(traces[index], f.now.UTC().Format("04:05.00 ")+fmt.Sprintf(format, arguments...))
		}
		for f.now.Unix() < startTick+125 {
			switch f.now.Sub(roundID.Time()).Seconds() {
			case 20:
				f.stopRelay()
				checkpoint, _ := f.store.Read("checkpoint")
				record("checkpoint of %d bytes", len(checkpoint))
			case 25:
				f.startRelay()
			case 70:
				d = f.replaceDaemon(d, 70, 75)
			}
			d.eventCounts[d.open] = eventCount
			f.advanceBy(timeStep)
			for _, request := range node.requests {
				record("%T of %d bytes", request, len(protocol.EncodeMessage(request)))
			}
			if node.requests = nil; f.relay != nil {
				record("%v", f.relay.GetHealth())
			}
			d.eventCounts[d.open] = eventCount
		}
		f.requireCounts(int64(60*eventCount), noReport)
	}
	if !slices.Equal(traces[0], traces[1]) {
		t.Errorf("an idle relay's trace has %d entries and a busy one's %d, expected equal traces", len(traces[0]), len(traces[1]))
	}
}
