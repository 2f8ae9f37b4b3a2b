package relay_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/tick"
)

// The relay cannot tell a stalled daemon from a dead one, and the other daemon holds raw events while it waits.
func TestRestartedRelayWaitsForAnAbsentDaemonOnlyBriefly(t *testing.T) {
	for reconnectionSecond, expected := range map[float64]int64{23: 120, 40: noReport} {
		f := newDescribedFixture(t, relay.ContinuousMode)
		f.useTimedDaemons()
		running, absent := f.startDaemon(), f.startDaemon()
		f.advanceTo(20)
		f.stopRelay()
		absent.isDisconnected = true
		f.startRelay()
		f.advanceTo(reconnectionSecond)
		if ack := findReply[tick.Ack](running); expected == noReport && (ack.Counted || ack.Tick != startTick+39) {
			t.Errorf("the running daemon's latest ack is %+v, expected tick 39 as uncounted", ack)
		}
		absent.isDisconnected = false
		f.requireCounts(expected, 120)
	}
}
