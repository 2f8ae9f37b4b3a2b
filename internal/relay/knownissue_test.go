package relay_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/tick"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// checkExactOrExcluded returns an error if the first round has a report of other than expected streams.
func (f *fixture) checkExactOrExcluded(expected int64) error {
	f.advanceTo(69)
	if report := f.readReport(0); report.IsAllocated() && int64(report.Counters()[0]) != expected {
		return fmt.Errorf("the report has %d streams, expected %d or no report", report.Counters()[0], expected)
	}
	return nil
}

// checkReported returns an error if the first round has no report at its deadline.
func (f *fixture) checkReported() error {
	f.advanceTo(f.rounds[0].GetReportDeadline().Sub(roundID.Time()).Seconds())
	if !f.readReport(0).IsAllocated() {
		return fmt.Errorf("the round has no report: %+v", f.relay.GetHealth().Rounds[0])
	}
	return nil
}

func TestUndeclaredDaemonThatNeverConnects(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	f.startDaemon()
	f.startDaemon().disconnect()
	knownissue.ExpectFailure(t, "undeclared-daemon-is-missed", f.checkExactOrExcluded(120))
}

// The gap is 2.75 s, and the limit 2.25 s.
func TestDaemonWithoutStartTimeThatStartsWhileTheRelayIsDown(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	d := f.startDaemon()
	f.advanceTo(30.1)
	d.stop()
	f.advanceTo(32.85)
	f.stopRelay()
	f.startDaemon()
	f.advanceTo(33.1)
	f.startRelay()
	knownissue.ExpectFailure(t, "late-hello-hides-gap", f.checkExactOrExcluded(60))
}

func TestBatchThatNeverReachesTheRelay(t *testing.T) {
	f := newDescribedFixture(t, relay.BatchMode)
	f.advanceTo(10)
	f.sendBatch(1)
	f.stopRelay()
	f.sendBatch(5).kill() // It leaves no file in the run directory.
	f.startRelay()
	knownissue.ExpectFailure(t, "undelivered-batch-is-missed", f.checkExactOrExcluded(6))
}

// The source is a forwarder, and its daemon writes the event of second 59 after the forwarder's goodbye.
func TestForwarderThatIsStoppedUntilAfterTheReport(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	f.useTimedDaemons()
	d := f.startDaemon()
	f.advanceTo(58.9)
	d.stop()
	knownissue.ExpectFailure(t, "stopped-forwarder-misses-round-end", f.checkExactOrExcluded(60))
}

// The reverted relay and daemon have the state of second 20, and clocks that show second 40.
func TestRevertToAMemorySnapshotWhoseClocksAdvance(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	f.useTimedDaemons()
	f.startDaemon()
	f.advanceTo(20)
	f.advanceBy(20 * time.Second)
	knownissue.ExpectFailure(t, "memory-snapshot-with-advancing-clocks", f.checkExactOrExcluded(60))
}

func TestEventTypeThatResemblesNoMeasuredType(t *testing.T) {
	f := newDescribedFixture(t, relay.BatchMode)
	f.advanceTo(0)
	f.connectSource(prologue + formatLine(tick.Begin(startTick)) + `{"type":"kalvane.exit_stream"}` + "\n" + goodbye)
	f.advanceTo(69)
	var violation error
	if counters := f.readReport(0).Counters(); counters[0] == 0 && counters[1] == 0 {
		violation = fmt.Errorf("the counters are %v, expected the event in its statistic or in rejected_events", counters[:2])
	}
	knownissue.ExpectFailure(t, "unlike-event-type-is-ignored", violation)
}

func TestPowerLossInTheEnrollWindow(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	f.useTimedDaemons()
	f.startDaemon()
	f.advanceTo(-3)
	f.bootCount++
	f.startRelay()
	knownissue.ExpectFailure(t, "crash-in-enroll-window", f.checkReported())
}

func TestRelayThatReceivesNothingAfterTheEnd(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	f.startDaemon()
	f.advanceTo(59)
	f.tally.nodes[0].dropsAnswers = true
	knownissue.ExpectFailure(t, "report-needs-collectors-time", f.checkReported())
}

// The step of 1.5 s is within max_source_gap. The time that it skips is a gap too.
func TestForwardClockStepWithinTheAllowance(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	f.useTimedDaemons()
	d := f.startDaemon()
	f.advanceTo(20)
	d.stop()
	f.stepClock(1500 * time.Millisecond)
	f.startDaemon()
	knownissue.ExpectFailure(t, "clock-step-charged-twice", f.checkReported())
}

func TestRelayWithAReadOnlyDiskReportsAndShowsNoConsent(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	f.isDiskReadOnly = true
	f.startDaemon()
	if err := f.checkReported(); err != nil || f.offerCommitment(protocol.Commitment{1}) != (protocol.Commitment{}) {
		t.Errorf("the report has the error %v, or the relay shows a consent that it has not stored", err)
	}
	f.requireHealth("cannot store its consent", node.StorageFailing)
}

func TestRelayIsPausedFromARoundsDescriptionUntilAfterItsStart(t *testing.T) {
	f := newFixture(t, relay.ContinuousMode)
	f.useTimedDaemons()
	f.startDaemon()
	f.advanceTo(-4)
	f.pauseRelay(func() {
		f.announceRounds()
		f.advanceTo(3)
	})
	knownissue.ExpectFailure(t, "paused-relay-misses-late-descriptor", f.checkReported())
}

// The gap is 1.95 s, and the limit 2.25 s.
func TestDaemonWithoutStartTimeThatStartsInAShortPauseOfTheRelay(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	d := f.startDaemon()
	f.advanceTo(30.3)
	d.stop()
	f.advanceTo(32.25)
	f.pauseRelay(func() {
		f.startDaemon()
		f.advanceTo(33.05)
	})
	knownissue.ExpectFailure(t, "late-hello-charges-relay-pause", f.checkReported())
}

func TestLossIsDeclaredWhileTheTallyRefusesTheReport(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	f.useTimedDaemons()
	f.startDaemon()
	f.tally.nodes[0].reportRefusal = protocol.Refuse(protocol.Unavailable, "the tally is catching up")
	f.advanceTo(62)
	f.declareLoss(59)
	f.tally.nodes[0].reportRefusal = nil
	delete(f.tally.reports, roundID) // The mock also records a report that it refuses.
	knownissue.ExpectFailure(t, "unsent-report-ignores-evidence", f.checkExactOrExcluded(61))
}
