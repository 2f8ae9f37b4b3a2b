package keeper_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestVoteSurvivesLossOfAnyNodeAfterAnyTask(t *testing.T) {
	for lostSlot := range nodeCount {
		for taskCount, isIdle := 0, false; !isIdle; taskCount++ {
			c := newEnrolledCluster(t, uint64(taskCount))
			c.startRequest(c.nodes[0], c.buildAdvance(c.buildProposal(), 0), func(protocol.Message) {})
			isIdle = c.runTasks(taskCount)
			c.nodes[lostSlot].isStopped = true
			// The restarts leave the others only their disks.
			for _, slot := range []int{(lostSlot + 1) % nodeCount, (lostSlot + 2) % nodeCount} {
				c.restartNode(slot, c.nodes[slot].disk)
			}
			c.runFor(recoveryTime)
			c.requireRelease((lostSlot+1+taskCount%2)%nodeCount, c.buildProposal())
		}
	}
}

func TestVoteNeedsTwoNodesThatCanDecryptTheSum(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	c.nodes[2].isStopped = true
	c.runUntilBallot(0, c.buildProposal())
	c.isCut[1][0] = true
	c.runUntilIdle()
	ballots := c.listBallots(0, 1)
	if len(ballots) != 2 || nodetest.CanDecryptSum(ballots[0], nil) || !nodetest.CanDecryptSum(ballots[1], nil) {
		t.Fatalf("the disks hold %d ballots, expected an unreadable one at node 0 and a readable one at node 1", len(ballots))
	}
	if votes := c.nodes[1].GetLedger().Get(roundID).Inventory.Votes; votes != 0 {
		t.Errorf("node 1 has the votes %#b, expected none while it alone can decrypt the sum", votes)
	}
}

func TestSiblingsThatExpireFirstHaveNotLostTheKey(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	c.runFor(c.round.Times.GetExpiryTime().Sub(c.now) - 3*clockTick)
	c.isCut[1][2], c.isCut[2][1] = true, true
	c.clockOffsets[0] = -300 * time.Millisecond
	c.restartNode(0, c.nodes[0].disk)
	c.runFor(3 * clockTick)
	c.sendRequest(0, c.buildAdvance(nil, 0))
	if cause := c.getAbortCause(0); cause != "" || hasProblem(c.nodes[0].GetHealth(), node.RoundKeyLost) {
		t.Errorf("just before its expiry, node 0 has the abort cause %q or reports the key as lost", cause)
	}
	c.runFor(2 * clockTick)
	if cause := c.getAbortCause(0); cause != protocol.AbortExpired {
		t.Errorf("abort cause is %q, expected %q", cause, protocol.AbortExpired)
	}
}

func TestNodeThatLacksTheDescriptorCopiesTheBallot(t *testing.T) {
	c := newCluster(t, 1, nodeCount)
	round := c.draftRound(0)
	stateWithoutDescriptor := c.nodes[2].state.Clone()
	c.nodes[2].isStopped = true
	c.adoptRound(0, round)
	c.enrollRelays(0)
	c.requireRelease(0, c.buildProposal())
	c.nodes[0].isStopped = true
	c.startNode(2, disk{stateWithoutDescriptor, c.nodes[2].keys})
	c.runFor(recoveryTime)
	c.requireRelease(2, c.buildProposal())
}

func TestAbortDiscardsBallotsThatAnOfflineShareWouldDecrypt(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	c.castLoneBallot(1, c.buildProposal())
	c.loseAgreements(0, 2)
	c.castLoneBallot(2, c.buildProposal(7))
	c.nodes[0].isStopped = true
	if ballots := c.listBallots(1, 2); len(ballots) != 2 || ballots[0].Proposal == ballots[1].Proposal {
		t.Fatalf("the disks hold %d ballots, expected 2 for different proposals", len(ballots))
	}
	c.isCut[1][2], c.isCut[2][1] = false, false
	c.runFor(c.round.Times.GetExpiryTime().Sub(c.now) + 2*clockTick)
	if cause, ballots := c.getAbortCause(1), c.listBallots(0, 1, 2); cause != protocol.AbortExpired || len(ballots) > 0 {
		t.Errorf("abort cause is %q with %d ballots on disk, expected %q with none", cause, len(ballots), protocol.AbortExpired)
	}
}
