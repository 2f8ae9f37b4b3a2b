package tally_test

import (
	"errors"
	"math/bits"
	"testing"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestNoticeBeforeMostKeepersHaveVoted(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(0x7f)
	voteCount := 0
	f.refuseAdvances(func(response *protocol.AdvanceResponse) bool {
		voteCount = max(voteCount, bits.OnesCount64(uint64(response.Inventory.Votes)))
		return response.Inventory.Votes != 0
	})
	f.closeRound()
	if voteCount != 1 {
		t.Fatalf("%d keepers have voted before the notice, expected 1", voteCount)
	}
	f.sendFromRelay(6, &protocol.ConflictNotice{Round: roundID})
	f.tamper = nil
	f.requireTotal(0x7f)
	var violation error
	if len(f.readResult().Proposal.Disputed) == 0 {
		violation = errors.New("the result flags no relay, although the tally had the notice before the second vote")
	}
	knownissue.ExpectFailure(t, "late-dispute-missing-from-result", violation, "the result flags no relay")
}
