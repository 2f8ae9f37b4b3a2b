package ledger_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

// keeper-0 loses one file of a published round, and gets the descriptor back, as it does from its ballot. All other collectors start from
// disks that precede the certificate.
func TestNodeThatHasLostAResultIsNoWitnessOfAnAbort(t *testing.T) {
	for name, loseRound := range map[string]func(*cluster, *clusterNode){
		"result of a running node": func(c *cluster, n *clusterNode) {
			assert.RequireNoError(c.t, n.store.Remove(ledger.ResultDirectory+"/"+roundID.String()))
			if _, err := n.ReadResult(roundID); err == nil {
				c.t.Fatal("ReadResult succeeds without the file")
			}
		},
		"result that a peer's fetch reads first": func(c *cluster, n *clusterNode) {
			assert.RequireNoError(c.t, n.store.Remove(ledger.ResultDirectory+"/"+roundID.String()))
		},
		"record of a restarted node": func(c *cluster, n *clusterNode) {
			assert.RequireNoError(c.t, n.store.Remove(ledger.RecordDirectory+"/"+roundID.String()))
			c.startNode(c.peers.Generations[0].Keepers[0], 0, n.settings, n.store)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			published := c.peers.BuildPublication(t, roundID, protocoltest.Outcome{})
			end := published.Round.Times.GetEndTime()
			for _, round := range []*protocol.Round{published.Round, c.peers.BuildRound(t, protocol.RoundID(end.Unix()))} {
				assert.RequireNoError(t, c.nodes[0].Merge(&protocol.Evidence{Round: round.ID, Descriptor: &round.Signed}))
			}
			c.runFor(end.Sub(c.now) + 10*time.Second)
			oldStores := map[string]*nodetest.Store{}
			for _, n := range c.nodes {
				oldStores[n.address] = n.store.(*nodetest.Store).Clone()
			}
			c.publishRound(roundID)
			loseRound(c, c.findNode("keeper-0/0"))
			for _, collector := range c.peers.Generations[0].ListCollectors() {
				if collector.Name != "keeper-0" {
					c.startNode(collector, 0, c.peers.BuildSettings(), oldStores[collector.Address])
				}
			}
			for range 100 {
				assert.RequireNoError(t, c.findNode("keeper-0/0").Merge(&protocol.Evidence{Round: roundID, Descriptor: &published.Round.Signed}))
				c.runFor(100 * time.Millisecond)
				for _, n := range c.nodes {
					if entry := n.Get(roundID); entry != nil && !entry.Inventory.HasResult() && n.GetHistoryOf(entry).IsWitnessed {
						t.Fatalf("%s has a witness that the published round has no result", n.address)
					}
				}
			}
		})
	}
}
