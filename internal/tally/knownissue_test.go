package tally_test

import (
	"fmt"
	"testing"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// The tally has signed the proposal, and no keeper has voted.
func TestNoticeBeforeTheVotesExcludesOrFlagsTheRelay(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(0x7f)
	f.hideProposals()
	f.requireTotal(-1)
	f.sendFromRelay(6, &protocol.ConflictNotice{Round: roundID})
	f.tamper = nil
	var violation error
	if total := f.closeRound(); total >= 0x40 && len(f.readResult().Proposal.Disputed) == 0 {
		violation = fmt.Errorf("the total is %#x without a flag, although the notice of relay 6 preceded every vote", total)
	}
	knownissue.ExpectFailure(t, "copy-reaches-tally-after-closing", violation, "total is 0x7f without a flag")
}
