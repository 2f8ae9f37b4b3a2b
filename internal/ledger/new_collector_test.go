package ledger_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

func TestStatusNamesANewTallyThatLacksTheRosterInUseAfterItsStart(t *testing.T) {
	c := newCluster(t, 1)
	key := protocoltest.NewKey("new-tally")
	newTally := network.Collector{Name: "new-tally", Address: "new-tally/0", PublicKey: key.Public()}
	c.peers.Keys[key.Public()] = key
	c.appendSuccessor(func(g *network.Generation) { g.Tally, g.Start = newTally, c.now.Unix() })
	settings := c.peers.BuildSettings()
	settings.Rosters = []node.Approved[*node.Roster]{{Digest: codec.Digest{1}, Content: settings.Rosters[0].Content}}
	c.startNode(newTally, 0, settings, nodetest.NewStore())
	for _, n := range c.nodes {
		n.keeperStatus = n.BuildApprovalStatus()
	}
	c.runFor(10 * time.Second)
	for _, n := range c.nodes[1:] {
		problems := n.GetHealth(func(*ledger.Entry, *node.RoundProgress) {}).Problems
		if !slices.ContainsFunc(problems, func(p node.Problem) bool {
			return p.Kind == node.ApprovalMissing && strings.Contains(p.Description, "approval of new-tally")
		}) {
			t.Errorf("%s has the problems %v, expected one that names the new tally", n.address, problems)
		}
	}
}
