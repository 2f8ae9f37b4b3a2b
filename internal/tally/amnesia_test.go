package tally_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// The keepers hide the first proposal, and relay 7 dies before the tally returns with the disk of the round's end.
func TestTallyThatLosesItsDiskMakesNoSecondProposal(t *testing.T) {
	f := newEnrolledFixture(t)
	reverted := f.store.Clone()
	f.sendReports(0xff)
	f.refuseAdvances(func(*protocol.AdvanceResponse) bool { return true })
	if f.closeRound(); len(f.proposals) != 1 {
		t.Fatalf("the keepers have %d proposals, expected 1", len(f.proposals))
	}
	f.store = reverted
	f.restartTally()
	for index, contribution := range f.contributions[:nodetest.RelayCount-1] {
		f.sendFromRelay(index, contribution.Report)
	}
	f.closeRound()
	var violation error
	if len(f.proposals) > 1 {
		violation = fmt.Errorf("the keepers have %d masked sums of one round", len(f.proposals))
	}
	knownissue.ExpectFailure(t, "second-proposal-after-tally-amnesia", violation)
}

func TestTallyStoresNoReportWhileItHasOnlyOne(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(0x01)
	var violation error
	if f.store.Contains(f.contributions[0].Report.Vector[:8]) {
		violation = errors.New("the store contains the masked counter of relay 0")
	}
	knownissue.ExpectFailure(t, "first-report-equals-its-sum", violation)
}
