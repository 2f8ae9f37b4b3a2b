package ledger_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Two keepers are lost for good after the end of their last round, which so stays open. Later, keeper 0 loses its disk.
func TestRoundThatAwaitsALostKeeperIsNoCatchUp(t *testing.T) {
	const openID = roundID
	c := newCluster(t, 1)
	successor := c.rekeyCollectors(2)
	for _, keeper := range successor.Keepers[1:] {
		c.startNode(keeper, 0, c.peers.BuildSettings(), nodetest.NewStore())
	}
	assert.RequireNoError(t, c.nodes[0].Merge(&protocol.Evidence{Round: openID, Descriptor: &c.peers.BuildRound(t, openID).Signed}))
	c.runFor(70 * time.Second)
	c.findNode("keeper-1/0").isDown, c.findNode("keeper-2/0").isDown = true, true
	c.runRound(openID + 60)
	wiped := c.startNode(successor.Keepers[0], 0, c.peers.BuildSettings(), nodetest.NewStore())
	c.runFor(10 * time.Second)
	if problems := wiped.listProblems(node.CatchingUp); len(problems) > 0 || wiped.Get(openID) == nil {
		t.Errorf("the node has the problems %q, expected none and the open round", problems)
	}
}
