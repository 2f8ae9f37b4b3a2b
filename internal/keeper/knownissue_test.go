package keeper_test

import (
	"errors"
	"testing"

	"github.com/kalvane/kalcount/tests/knownissue"
)

// Node 0 alone agrees to both proposals, and fails before it receives either ballot.
func TestVoteSurvivesLossOfNodeThatHasForgottenItsAgreement(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	c.isCut[1][2], c.isCut[2][1] = true, true
	c.castLoneBallot(1, c.buildProposal())
	c.loseAgreements(0)
	c.runUntilBallot(2, c.buildProposal(7))
	c.nodes[0].isStopped, c.isCut = true, [nodeCount][nodeCount]bool{}
	c.runFor(recoveryTime)
	c.sendRequest(1, c.buildAdvance(c.buildProposal(), 0))
	var violation error
	if !c.nodes[1].GetLedger().Get(roundID).Inventory.Votes.Has(0) {
		violation = errors.New("two nodes run with their disks, and the keeper does not vote")
	}
	knownissue.ExpectFailure(t, "two-tallies-split-ballots", violation)
}

func TestPausedNodeHasNoKeyInMemoryAfterTheVote(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	c.nodes[2].isPaused = true
	c.requireRelease(0, c.buildProposal())
	c.runFor(2 * recoveryTime)
	var violation error
	if len(c.nodes[2].roundKeys.ListWholeKeys()) > 0 {
		violation = errors.New("the memory of node 2 has the whole key after the vote")
	}
	knownissue.ExpectFailure(t, "cut-off-node-keeps-key-in-memory", violation)
}
