package ledger_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestGrownTallyNeedsAMajorityOfTheRoundsNodes(t *testing.T) {
	for downAddresses, expected := range map[[2]string]string{{"tally/1", "tally/2"}: "tally did not answer keeper-0, keeper-1, keeper-2; ", {"tally/2", "tally/3"}: ""} {
		c := newCluster(t, 5)
		descriptor := c.peers.DraftDescriptor(t, roundID)
		descriptor.TallyNodeCount, descriptor.ShardCount = 3, 3
		round := c.peers.SignRound(t, descriptor)
		c.now = round.Times.GetExpiryTime().Add(-3 * time.Second)
		for _, n := range c.nodes {
			n.runtime.SetTime(c.now)
			assert.RequireNoError(t, n.Merge(&protocol.Evidence{Round: roundID, Descriptor: &round.Signed}))
		}
		for _, isDown := range []bool{true, false} {
			c.findNode(downAddresses[0]).isDown, c.findNode(downAddresses[1]).isDown = isDown, isDown
			c.runFor(2 * time.Second)
			problems := strings.Join(c.findNode("tally/0").listProblems(node.CollectorUnreachable), "")
			if isStalled := strings.Contains(problems, "cannot finish round"); isDown && isStalled != (expected != "") {
				t.Errorf("without %q the tally reports %q as unreachable", downAddresses, problems)
			}
		}
		c.runFor(3 * time.Second)
		c.requireReason("expired; " + expected + "no vote from keeper-0, keeper-1, keeper-2")
	}
}

func TestReasonNamesATallyWhoseNodesDoNotReachEachOther(t *testing.T) {
	c, _ := newExpiringCluster(t, 3)
	c.findNode("tally/2").isDown = true
	c.findNode("tally/0").routes, c.findNode("tally/1").routes = map[string]string{"tally/1": "unlisted"}, map[string]string{"tally/0": "unlisted"}
	c.runFor(4 * time.Second)
	keeper := c.findNode("keeper-0/0")
	assert.ExpectText(t, keeper.BuildRoundInfo(keeper.Get(roundID)).Reason, "tally reported a partition of its nodes to keeper-0, keeper-1, keeper-2")
}
