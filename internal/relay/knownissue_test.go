package relay_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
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
	f := newDescribedFixture(t, oneSource)
	f.startDaemon()
	f.startDaemon(omitRunFile, (*daemon).disconnect)
	knownissue.ExpectFailure(t, "undeclared-daemon-is-missed", f.checkExactOrExcluded(120))
}

// The reverted relay and daemon have the state of second 20, and clocks that show second 23.
func TestRevertToAMemorySnapshotWhoseClocksAdvance(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.startDaemon()
	f.advanceTo(20)
	f.advanceBy(3 * time.Second)
	knownissue.ExpectFailure(t, "memory-snapshot-with-advancing-clocks", f.checkExactOrExcluded(60))
}

func TestEventTypeThatResemblesNoMeasuredType(t *testing.T) {
	f := newDescribedFixture(t, batchOnly)
	f.advanceTo(0)
	f.connectSource(batchHello + `{"type":"kalvane.exit_stream"}` + "\n" + commitLine)
	f.advanceTo(69)
	var violation error
	if counters := f.readReport(0).Counters(); counters[0] == 0 && counters[1] == 0 {
		violation = fmt.Errorf("the counters are %v, expected the event in its statistic or in rejected_events", counters[:2])
	}
	knownissue.ExpectFailure(t, "unlike-event-type-is-ignored", violation)
}

func TestPowerLossInTheEnrollWindow(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	d := f.startDaemon()
	f.advanceTo(-3)
	f.losePower(d)
	knownissue.ExpectFailure(t, "crash-in-enroll-window", f.checkReported())
}

func TestRelayThatReceivesNothingAfterTheEnd(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.startDaemon()
	f.advanceTo(59)
	f.tally.nodes[0].dropsAnswers = true
	knownissue.ExpectFailure(t, "report-needs-collectors-time", f.checkReported())
}

func TestRelayWithAReadOnlyDiskReportsAndShowsNoConsent(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.isDiskReadOnly = true
	f.startDaemon()
	if err := f.checkReported(); err != nil || f.offerCommitment(protocol.Commitment{1}) != (protocol.Commitment{}) {
		t.Errorf("the report has the error %v, or the relay shows a consent that it has not stored", err)
	}
	f.requireHealth("cannot store its consent", node.StorageFailing)
}

// runUntracedDaemon replaces d for the second after 10 by a run that reaches neither its run file nor the relay, and crashes.
func (f *fixture) runUntracedDaemon(d *daemon) {
	f.crashDaemon(f.replaceDaemon(d, 10, 10, omitRunFile, (*daemon).disconnect), 11)
}

func TestRunWithAWrongSocketPathIsNoticed(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.runUntracedDaemon(f.startDaemon())
	knownissue.ExpectFailure(t, "run-with-wrong-socket-path", f.checkExactOrExcluded(60))
}

func TestDaemonWithoutARunFileCrashesWhileItsRelayIsStopped(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	d := f.startDaemon()
	f.stopRelayBetween(5, 15, func() { f.runUntracedDaemon(d) })
	knownissue.ExpectFailure(t, "unwritable-run-directory-hides-crash", f.checkExactOrExcluded(60))
}

func TestUndeclaredDaemonAndRelayThatCrashWithAReadOnlyDisk(t *testing.T) {
	f := newDescribedFixture(t, batchOnly)
	f.tally.areKeepersDown, f.isDiskReadOnly = true, true
	f.advanceTo(1)
	d := f.startDaemon(omitRunFile)
	f.advanceTo(8.5)
	d.kill()
	f.tally.areKeepersDown, f.isDiskReadOnly = false, false
	f.startRelay()
	f.sendBatch(5)
	knownissue.ExpectFailure(t, "relay-crash-forgets-run-file", f.checkExactOrExcluded(13))
}

func TestLateSourceThatDiesWhileTheDiskIsReadOnly(t *testing.T) {
	f, deliver := newUnverifiedFixture(t)
	f.isDiskReadOnly = true
	deliver()
	f.restartAfterDiskFault()
	knownissue.ExpectFailure(t, "read-only-disk-forgets-late-source", f.checkExactOrExcluded(61))
}
