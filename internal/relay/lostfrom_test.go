package relay_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/relay"
)

func TestLossInAnUnacknowledgedTickCostsItsRound(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	f.tally.areKeepersDown = true
	d := f.startDaemon()
	f.advanceTo(61)
	d.disconnect()
	d.isDisconnected, d.hello.LostFrom, d.hello.Acknowledged = false, d.hello.Acknowledged+1, d.open
	f.tally.areKeepersDown = false
	f.requireCounts(noReport)
}
