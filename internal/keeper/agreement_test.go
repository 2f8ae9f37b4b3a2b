package keeper_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/protocol"
)

// castLoneBallot lets a slot obtain the agreement to proposal and store its ballot, and loses its messages from then on.
func (c *cluster) castLoneBallot(slot int, proposal *protocol.Proposal) {
	c.t.Helper()
	c.nodes[slot].Handle(c.Chain[0].Tally.PublicKey, c.buildAdvance(proposal, 0), func(protocol.Message) {})
	c.isCut[slot] = [nodeCount]bool{true, true, true}
	c.runUntilIdle()
	if len(c.listBallots(slot)) != 1 {
		c.t.Fatalf("node %d has stored no ballot", slot)
	}
}

// runUntilBallot returns once a slot has stored a ballot for proposal, which is then on its way to the siblings.
func (c *cluster) runUntilBallot(slot int, proposal *protocol.Proposal) {
	c.t.Helper()
	c.startRequest(c.nodes[slot], c.buildAdvance(proposal, 0), func(protocol.Message) {})
	for len(c.listBallots(slot)) == 0 {
		if c.runTasks(1) {
			c.t.Fatalf("node %d has stored no ballot", slot)
		}
	}
}

// requireReleaseOfEither offers both proposals to node 0, and requires a release for the one that gets the vote.
func (c *cluster) requireReleaseOfEither(proposals [2]*protocol.Proposal) {
	c.t.Helper()
	c.sendRequest(0, c.buildAdvance(proposals[0], 0))
	if c.nodes[0].GetLedger().Get(roundID).Inventory.Proposal == proposals[1].ComputeDigest() {
		proposals[0] = proposals[1]
	}
	c.requireRelease(0, proposals[0])
}

func TestTwoTalliesDoNotSplitTwoNodes(t *testing.T) {
	for seed := range uint64(40) {
		c := newEnrolledCluster(t, seed)
		c.nodes[2].isStopped = true
		c.setIsolated(0, seed%4 == 0)
		proposals := [2]*protocol.Proposal{c.buildProposal(), c.buildProposal(7)}
		for slot, proposal := range proposals {
			c.startRequest(c.nodes[slot], c.buildAdvance(proposal, 0), func(protocol.Message) {})
			c.runTasks(c.random.IntN(4))
		}
		c.runFor(2 * clockTick)
		c.setIsolated(0, false)
		c.runFor(recoveryTime)
		c.requireReleaseOfEither(proposals)
	}
}
