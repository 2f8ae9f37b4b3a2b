package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// Node 0 is down at the deadline. The requests of node 1 to the keepers are in transfer when it returns.
func TestReturningNodeLeavesTheClosingToItsSuccessor(t *testing.T) {
	c := newReportingCluster(t, 3)
	c.sendReports(allRelays)
	var hasProposed [2]bool
	holdProposals := func(slot int) {
		c.nodes[slot].isCallPending = func(request protocol.Message) bool {
			advance, isAdvance := request.(*protocol.AdvanceRequest)
			isProposal := isAdvance && advance.Inventory.HasProposal()
			hasProposed[slot] = hasProposed[slot] || isProposal
			return isProposal
		}
	}
	holdProposals(1)
	c.stopNode(0)
	if c.runUntil(time.Minute, func() bool { return hasProposed[1] }); !hasProposed[1] {
		t.Fatal("node 1 has not taken over")
	}
	c.startNode(0, c.nodes[0].store)
	holdProposals(0)
	returnedAt := c.runtime.Now()
	c.runUntil(time.Minute, func() bool { return hasProposed[0] })
	if delay := c.runtime.Now().Sub(returnedAt); delay < 2*time.Second || !hasProposed[0] {
		t.Errorf("after %s node 0 has proposed: %t, expected that it does after the delay of a takeover", delay, hasProposed[0])
	}
}
