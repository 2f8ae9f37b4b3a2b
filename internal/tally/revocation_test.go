package tally_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/protocol"
)

// The copy's notice reaches another node than the report has, if there is one. The reporting run sends nothing more.
func TestConflictExcludesTheReportOfARunThatHasStopped(t *testing.T) {
	for _, nodeCount := range []int{1, 3, 5} {
		c := newReportingCluster(t, nodeCount)
		c.sendReports(0xff)
		slots := c.listRunningSlots(7)
		c.sendToNode(slots[len(slots)-1], 7, &protocol.ConflictNotice{Round: roundID})
		c.unresponsiveRelays = 0x80
		if proposal := c.requireTotal(0x7f).Proposal; proposal.Inclusions[7] != protocol.Conflicted || len(proposal.Disputed) > 0 {
			t.Errorf("%d nodes: the relay is %s and %v are disputed, expected only a conflict", nodeCount, proposal.Inclusions[7], proposal.Disputed)
		}
	}
}

// dropRetainedReports restarts a node, so that only their relays can repeat the reports that it has received.
func (c *cluster) dropRetainedReports(slot int) {
	c.startNode(slot, c.nodes[slot].store)
	c.runUntilIdle()
}
