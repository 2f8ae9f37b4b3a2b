package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/tick"
)

// Each test here scripts a fixed bug. TestRevertedFixes in internal/simulation shows that it fails without the fix.

// stepClock sets the relay's clock, and not the tally's, to a tick relative to startTick.
func (f *fixture) stepClock(offset int64) {
	now := time.Unix(startTick+offset, 0)
	f.clockOffset += now.Sub(f.runtime.Now())
	f.runtime.SetTime(now)
}

// restoreDisk crashes the relay and starts it from backup.
func (f *fixture) restoreDisk(backup *nodetest.Store) {
	f.store = backup
	f.restartRelay()
	f.advanceBy(100 * time.Millisecond)
}

// formatNewSource returns the hello of a source whose first tick is start, relative to startTick.
func formatNewSource(source string, start int64) string {
	return formatLine(tick.Hello{Version: tick.Version, Source: source, Start: startTick + start, Acknowledged: startTick + start - 1})
}

func TestTickOpenedBeforeBackwardClockStepCostsItsRound(t *testing.T) {
	f := newFixture(t)
	f.advanceTo(10)
	session := f.connectSource(prologue + formatTicks(0, 9, 0) + formatLine(tick.Begin(startTick+10)) + streamEvent)
	f.stepClock(-8)
	f.sendStatus(&protocol.Status{Descriptors: []protocol.SignedDescriptor{f.rounds[0].Signed, f.rounds[1].Signed}})
	f.advanceTo(59)
	sendChunks(session, formatLine(tick.End(startTick+10))+formatTicks(11, 59, 2)+formatTicks(60, 119, 4), 1)
	session.Close()
	f.requireCounts([2]int64{noReport, 4})
}

func TestSourceKilledWithOpenTickAheadOfClockCostsItsRound(t *testing.T) {
	f := newDescribedFixture(t, 0)
	f.advanceTo(0)
	session := f.connectSource(prologue + formatLine(tick.Begin(startTick)) + streamEvent)
	f.stepClock(-3)
	session.Close()
	f.advanceTo(59)
	f.connectSource(formatNewSource("b", 59) + formatTicks(59, 59, 2) + formatTicks(60, 119, 4)).Close()
	f.requireCounts([2]int64{noReport, 4})
}

func TestReturningSourceOutdatesCheckpointThatListsItAsDisconnected(t *testing.T) {
	f := newDescribedFixture(t, time.Second)
	f.connectSource(formatHello("a", -11) + formatTicks(-10, -10, 0)).Close()
	f.advanceTo(5)
	backup := f.store.Clone()
	session := f.connectSource(formatHello("a", -10) + formatTicks(-9, -1, 0) + formatTicks(0, 4, 1) + goodbye)
	f.advanceTo(10)
	requireOutput(t, session, formatLine(tick.Ack{Tick: startTick + 4, Counted: true}), false)
	f.restoreDisk(backup)
	f.advanceTo(59)
	f.connectSource(formatNewSource("b", 59) + formatTicks(59, 59, 2) + formatTicks(60, 119, 4)).Close()
	f.requireCounts([2]int64{noReport, 4})
}

// Every keeper must accept the enrollment of the report, so the check does not depend on the tally's disk.
func TestReportedEnrollmentContradictsCopyThatResumedPeriodicCheckpoint(t *testing.T) {
	f := newDescribedFixture(t, time.Second)
	f.advanceTo(5)
	f.connectSource(prologue + formatTicks(0, 4, 2) + goodbye)
	f.advanceTo(10)
	checkpointEpoch := f.enrollments[len(f.enrollments)-1].Header.Lineage.Epoch
	resumed := protocol.Lineage{Epoch: checkpointEpoch + 1<<24, Downtimes: []protocol.Downtime{{From: checkpointEpoch, To: checkpointEpoch + 1<<24}}}
	f.requireCounts([2]int64{2, 0})
	index := slices.IndexFunc(f.enrollments, func(e protocol.Enrollment) bool { return e.Header.Digest() == f.reports[0].Enrollment })
	assert.RequireError(t, protocol.CheckLineage(f.enrollments[index].Header.Lineage, []protocol.Lineage{resumed}), "outdated checkpoint")
}

func TestOutdatedCheckpointIsDetectedAfterBackwardClockStep(t *testing.T) {
	for name, clockAtRestore := range map[string]int64{"before the lost source": 15, "before the round": -3, "before the first run": -20} {
		t.Run(name, func(t *testing.T) {
			f := newDescribedFixture(t, time.Second)
			f.connectSource(formatHello("a", -11) + formatTicks(-10, -10, 0) + goodbye)
			f.advanceTo(-8)
			backup := f.store.Clone()
			f.advanceTo(20)
			f.connectSource(formatNewSource("b", 20) + formatTicks(20, 20, 1) + goodbye)
			f.advanceTo(25)
			f.stepClock(clockAtRestore)
			f.restoreDisk(backup)
			f.requireCounts([2]int64{noReport, 0})
		})
	}
}

func TestOutdatedCheckpointIsDetectedWithTallyClockBehindToo(t *testing.T) {
	f := newDescribedFixture(t, time.Second)
	f.connectSource(formatHello("a", -11) + formatTicks(-10, -10, 0) + goodbye)
	f.advanceTo(15)
	f.restartCleanly()
	backup := f.store.Clone()
	f.advanceTo(20)
	f.connectSource(formatNewSource("b", 20) + formatTicks(20, 20, 1) + goodbye)
	f.advanceTo(25)
	f.runtime.SetTime(time.Unix(startTick+5, 0))
	f.restoreDisk(backup)
	f.requireCounts([2]int64{noReport, 0})
}

func TestOutdatedCheckpointDoesNotCostRoundThatHasNotStarted(t *testing.T) {
	f := newDescribedFixture(t, 0)
	f.connectSource(prologue + goodbye)
	f.advanceTo(51)
	assert.RequireNoError(t, f.relay.Shutdown())
	backup := f.store.Clone()
	f.restartRelay()
	f.advanceTo(53)
	if !slices.ContainsFunc(f.enrollments, func(e protocol.Enrollment) bool { return e.Header.Descriptor == f.rounds[1].Digest }) {
		t.Fatal("the relay has not enrolled for the second round")
	}
	f.restoreDisk(backup)
	f.advanceTo(59)
	f.connectSource(formatNewSource("b", 60) + formatTicks(60, 119, 4)).Close()
	f.requireCounts([2]int64{noReport, 4})
}

// A tally with an old disk would take an enrollment without a downtime for a late replacement vector.
func TestCleanRestartBeforeRoundKeepsWithdrawnDowntime(t *testing.T) {
	f := newDescribedFixture(t, 0)
	f.restartCleanly()
	if downtimes := f.enrollments[len(f.enrollments)-1].Header.Lineage.Downtimes; len(downtimes) != 1 || !downtimes[0].IsWithdrawn {
		t.Errorf("downtimes are %v, expected one withdrawn downtime", downtimes)
	}
}

func TestWithdrawnDowntimeContradictsSecondRunFromItsCheckpoint(t *testing.T) {
	f := newDescribedFixture(t, 0)
	f.connectSource(formatHello("a", -11) + formatTicks(-10, -10, 0) + goodbye)
	assert.RequireNoError(t, f.relay.Shutdown())
	backup := f.store.Clone()
	f.advanceTo(-7)
	f.restartRelay()
	f.advanceTo(20)
	f.connectSource(formatNewSource("b", 20) + formatTicks(20, 20, 1) + goodbye)
	f.advanceTo(25)
	// This claim ends before the epoch of the run in between.
	checkpointEpoch := f.enrollments[0].Header.Lineage.Epoch
	second := protocol.Lineage{Epoch: checkpointEpoch + 1, Downtimes: []protocol.Downtime{{From: checkpointEpoch, To: checkpointEpoch + 1}}}
	lineages, _ := f.listLineages()
	assert.RequireError(t, protocol.CheckLineage(second, lineages), "outdated checkpoint")
	f.stepClock(-9)
	f.restoreDisk(backup)
	f.requireCounts([2]int64{noReport, 0})
}

func TestSourceThatStartsAfterRoundAndDisconnectsDoesNotCostIt(t *testing.T) {
	f := newDescribedFixture(t, 0)
	f.connectSource(prologue + formatTicks(0, 0, 1) + goodbye)
	f.advanceTo(60)
	f.connectSource(formatNewSource("b", 60)).Close()
	f.requireCounts([2]int64{1, noReport})
}

func TestRelayWaitsForSourceThatStartsInLastTick(t *testing.T) {
	f := newDescribedFixture(t, 0)
	f.connectSource(prologue + formatTicks(0, 0, 1) + goodbye)
	f.advanceTo(60)
	f.advanceBy(200 * time.Millisecond)
	f.connectSource(formatNewSource("b", 59) + formatTicks(59, 59, 2) + goodbye)
	f.requireCounts([2]int64{3, 0})
}

func TestWelcomeIntoSealedRoundIsNotCounting(t *testing.T) {
	f := newDescribedFixture(t, 0)
	f.connectSource(prologue + goodbye)
	f.advanceTo(65)
	f.stepClock(30)
	requireOutput(t, f.connectSource(formatNewSource("b", 30)), "is sealed, and the clock has stepped back", false)
}

func TestRelayLimitsHeldRounds(t *testing.T) {
	f := newFixture(t)
	status, descriptor := new(protocol.Status), f.DraftDescriptor(t, roundID)
	for range protocol.MaxHeldRoundCount + 1 {
		status.Descriptors = append(status.Descriptors, f.SignDescriptor(descriptor))
		descriptor.Round += 60
	}
	f.sendStatus(status)
	if len(f.latestPoll.Rounds) != protocol.MaxHeldRoundCount {
		t.Errorf("the relay holds %d rounds, expected %d", len(f.latestPoll.Rounds), protocol.MaxHeldRoundCount)
	}
}

// With the long timeout of an ordinary enrollment, the relay noticed a vanished tally only after the deadline.
func TestEnrollmentOfSealedRoundHasTimeoutOfReport(t *testing.T) {
	f := newDescribedFixture(t, time.Second)
	f.advanceTo(5)
	f.connectSource(prologue + formatTicks(0, 4, 2) + goodbye)
	f.advanceTo(59)
	var timeouts []time.Duration
	f.runtime.OnCall = func(request protocol.Message, timeout time.Duration) {
		enrollment, isEnrollment := request.(*protocol.EnrollRequest)
		if _, isReport := request.(*protocol.Report); isReport || isEnrollment && enrollment.Round == roundID {
			timeouts = append(timeouts, timeout)
		}
	}
	f.advanceTo(70)
	if len(timeouts) != 2 || timeouts[0] != timeouts[1] {
		t.Errorf("the timeouts of the enrollment and the report are %v, expected two equal ones", timeouts)
	}
}

// With the timeout of a held poll, one stalled answer after a failure kept the relay from reporting for two rounds.
func TestPollAfterFailureHasTimeoutOfReport(t *testing.T) {
	f := newDescribedFixture(t, 0)
	var timeouts []time.Duration
	f.runtime.OnCall = func(request protocol.Message, timeout time.Duration) {
		if _, isPoll := request.(*protocol.StatusRequest); isPoll {
			timeouts = append(timeouts, timeout)
			f.isUnreachable = len(timeouts) == 1
		}
	}
	f.advanceTo(5)
	if expected := []time.Duration{2 * time.Minute, 30 * time.Second, 2 * time.Minute}; len(timeouts) < 3 || !slices.Equal(timeouts[:3], expected) {
		t.Errorf("the timeouts of the polls are %v, expected them to begin with %v", timeouts, expected)
	}
}
