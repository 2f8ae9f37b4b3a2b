package relay_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/stream"
)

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
		f := newFixture(t, oneSource)
		f.setSeed(seed)
		f.announceRounds()
		d := f.startDaemon()
		node := f.tally.nodes[0]
		record := func(format string, arguments ...any) {
			traces[index] = append(traces[index], f.now.UTC().Format("04:05.00 ")+fmt.Sprintf(format, arguments...))
		}
		for f.now.Unix() < startSecond+125 {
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
			d.eventCount = eventCount
			f.advanceBy(timeStep)
			for _, request := range node.requests {
				record("%T of %d bytes", request, len(protocol.EncodeMessage(request)))
			}
			node.requests = nil
			if f.relay != nil {
				record("%v", f.relay.GetHealth())
			}
		}
		f.requireCounts(int64(60*eventCount), noReport)
	}
	if !slices.Equal(traces[0], traces[1]) {
		t.Errorf("an idle relay's trace has %d entries and a busy one's %d, expected equal traces", len(traces[0]), len(traces[1]))
	}
}

// An event triggers its second's heartbeat a little before the timer would.
func TestStoredTimesDoNotShowWhatHasTriggeredAHeartbeat(t *testing.T) {
	var checkpoints [2][]byte
	for index, delay := range []int64{0, 40} {
		cryptotest.SetGlobalRandom(t, 1)
		f := newDescribedFixture(t, oneSource)
		f.startDaemon().editStamp = func(stamp *stream.Stamp) {
			stamp.TimeMilliseconds += delay
			stamp.UptimeMilliseconds += delay
		}
		f.advanceTo(20)
		f.stopRelay()
		checkpoints[index], _ = f.store.Read("checkpoint")
	}
	if len(checkpoints[0]) == 0 || !bytes.Equal(checkpoints[0], checkpoints[1]) {
		t.Error("the checkpoints differ, expected no trace of a delay of 40 ms")
	}
}
