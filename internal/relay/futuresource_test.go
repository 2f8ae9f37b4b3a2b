package relay_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/tick"
)

// The source has started under a clock that was ahead. While it is disconnected, the relay moves its cursor to the present.
func TestSourceThatReconnectsFromTheFutureLosesNoTickBeforeItsStart(t *testing.T) {
	const start = startTick + 700*86400
	f := newDescribedFixture(t, relay.BatchMode)
	hello := formatLine(tick.Hello{Version: tick.Version, Source: "ahead", Start: start, Acknowledged: start - 1, StartMilliseconds: start * 1000, Batch: true})
	f.connectSource(hello).Close()
	f.advanceTo(-5)
	f.connectSource(hello + formatLine(tick.Begin(start)) + goodbye)
	f.advanceTo(10)
	f.sendBatch(3)
	f.requireCounts(3, 0)
}

// The batch has the events of second -9, and a first tick in the second round.
func TestSourceThatReconnectsOnceItsStartHasComeCostsThatRound(t *testing.T) {
	const start = startTick + 62
	f := newDescribedFixture(t, relay.BatchMode)
	hello := formatLine(tick.Hello{Version: tick.Version, Source: "ahead", Start: start, Acknowledged: start - 1, StartMilliseconds: start * 1000, Batch: true})
	f.connectSource(hello).Close()
	f.advanceTo(63)
	f.connectSource(hello + formatTicks(62, 62, 5) + goodbye)
	if f.advanceTo(129); f.readReport(1).IsAllocated() {
		t.Errorf("the second round is reported with %d streams", f.readReport(1).Counters()[0])
	}
}
