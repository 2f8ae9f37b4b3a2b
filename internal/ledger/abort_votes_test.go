package ledger_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Two nodes of each of two keepers sign an abort vote at once, and only one of them has run since the round's end.
func TestNodesAgreeThatARoundIsAbortedIfOneVoteIsWitnessed(t *testing.T) {
	c := newCluster(t, 3)
	round := c.peers.BuildRound(t, roundID-600)
	for _, n := range c.nodes {
		aborts := make([]protocol.Abort, 2)
		for index := range aborts {
			aborts[index] = protocol.Abort{Cause: protocol.AbortExpired, IsUnwitnessed: n.address != "keeper-0/0"}
			round.SignAbort(c.peers.GetKeeperKey(index), &aborts[index])
		}
		assert.RequireNoError(t, n.Merge(&protocol.Evidence{Round: round.ID, Descriptor: &round.Signed, Aborts: aborts}))
	}
	c.runFor(5 * time.Second)
	for _, n := range c.nodes {
		if state := n.BuildRoundInfo(n.Get(round.ID)).State; state != ledger.Aborted {
			t.Errorf("%s lists the round as %s, expected %s", n.address, state, ledger.Aborted)
		}
	}
}
