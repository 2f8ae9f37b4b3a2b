package relay_test

import (
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestStorageProblemLastsUntilEveryFileIsWritten(t *testing.T) {
	f := newFixture(t, oneSource)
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
	f.requireHealth((roundID + 120).String(), node.RoundIncomplete, node.NoSource)
}

func TestConfirmedReportOutlivesACrashAndTheTallysDisk(t *testing.T) {
	f := newDescribedFixture(t, batchOnly)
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
	f := newDescribedFixture(t, batchOnly)
	f.advanceTo(0)
	f.sendBatch(1)
	f.tally.nodes[0].reportRefusal = protocol.Refuse(protocol.Unavailable, "catching up")
	f.advanceTo(63)
	f.powerOff(nil)
	f.powerOn()
	f.stepClock(400 * day)
	f.startRelay()
	f.stepClockAt(65, -400*day)
	f.tally.nodes[0].reportRefusal = nil
	f.requireCounts(1)
}

// The held task is the write of the report, on a disk that has stalled.
func TestReportWaitsForItsFileOnlyUntilTheTimeout(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.startDaemon()
	f.advanceTo(59)
	f.runtime.areTasksHeld = true
	if f.advanceTo(60.5); len(f.runtime.heldTasks) != 1 || f.tally.reports[roundID] != nil {
		t.Fatalf("%d writes are pending and the tally has the reports %v, expected one write and no report", len(f.runtime.heldTasks), f.tally.reports)
	}
	if f.advanceTo(61.5); f.tally.reports[roundID] == nil {
		t.Fatal("the report waits for its file beyond a tenth of the grace period")
	}
	f.runtime.areTasksHeld = false
	f.tally.closeRound(roundID)
	f.advanceTo(62)
	f.runtime.heldTasks[0]()
	if ids := f.listStoredReports(); len(ids) > 0 {
		t.Errorf("a write that was late has left the reports %v of a closed round", ids)
	}
}

// A task runs without the relay's mutex, so a write in one delays no frame and no request.
func TestFailedWriteOfAReportIsRepeatedInATask(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.startDaemon()
	f.advanceTo(59)
	f.isDiskFull = true
	f.advanceTo(65)
	f.isDiskFull, f.runtime.areTasksHeld = false, true
	f.advanceTo(85)
	if ids := f.listStoredReports(); len(ids) > 0 || len(f.runtime.heldTasks) != 2 {
		t.Fatalf("the reports %v are stored and %d tasks are pending, expected none, and those of the schedule and the report", ids, len(f.runtime.heldTasks))
	}
	f.requireHealth("no space left", node.StorageFailing)
	f.releaseTasks()
	f.advanceTo(87)
	if ids := f.listStoredReports(); len(ids) != 1 {
		t.Errorf("the reports %v are stored, expected one", ids)
	}
	f.requireHealth("will count")
}

func TestReportsOfTwoOpenRoundsOutliveACrashAndAreDeletedSeparately(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.startDaemon()
	f.advanceTo(122)
	clear(f.tally.reports)
	f.tally.nodes[0].restart()
	f.startRelay()
	f.advanceTo(125)
	f.tally.closeRound(roundID)
	f.requireCounts(60, 60)
	if ids := f.listStoredReports(); !slices.Equal(ids, []protocol.RoundID{roundID + 60}) {
		t.Errorf("the reports %v are stored, expected that of the second round", ids)
	}
}

// A copy-on-write file system needs space to empty the file, and none to remove it.
func TestReportOfAClosedRoundIsDeletedFromAFullDisk(t *testing.T) {
	f := newReportedFixture(t)
	f.requireStoredReport()
	f.isDiskFull = true
	f.tally.closeRound(roundID)
	f.advanceTo(75)
	if ids := f.listStoredReports(); len(ids) > 0 {
		t.Errorf("the reports %v are stored, expected none", ids)
	}
}

func TestReportAndScheduleFitTheSpaceThatTheDescriptorHasReserved(t *testing.T) {
	f := newReportedFixture(t)
	for _, name := range []string{"sealed-reports", "schedule"} {
		if data, err := f.store.Read(name); err != nil || len(data) > f.capacities[name] {
			t.Errorf("%s has %d bytes with the error %v, expected at most %d", name, len(data), err, f.capacities[name])
		}
	}
}
