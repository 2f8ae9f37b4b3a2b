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
