package keeper_test

import "testing"

func TestIsolatedNodeKeepsOnlyItsShareAndVotesAfterItsReturn(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	for slot := range nodeCount {
		c.setIsolated(slot, true)
	}
	c.runFor(2 * recoveryTime)
	for slot, p := range c.nodes {
		if len(p.roundKeys.ListWholeKeys()) > 0 {
			t.Errorf("node %d has the whole key in memory", slot)
		}
	}
	c.isCut[0][1], c.isCut[1][0] = false, false
	c.runFor(recoveryTime)
	c.requireRelease(0, c.buildProposal())
}

// Node 2 reaches no sibling, and the tally shows it the vote before its lease ends.
func TestIsolatedNodeErasesTheKeyWhenItLearnsOfTheVote(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	c.setIsolated(2, true)
	proposal := c.buildProposal()
	c.requireRelease(0, proposal)
	if len(c.nodes[2].roundKeys.ListWholeKeys()) == 0 {
		t.Fatal("node 2 has no key before it learns of the vote")
	}
	advance := c.buildAdvance(proposal, 0)
	advance.Evidence.Votes, advance.NeedsRelease = c.nodes[0].GetLedger().Get(roundID).Votes, false
	if c.sendRequest(2, advance); len(c.nodes[2].roundKeys.ListWholeKeys())+len(c.listReadableShares(2)) > 0 {
		t.Error("node 2 has the key or a share after it has learned of the vote")
	}
}
