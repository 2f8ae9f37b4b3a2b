package relay_test

import (
	"fmt"
	"testing"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// checkReported returns an error if the first round has no report at its deadline.
func (f *fixture) checkReported() error {
	f.advanceTo(f.rounds[0].GetReportDeadline().Sub(roundID.Time()).Seconds())
	if !f.readReport(0).IsAllocated() {
		return fmt.Errorf("the round has no report: %+v", f.relay.GetHealth().Rounds[0])
	}
	return nil
}

func TestRelayWithAReadOnlyDiskReportsAndShowsNoConsent(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.isDiskReadOnly = true
	f.startDaemon()
	if err := f.checkReported(); err != nil || f.announceCommitment(protocol.Commitment{1}) != (protocol.Commitment{}) {
		t.Errorf("the report has the error %v, or the relay shows a consent that it has not stored", err)
	}
	f.requireHealth("cannot store its consent", node.StorageFailing)
}
