package relay_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/relay"
)

func TestBatchRelayReportsEmptyRoundThatEndedWhileItWasStopped(t *testing.T) {
	f := newDescribedFixture(t, relay.BatchMode)
	f.advanceTo(0)
	f.sendBatch(5)
	f.advanceTo(110)
	f.stopRelay()
	f.advanceTo(121)
	f.startRelay()
	f.requireCounts(5, 0)
}
