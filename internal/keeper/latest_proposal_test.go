package keeper_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestKeeperReturnsTheOfferedProposalToTheTally(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.describeRound(0)
	proposal := c.buildProposal()
	offer := c.buildAdvance(proposal, 0)
	offer.NeedsRelease = false
	offer.Inventory.Proposal = proposal.ComputeDigest()
	c.sendRequest(0, offer)
	request := c.buildAdvance(nil, 0)
	request.NeedsRelease, request.NeedsLatestProposal = false, true
	if returned := nodetest.RequireAnswer[protocol.AdvanceResponse](t, c.sendRequest(0, request)).LatestProposal; returned == nil || returned.ComputeDigest() != proposal.ComputeDigest() {
		t.Errorf("the keeper returns %+v, expected the offered proposal", returned)
	}
}
