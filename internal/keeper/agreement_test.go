package keeper_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// castLoneBallot lets a slot obtain the agreement to proposal and store its ballot, and loses its messages from then on.
func (c *cluster) castLoneBallot(slot int, proposal *protocol.Proposal) {
	c.t.Helper()
	c.nodes[slot].Handle(c.Generations[0].Tally.PublicKey, c.buildAdvance(proposal, 0), func(protocol.Message) {})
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

// loseAgreements restarts nodes without what they have agreed to, so that the next ballot can be for another proposal.
func (c *cluster) loseAgreements(slots ...int) {
	for _, slot := range slots {
		assert.RequireNoError(c.t, c.nodes[slot].state.Remove("agreements/"+roundID.String()))
		keys := c.nodes[slot].keys
		names, err := keys.List(nodetest.KeyDirectory)
		assert.RequireNoError(c.t, err)
		for _, name := range names {
			content, err := keys.Read(nodetest.KeyDirectory + "/" + name)
			assert.RequireNoError(c.t, errors.Join(err, keys.Write(nodetest.KeyDirectory+"/"+name, nodetest.RemoveGrants(content))))
		}
		c.restartNode(slot, c.nodes[slot].disk)
	}
	c.runFor(recoveryTime)
}

// Node 0 alone hears both requests, restarts in between, and fails before it receives either ballot.
func TestVoteSurvivesLossOfNodeThatWasAskedForTwoProposals(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	c.isCut[1][2], c.isCut[2][1] = true, true
	c.castLoneBallot(1, c.buildProposal())
	c.restartNode(0, c.nodes[0].disk)
	c.runFor(recoveryTime)
	c.runUntilBallot(2, c.buildProposal(7))
	c.nodes[0].isStopped = true
	c.isCut = [nodeCount][nodeCount]bool{}
	c.runFor(recoveryTime)
	c.requireRelease(2, c.buildProposal())
}

func TestAgreementSurvivesLossOfEveryFileButTheShare(t *testing.T) {
	for _, lost := range []string{"state", "escrow state", "both"} {
		c := newEnrolledCluster(t, 1)
		c.isCut[1][2], c.isCut[2][1] = true, true
		c.castLoneBallot(1, c.buildProposal())
		remaining := c.nodes[0].disk
		if lost != "escrow state" {
			remaining.state = nodetest.NewStore()
		}
		if lost != "state" {
			assert.RequireNoError(t, remaining.keys.Remove(nodetest.EscrowStateName))
		}
		c.restartNode(0, remaining)
		c.runFor(recoveryTime)
		c.startRequest(c.nodes[2], c.buildAdvance(c.buildProposal(7), 0), func(protocol.Message) {})
		for isIdle := false; !isIdle && len(c.listBallots(2)) == 0; {
			isIdle = c.runTasks(1)
		}
		c.nodes[0].isStopped = true
		c.isCut = [nodeCount][nodeCount]bool{}
		c.runFor(recoveryTime)
		c.requireRelease(2, c.buildProposal())
	}
}

// The key volume is sized by the number of relays, and a proposal grows with the number of counters.
func TestKeyDirectoryHoldsNoProposal(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	proposal := c.buildProposal()
	c.castLoneBallot(1, proposal)
	if content, err := c.nodes[0].keys.Read(nodetest.EscrowStateName); err != nil || bytes.Contains(content, proposal.MaskedSum) {
		t.Errorf("the escrow state has the masked sum, or the read error %v", err)
	}
}

// Every node is offered any of three proposals, under cuts, pauses and restarts. One node is then destroyed.
func TestNodesNeverCastBallotsForDifferentProposals(t *testing.T) {
	for seed := range uint64(*scheduleCount) {
		s := &schedule{cluster: newEnrolledCluster(t, seed)}
		proposals := []*protocol.Proposal{s.buildProposal(), s.buildProposal(7), s.buildProposal(6)}
		for step := 0; step < 200 && len(s.listBallots(0, 1, 2)) < 2; step++ {
			slot, other := s.random.IntN(nodeCount), s.random.IntN(nodeCount)
			switch choice := s.random.IntN(20); {
			case choice < 8:
				s.startRequest(s.nodes[slot], s.buildAdvance(proposals[s.random.IntN(len(proposals))], 0), func(protocol.Message) {})
			case choice < 14:
				s.isCut[slot][other] = !s.isCut[slot][other]
			case choice < 15:
				s.injectFault()
			case choice < 16:
				s.advanceClock()
			}
			for range s.random.IntN(6) {
				s.runTasks(1)
				// A node stops with its ballot, before any sibling hears of that.
				for _, p := range s.nodes {
					if !p.isStopped && len(s.listBallots(p.slot)) > 0 {
						p.isStopped = true
						s.tasks = slices.DeleteFunc(s.tasks, func(task) bool { return s.random.IntN(2) == 0 })
					}
				}
			}
		}
		ballots := s.listBallots(0, 1, 2)
		for _, ballot := range ballots {
			if ballot.Proposal != ballots[0].Proposal {
				t.Fatalf("seed %d: two nodes have ballots for different proposals", seed)
			}
		}
		lostSlot := s.random.IntN(nodeCount)
		for slot, p := range s.nodes {
			s.restartNode(slot, p.disk)
		}
		s.nodes[lostSlot].isStopped = true
		s.isCut = [nodeCount][nodeCount]bool{}
		slot := (lostSlot + 1) % nodeCount
		for range 2 {
			s.runFor(recoveryTime)
			s.sendRequest(slot, s.buildAdvance(proposals[0], 0))
		}
		if !s.nodes[slot].GetLedger().Get(roundID).Inventory.Votes.Has(0) {
			t.Errorf("seed %d: the keeper does not vote without node %d", seed, lostSlot)
		}
	}
}

// Node 0 alone agrees to both proposals, and fails before it receives either ballot.
func TestNodeWhoseWholeDiskIsRevertedCausesNoSecondVote(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	c.isCut[1][2], c.isCut[2][1] = true, true
	c.castLoneBallot(1, c.buildProposal())
	c.loseAgreements(0)
	c.runUntilBallot(2, c.buildProposal(7))
	c.nodes[0].isStopped = true
	c.isCut = [nodeCount][nodeCount]bool{}
	c.runFor(recoveryTime)
	c.sendRequest(1, c.buildAdvance(c.buildProposal(), 0))
	for slot := 1; slot < nodeCount; slot++ {
		if c.nodes[slot].GetLedger().Get(roundID).Inventory.Votes.Has(0) {
			t.Errorf("node %d has voted, although no two nodes have one ballot", slot)
		}
	}
}
