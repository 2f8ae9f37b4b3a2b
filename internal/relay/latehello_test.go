package relay_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/relay"
)

// The limit is 2.25 s. The successor's hello arrives in the tick after its first.
func TestLateHelloWithoutStartTimeHidesNoGap(t *testing.T) {
	for stopSecond, expected := range map[float64]int64{30.1: noReport, 30.9: 58} {
		f := newDescribedFixture(t, relay.ContinuousMode)
		first := f.startDaemon()
		f.advanceTo(stopSecond)
		first.stop()
		f.advanceTo(32.85)
		successor := f.startDaemon()
		successor.isDisconnected = true
		f.advanceTo(33.1)
		successor.isDisconnected = false
		f.requireCounts(expected)
	}
}
