package relay_test

import (
	"fmt"
	"testing"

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

func TestEventTypeThatResemblesNoMeasuredType(t *testing.T) {
	f := newDescribedFixture(t, batchOnly)
	f.advanceTo(0)
	f.connectSource(batchHello + `{"type":"kalvane.exit_stream"}` + "\n" + commitLine)
	f.advanceTo(69)
	var violation error
	if counters := f.readReport(0).Counters(); counters[0] == 0 && counters[1] == 0 {
		violation = fmt.Errorf("the counters are %v, expected the event in its statistic or in rejected_events", counters[:2])
	}
	knownissue.ExpectFailure(t, "unlike-event-type-is-ignored", violation, "counters are [0 0]")
}

func TestPowerLossInTheEnrollWindow(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	d := f.startDaemon()
	f.advanceTo(-3)
	f.losePower(d)
	knownissue.ExpectFailure(t, "crash-in-enroll-window", f.checkReported(), "another run has enrolled")
}

func TestRelayThatReceivesNothingAfterTheEnd(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.startDaemon()
	f.advanceTo(59)
	f.tally.nodes[0].dropsAnswers = true
	knownissue.ExpectFailure(t, "report-needs-collectors-time", f.checkReported(), "waiting for the collectors' time")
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
	knownissue.ExpectFailure(t, "relay-crash-forgets-run-file", f.checkExactOrExcluded(13), "has 5 streams")
}

func TestLateSourceThatDiesWhileTheDiskIsReadOnly(t *testing.T) {
	f, deliver := newUnverifiedFixture(t)
	f.isDiskReadOnly = true
	deliver()
	f.restartAfterDiskFault()
	knownissue.ExpectFailure(t, "read-only-disk-forgets-late-source", f.checkExactOrExcluded(61), "has 60 streams")
}

// The relay is cut off and commits a batch, as the fixture lost does. It then has the state of second 20, and clocks that show second 50.
func TestRevertOfARelayWithoutSourcesBeyondTheAllowance(t *testing.T) {
	f, lost := newDescribedFixture(t, batchOnly), newDescribedFixture(t, batchOnly)
	for _, execution := range []*fixture{f, lost} {
		execution.advanceTo(1)
		execution.sendBatch(5)
		execution.advanceTo(20)
	}
	lost.isCutOff = true
	lost.sendBatch(7)
	lost.isCutOff = false
	lost.requireCounts(12)
	f.pauseMachine(20, 50)
	knownissue.ExpectFailure(t, "memory-snapshot-with-advancing-clocks", f.checkExactOrExcluded(12), "has 5 streams")
}
