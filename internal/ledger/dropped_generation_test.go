package ledger_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

// keeper-2 succeeds keeper-1 in generation 3, which publishes a round. keeper-1 and a restored keeper-0 then drop it.
func TestRoundOfADroppedGenerationIsNotDenied(t *testing.T) {
	const publishedID = roundID + 180
	c := newCluster(t, 1)
	first := c.peers.Generations[0]
	second := c.appendSuccessor(func(g *network.Generation) { g.Keepers = g.Keepers[:2] })
	third := *second
	third.Start = int64(publishedID)
	third.Previous = second.ComputeDigest()
	third.Keepers = []network.Collector{first.Keepers[0], first.Keepers[2]}
	c.peers.Generations = network.Generations{first, second, &third}
	for _, collector := range first.ListCollectors() {
		c.startNode(collector, 0, c.peers.BuildSettings(), nodetest.NewStore())
	}
	c.runFor(170 * time.Second)
	c.findNode("keeper-1/0").isDown = true
	c.runFor(2 * time.Minute)
	c.publishRound(publishedID)
	c.expectReadError(publishedID, nil)

	c.findNode("tally/0").isDown = true
	c.findNode("keeper-2/0").isDown = true
	replacement := third
	replacement.Start += 3600
	replacement.Keepers = second.Keepers
	c.peers.Generations = network.Generations{first, second, &replacement}
	backup := nodetest.NewStore()
	assert.RequireNoError(t, ledger.MarkRestored(backup))
	restored := c.startNode(first.Keepers[0], 0, c.peers.BuildSettings(), backup)
	c.startNode(first.Keepers[1], 0, c.peers.BuildSettings(), c.findNode("keeper-1/0").store)
	c.runFor(time.Minute)
	assert.RequireNoError(t, restored.checkNoDenial(publishedID))
}

// The first successor replaces keeper-1 by keeper-2. Before its first result, keeper-0 and keeper-1 install one with a new tally instead.
// The former tally and keeper-2 are half of the first successor, and reach only each other.
func TestHalfOfAReplacedSuccessorDeniesNoRound(t *testing.T) {
	const publishedID = roundID + 240
	c := newCluster(t, 1)
	first := c.peers.Generations[0]
	second := c.appendSuccessor(func(g *network.Generation) { g.Keepers = g.Keepers[:2] })
	replaced := *second
	replaced.Start = int64(roundID + 180)
	replaced.Previous = second.ComputeDigest()
	replacement := replaced
	replacement.Start = int64(publishedID)
	replaced.Keepers = []network.Collector{first.Keepers[0], first.Keepers[2]}
	c.peers.Generations = network.Generations{first, second, &replaced}
	for _, collector := range first.ListCollectors() {
		c.startNode(collector, 0, c.peers.BuildSettings(), nodetest.NewStore())
	}
	c.runFor(2 * time.Minute)
	c.publishRound(roundID + 60)
	c.runFor(time.Minute)

	key := protocoltest.NewKey("new tally")
	c.peers.Keys[key.Public()] = key
	replacement.Tally = network.Collector{Name: "new tally", Address: "new tally/0", PublicKey: key.Public()}
	c.peers.Generations = network.Generations{first, second, &replacement}
	c.startNode(replacement.Tally, 0, c.peers.BuildSettings(), nodetest.NewStore())
	for _, keeper := range replacement.Keepers {
		c.startNode(keeper, 0, c.peers.BuildSettings(), c.findNode(keeper.Address).store)
	}
	isolated := []*clusterNode{c.findNode("tally/0"), c.findNode("keeper-2/0")}
	for _, n := range isolated {
		n.routes = map[string]string{"keeper-0/0": "unreachable", "keeper-1/0": "unreachable"}
	}
	c.runFor(2 * time.Minute)
	published := c.peers.BuildPublication(t, publishedID, protocoltest.Outcome{})
	evidence := &protocol.Evidence{Round: publishedID, Result: published.Encoded, Receipts: published.Summary.Receipts}
	assert.RequireNoError(t, c.findNode("new tally/0").Merge(evidence))
	c.runFor(5 * time.Second)
	for _, n := range isolated {
		if err := n.checkNoDenial(publishedID); err != nil {
			t.Errorf("%s: %v", n.address, err)
		}
	}
}

func TestRemovedCollectorThatIsCutOffDeniesNoRound(t *testing.T) {
	const publishedID = roundID + 60
	c := newCluster(t, 1)
	previous := c.peers.BuildSettings()
	c.appendSuccessor(func(g *network.Generation) { g.Keepers = g.Keepers[:2] })
	removed := c.startNode(previous.Generations[0].Keepers[2], 0, previous, nodetest.NewStore())
	c.runFor(10 * time.Second)
	removed.cannotDial = true
	c.runFor(2 * time.Minute)
	c.publishRound(publishedID)
	_, err := c.findNode("keeper-0/0").ReadResult(publishedID)
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, removed.checkNoDenial(publishedID))
}

func (n *clusterNode) checkNoDenial(id protocol.RoundID) error {
	if _, err := n.ReadResult(id); errors.Is(err, ledger.ErrNotPublished) {
		return err
	}
	coversRound := func(round ledger.RoundInfo) bool {
		return round.Times.ID == id || round.Times.ID < id && round.PrecedesUnknownPeriod || round.Times.ID > id && round.FollowsUnknownPeriod
	}
	if rounds, err := n.ListRounds(); err == nil && !slices.ContainsFunc(rounds, coversRound) {
		return errors.New("the list omits the round, and marks no unknown period")
	}
	return nil
}

func TestFormerCollectorSaysThatItIsInNoRound(t *testing.T) {
	c := newCluster(t, 1)
	successor := c.appendSuccessor(func(g *network.Generation) { g.Keepers = g.Keepers[:2] })
	former := c.startNode(c.peers.Generations[0].Keepers[2], 0, c.peers.BuildSettings(), nodetest.NewStore())
	c.runFor(3 * time.Minute)
	assert.ExpectText(t, former.GetHealth(nil).Headline, "in no round from "+successor.FormatStart())
}
