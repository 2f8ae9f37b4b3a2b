package keeper_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Node 2 has the chosen ballot, of which the others learn only after node 0 has signed the abort vote.
func TestKeeperSignsNoVoteAfterItsAbortVote(t *testing.T) {
	for seed := range uint64(10) {
		c := newEnrolledCluster(t, seed)
		c.setIsolated(1, true)
		c.runUntilBallot(0, c.buildProposal())
		c.isCut[2][0] = true
		c.runUntilIdle()
		c.setIsolated(2, true)
		c.runFor(c.round.Times.GetExpiryTime().Sub(c.now) + clockTick)
		c.isCut[0][1], c.isCut[1][0] = false, false
		// Node 1 accepts, and takes no step of its own.
		c.startRequest(c.nodes[0], c.buildAdvance(nil, 0), func(protocol.Message) {})
		for timeout := c.now.Add(time.Minute); c.getAbortCause(0) == "" && c.now.Before(timeout); {
			c.nodes[1].isStepRequested = false
			if c.runTasks(1) {
				c.advanceClock()
			}
		}
		c.nodes[1].isStopped = true
		c.isCut[0][2], c.isCut[2][0] = false, false
		// Node 2 has not fetched the abort vote when the tally's request reaches it.
		c.nodes[2].Handle(c.Generations[0].Tally.PublicKey, c.buildAdvance(c.buildProposal(), 0), func(protocol.Message) {})
		c.runFor(recoveryTime)
		for slot, p := range c.nodes {
			if votes := p.GetLedger().Get(roundID).Inventory.Votes; votes != 0 || c.getAbortCause(0) != protocol.AbortExpired {
				t.Errorf("seed %d: node %d has the votes %#b beside the abort cause %q, expected only the abort", seed, slot, votes, c.getAbortCause(0))
			}
		}
	}
}

func TestCertifiedRoundWithAbortVoteEndsAtItsExpiry(t *testing.T) {
	for aborts, expected := range map[protocol.KeeperSet]bool{0: true, 0b100: false} {
		f := newEnrolledFixture(t, 1)
		f.sendProposal(f.buildProposal(), allKeepers)
		f.sendAborts(aborts)
		if len(f.keeper.GetLedger().ListOpen()) != 1 {
			t.Fatal("the round is not open before its expiry")
		}
		f.runtime.SetTime(f.round.Times.GetExpiryTime().Add(time.Second))
		for range 2 {
			f.restartKeeper()
			evidence := f.keeper.GetLedger()
			if isOpen, isOverdue := len(evidence.ListOpen()) > 0, hasProblem(f.keeper.GetHealth(), node.RoundOverdue); isOpen != expected || isOverdue != expected {
				t.Errorf("with the abort votes %#b the round is open: %t, and overdue: %t; expected %t", aborts, isOpen, isOverdue, expected)
			}
			// A result may exist, so the keeper must not abort.
			if state := evidence.BuildRoundInfo(evidence.Get(roundID)).State; state != ledger.Unconfirmed {
				t.Errorf("the round is %s, expected %s", state, ledger.Unconfirmed)
			}
			f.requireAbortVote("")
		}
	}
}
