package ledger_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Node 2 has missed a round's key, and answers before the two nodes that hold it.
func TestKeeperStatusIsAsOldAsThatOfItsOldestReachableNode(t *testing.T) {
	c := newCluster(t, 3)
	c.setKeeperStatus("keeper-1", protocol.KeeperStatus{IsKeyListComplete: true})
	c.runFor(time.Second)
	tally := c.findNode("tally/0")
	key := c.peers.Generations[0].Keepers[1].PublicKey
	c.findNode("keeper-1/0").hasHung, c.findNode("keeper-1/1").hasHung = true, true
	round := c.peers.BuildRound(t, roundID+60)
	assert.RequireNoError(t, tally.Merge(&protocol.Evidence{Round: round.ID, Descriptor: &round.Signed}))
	timing := tally.GetTiming()
	describedSequence := tally.Get(round.ID).DescribedSequence
	c.runFor(2 * timing.SyncInterval)
	if sequence := tally.GetPeerStatus(key).RequestSequence; sequence >= describedSequence {
		t.Errorf("RequestSequence is %d while two answers are pending, expected less than %d", sequence, describedSequence)
	}
	c.runFor(timing.SyncTimeout)
	if sequence := tally.GetPeerStatus(key).RequestSequence; sequence < describedSequence {
		t.Errorf("RequestSequence is %d after SyncTimeout, expected at least %d", sequence, describedSequence)
	}
}

func TestKeeperStatusIsNotSettledWhileMostFirstPollsArePending(t *testing.T) {
	for _, pendingCount := range []int{1, 2} {
		c := newCluster(t, 3)
		c.setKeeperStatus("keeper-1", protocol.KeeperStatus{IsKeyListComplete: true})
		c.findNode("keeper-1/0").hasHung, c.findNode("keeper-1/1").hasHung = true, pendingCount == 2
		c.runFor(0)
		status := c.findNode("tally/0").GetPeerStatus(c.peers.Generations[0].Keepers[1].PublicKey)
		if expected := pendingCount == 1; status.IsKeyListComplete != expected {
			t.Errorf("IsKeyListComplete is %t with %d pending polls, expected %t", status.IsKeyListComplete, pendingCount, expected)
		}
	}
}
