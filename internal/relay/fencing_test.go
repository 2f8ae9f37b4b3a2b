package relay_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/stream"
)

// addCopy starts the relay on a new machine from a backup, which has no state.
func (f *fixture) addCopy() *machine {
	m := f.addMachine(len(f.options.Declaration.Sources), nodetest.NewStore())
	f.advanceBy(2 * timeStep)
	return m
}

// takeSnapshot stops the relay, copies its disk and starts it again.
func (f *fixture) takeSnapshot() *nodetest.Store {
	f.stopRelay()
	snapshot := f.store.Clone()
	f.startRelay()
	return snapshot
}

func TestOneChainCountsPerRound(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"daemon moves, and the old relay keeps running": {func(f *fixture, d *daemon) {
			f.advanceTo(15)
			d.stop()
			f.addCopy().startDaemon()
		}, []int64{conflict, 60, 60}},
		"traffic on both machines": {func(f *fixture, _ *daemon) {
			f.advanceTo(15)
			f.addCopy().startDaemon()
		}, []int64{conflict, conflict}},
		"copy with traffic that the tally forgets": {func(f *fixture, _ *daemon) {
			f.advanceTo(15)
			f.addCopy().startDaemon()
			f.advanceTo(20)
			clear(f.tally.conflicts)
			f.tally.nodes[0].restart()
		}, []int64{conflict}},
		"copy with traffic that restarts before it reaches the tally": {func(f *fixture, _ *daemon) {
			f.advanceTo(15)
			m := f.addCopy()
			m.isCutOff = true
			d := m.startDaemon()
			f.advanceTo(30)
			d.stop()
			m.isCutOff = false
			m.restartCleanly()
		}, []int64{conflict, 60}},
		"forgotten copy without a source": {func(f *fixture, d *daemon) {
			d.disconnect()
			f.addCopy()
			f.advanceTo(5)
			d.isDisconnected = false
		}, []int64{60, 60}},
		"two runs from one checkpoint": {func(f *fixture, _ *daemon) {
			f.advanceTo(15)
			f.addMachine(oneSource, f.takeSnapshot()).startDaemon()
		}, []int64{conflict, conflict}},
		"revert of the disk after a run without the tally": {func(f *fixture, d *daemon) {
			f.advanceTo(15)
			d.stop()
			snapshot := f.takeSnapshot()
			f.isCutOff, d = true, f.startDaemon()
			f.advanceTo(40)
			d.kill()
			f.store = snapshot
			f.isCutOff = false
			f.startRelay()
			f.startDaemon()
		}, []int64{noReport, 60}},
		"revert of the disk under a daemon that kept its log": {func(f *fixture, d *daemon) {
			f.advanceTo(15)
			snapshot := f.takeSnapshot()
			f.isCutOff = true
			f.advanceTo(40)
			f.store = snapshot
			f.isCutOff = false
			f.startRelay()
			d.resendLog()
		}, []int64{60, 60}},
		"revert of the disk after the report, and a clock that crosses the end again": {func(f *fixture, _ *daemon) {
			f.advanceTo(15)
			snapshot := f.takeSnapshot()
			f.advanceTo(20)
			f.tally.unansweredRound = roundID + 60
			f.advanceTo(61.1)
			f.store = snapshot
			f.tally.unansweredRound = 0
			f.publishFirstRound(true)
			f.startRelay()
			f.offsetClockBetween(61.2, 61.3, -2*time.Second)
		}, []int64{60, noReport, 60}},
		"crash": {func(f *fixture, _ *daemon) {
			f.advanceTo(15)
			f.startRelay()
		}, []int64{conflict, 60}},
		"crash after a clean restart": {func(f *fixture, _ *daemon) {
			f.advanceTo(15)
			f.restartCleanly()
			f.startRelay()
		}, []int64{conflict, 60}},
		"crash in the enroll window": {func(f *fixture, _ *daemon) {
			f.advanceTo(50)
			f.startRelay()
		}, []int64{conflict, 60, 60}},
		"power loss in the enroll window": {func(f *fixture, d *daemon) {
			f.advanceTo(50)
			f.losePower(d)
		}, []int64{conflict, conflict, 60}},
		"crash before the keepers hold an enrollment": {func(f *fixture, _ *daemon) {
			f.tally.areKeepersDown = true
			f.advanceTo(15)
			f.startRelay()
			f.tally.areKeepersDown = false
		}, []int64{noReport, 60}},
		"collectors down at the start": {func(f *fixture, d *daemon) {
			f.advanceTo(55)
			f.isCutOff = true
			f.advanceTo(65)
			d.requireAck(65, true)
			f.isCutOff = false
		}, []int64{60, 60}},
	})
}

func TestCleanRestartCountsInEveryPhase(t *testing.T) {
	scenarios := map[string]scenario{}
	for _, second := range []float64{-9, -0.05, 0, 0.5, 29.95, 30, 45, 59.95, 60, 60.05, 60.1, 60.15, 65} {
		for _, isCutOff := range []bool{false, true} {
			scenarios[fmt.Sprintf("second %v, cut off %t", second, isCutOff)] = scenario{func(f *fixture, _ *daemon) {
				f.advanceTo(second - 0.1)
				f.isCutOff = isCutOff
				f.advanceTo(second)
				f.restartCleanly()
				f.stopRelay()
				f.advanceTo(second + 3)
				f.isCutOff = false
				f.startRelay()
			}, []int64{60, 60}}
		}
	}
	for restartCount, expected := range map[int]int64{protocol.MaxLayerCount/2 - 1: 60, protocol.MaxLayerCount / 2: noReport} {
		scenarios[fmt.Sprintf("%d restarts", restartCount)] = scenario{func(f *fixture, _ *daemon) {
			f.advanceTo(5)
			for range restartCount {
				f.restartCleanly()
			}
		}, []int64{expected, 60}}
	}
	runScenarios(t, scenarios)
}

// In batch mode no gap shows that another run has acknowledged events.
func TestRestoredDiskCannotHideAcknowledgedBatch(t *testing.T) {
	for _, snapshotSecond := range []float64{-9, 5, 15} {
		f := newDescribedFixture(t, batchOnly)
		if snapshotSecond > 10 {
			f.advanceTo(10)
			f.sendBatch(1)
		}
		f.advanceTo(snapshotSecond)
		snapshot := f.takeSnapshot()
		f.advanceTo(20)
		f.sendBatch(2)
		f.store = snapshot
		f.startRelay()
		if j := f.sendBatch(4); j.getOutcome() == stream.Committed {
			t.Errorf("snapshot at second %v: replies are %+v, expected no commit", snapshotSecond, j.replies)
		}
		f.requireHealth("another run", node.RoundIncomplete)
		f.requireCounts(conflict, 0)
	}
}

func TestIdleCopyCostsTheRoundOnlyWithoutDeclaredSources(t *testing.T) {
	withDaemon := newDescribedFixture(t, oneSource)
	withDaemon.startDaemon()
	withDaemon.addCopy()
	withDaemon.requireCounts(60)

	// A notice that waited for the copy's first batch would show its time.
	f := newDescribedFixture(t, batchOnly)
	f.addCopy()
	f.advanceTo(10)
	f.sendBatch(3)
	f.requireCounts(conflict)
}

func TestFramesAreAcknowledgedOnlyOnceKeepersHoldTheEnrollment(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	d := f.startDaemon()
	f.advanceTo(5)
	f.tally.areKeepersDown = true
	f.restartCleanly()
	f.advanceTo(59)
	f.requireHealth("enrolling")
	f.advanceTo(67)
	f.requireHealth("get no confirmation", node.CollectorUnreachable)
	d.requireAck(5, true)
	f.tally.areKeepersDown = false
	f.requireCounts(60, 60)
}

// A second report of the same events would carry independent noise, which the collectors could average out.
func TestRevisionCountsOnlyBeforeTheFirstFrame(t *testing.T) {
	for second, expected := range map[float64]int64{-5: 60, 0.2: noReport, 30: noReport} {
		f := newDescribedFixture(t, oneSource)
		f.startDaemon()
		f.advanceTo(second)
		revised := f.rounds[0].Descriptor
		revised.Revision++
		f.rounds[0] = f.SignRound(t, revised)
		f.announceRounds()
		f.requireCounts(expected, 60)
		if chain := f.tally.chains[roundID]; len(chain) != 1+len(f.tally.reports) {
			t.Errorf("revision at second %v: the chain has %d enrollments, expected 2 and any report's seal", second, len(chain))
		}
	}
}

func TestReplayedEventsAreNotReportedForARevision(t *testing.T) {
	for _, second := range []float64{30, 62} {
		f := newDescribedFixture(t, batchOnly)
		f.advanceTo(30)
		f.sendBatch(1)
		if f.advanceTo(second); second > 60 {
			f.tally.closeRound(roundID)
			f.advanceBy(2 * timeStep)
			clear(f.tally.reports)
			f.tally.closed = nil
		}
		revised := f.rounds[0].Descriptor
		revised.Revision++
		f.rounds[0] = f.SignRound(t, revised)
		f.announceRounds()
		f.sendBatch(0)
		f.requireCounts(noReport, 0)
	}
}

// A relay with sources keeps other runs out by its enrollment, and one without by a conflict notice.
func TestUncountedFramesWaitForTheCollectorsToo(t *testing.T) {
	for _, sourceCount := range []int{batchOnly, oneSource} {
		f := newUnenrolledFixture(t, sourceCount)
		f.advanceTo(10)
		f.isCutOff = sourceCount == batchOnly
		d := f.startDaemon(omitRunFile)
		d.stop()
		if f.advanceTo(20); d.hasEnded {
			t.Fatalf("replies are %+v, expected no ack", d.replies)
		}
		f.tally.areKeepersDown = sourceCount == batchOnly
		f.isCutOff = false
		f.advanceTo(21.5)
		if ack := findReply[stream.Ack](d.replies); ack.Counted || ack.Reason == "" {
			t.Errorf("replies are %+v, expected an uncounted frame", d.replies)
		}
	}
}

// The lost run has reported a round up to its end. The run from the old disk sees the clock cross that boundary after a further event.
func TestOldCheckpointBeginsNoRoundAtAnotherCut(t *testing.T) {
	for name, test := range map[string]struct {
		// The checkpoint is of second 15, and holds heldCount rounds. The next one begins at the boundary.
		heldCount, nextIndex int
		isPublished          bool
	}{
		"after the result":              {3, 1, true},
		"before the result":             {3, 1, false},
		"that lacks the next round":     {1, 1, true},
		"that lacks the reported round": {1, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, oneSource)
			f.signRounds(14 * time.Second)
			f.tally.announce([]protocol.SignedDescriptor{f.rounds[0].Signed, f.rounds[1].Signed, f.rounds[2].Signed}[:test.heldCount]...)
			f.startDaemon()
			f.advanceTo(15)
			snapshot := f.takeSnapshot()
			next, boundary := f.rounds[test.nextIndex], float64(60*test.nextIndex)
			f.tally.unansweredRound = next.ID
			f.announceRounds()
			f.advanceTo(boundary + 0.55)
			f.store, f.isCutOff, f.tally.unansweredRound = snapshot, test.heldCount > 1, 0
			f.tally.announce(next.Signed)
			if test.isPublished {
				// Only the round before the next one may show the lost run.
				f.publishFirstRound(test.nextIndex == 1)
			}
			f.startRelay()
			f.offsetClockBetween(boundary+0.6, boundary+0.9, -20*time.Second)
			f.isCutOff = false
			f.requireCause(boundary+10, "without a recent checkpoint")
			if f.advanceTo(boundary + 69); f.readReport(test.nextIndex).IsAllocated() {
				t.Errorf("the next round has a report of %d events, expected none", f.readReport(test.nextIndex).GetCounters()[0])
			}
		})
	}
}

// As above, but the tally shows the lost run's report only once, before the next round's descriptor, and then loses its disk.
func TestOldCheckpointStaysInvalidAfterTheTallyHasLostTheReport(t *testing.T) {
	f := newFixture(t, oneSource)
	f.signRounds(14 * time.Second)
	f.tally.announce(f.rounds[0].Signed)
	f.startDaemon()
	f.advanceTo(15)
	snapshot := f.takeSnapshot()
	f.advanceTo(60.55)
	f.store = snapshot
	f.tally.announce()
	f.startRelay()
	f.stepClockAt(60.6, -20*time.Second)
	f.advanceTo(60.7)
	delete(f.tally.reports, roundID)
	f.tally.announce(f.rounds[1].Signed)
	f.stepClockAt(60.9, 20*time.Second)
	f.requireCause(70, "without a recent checkpoint")
}

// The lost run has committed the batch, and the round is closed before the keepers can refuse the run from the old disk.
func TestOldCheckpointDecidesNoBatchWithoutTheKeepers(t *testing.T) {
	f := newDescribedFixture(t, batchOnly)
	f.advanceTo(1)
	f.sendBatch(3)
	snapshot := f.takeSnapshot()
	f.advanceTo(5)
	lost := f.sendBatch(5)
	lost.requireOutcome(stream.Committed)
	f.store, f.tally.areKeepersDown = snapshot, true
	f.tally.closeRound(roundID)
	f.startRelay()
	f.advanceTo(10)
	f.repeatBatch(lost.id, 5).requireOutcome(stream.Unknown)
}
