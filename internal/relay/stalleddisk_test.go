package relay_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A write outside a task holds the relay's mutex, so a stalled disk would stop the relay in it.
func TestNewDescriptorIsStoredInATask(t *testing.T) {
	f := newFixture(t, oneSource)
	f.runtime.areTasksHeld = true
	f.announceRounds()
	if _, err := f.store.Read("schedule"); err == nil {
		t.Fatal("the schedule has been written outside a task")
	}
	f.restartCleanly()
	f.isCutOff = true
	f.startRelay()
	f.requireHealth(roundID.String(), node.NoSource)
}

func TestRelayCountsAndReportsWhileItsDiskIsStalled(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.tally.areKeepersDown = true
	d := f.startDaemon()
	f.advanceTo(5)
	f.tally.areKeepersDown, f.runtime.areTasksHeld = false, true
	f.advanceTo(40)
	d.requireAck(40, true)
	f.requireHealth("has not returned", node.StorageFailing)
	f.requireCounts(60)
	f.releaseTasks()
	f.advanceTo(71)
	f.requireHealth("will count")
}

// The fixture's files fail the test if the relay touches them with its mutex.
func TestRejectedReportIsDeletedInATask(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.startDaemon()
	f.advanceTo(55)
	f.tally.nodes[0].reportRefusal = protocol.Refuse(protocol.Rejected, "blocked")
	f.advanceTo(69)
	f.tally.nodes[0].reportRefusal = nil
	f.requireCounts(noReport, 60)
}

// The write of the loss never returns, and so is lost in the crash.
func TestLossOutlivesAStalledWrite(t *testing.T) {
	f := newUnenrolledFixture(t, batchOnly)
	f.advanceTo(1)
	earlierStore := f.store.Clone()
	f.isCutOff = true
	d := f.startDaemon(omitRunFile)
	f.advanceTo(1.3)
	d.kill()
	f.isCutOff, f.tally.areKeepersDown, f.store = false, false, earlierStore
	f.startRelay()
	f.sendBatch(5)
	f.requireCounts(conflict)
}
