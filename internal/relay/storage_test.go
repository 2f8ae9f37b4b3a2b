package relay_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/relay"
)

func TestStorageProblemLastsUntilEveryFileIsWritten(t *testing.T) {
	f := newFixture(t, relay.ContinuousMode)
	f.isDiskFull = true
	f.announceRounds()
	f.startDaemon()
	f.requireCounts(60)
	f.tally.closeRound(roundID)
	f.advanceTo(71)
	f.requireHealth("no space left", node.StorageFailing)
	f.isDiskFull = false
	f.advanceTo(85)
	f.requireHealth("will count")
	f.isCutOff = true
	f.startRelay()
	f.requireHealth((roundID + 120).String(), node.NoSource)
}

func TestConfirmedReportOutlivesACrashAndTheTallysDisk(t *testing.T) {
	f := newDescribedFixture(t, relay.BatchMode)
	f.advanceTo(0)
	f.sendBatch(1)
	f.advanceTo(63)
	if f.tally.reports[roundID] == nil {
		t.Fatal("the report is not confirmed")
	}
	clear(f.tally.reports)
	f.tally.nodes[0].restart()
	f.startRelay()
	f.requireCounts(1)
}

func TestBootWithAClockFarAheadKeepsASavedReport(t *testing.T) {
	f := newDescribedFixture(t, relay.BatchMode)
	f.advanceTo(0)
	f.sendBatch(1)
	f.tally.nodes[0].reportRefusal = protocol.Refuse(protocol.Unavailable, "catching up")
	f.advanceTo(63)
	f.powerOff(nil)
	f.stepClock(400 * day)
	f.startRelay()
	f.stepClockAt(65, -400*day)
	f.tally.nodes[0].reportRefusal = nil
	f.requireCounts(1)
}
