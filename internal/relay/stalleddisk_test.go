package relay_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/node"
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
