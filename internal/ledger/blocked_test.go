package ledger_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

func listRelayKeys(indexes ...int) (keys []identity.PublicKey) {
	for _, index := range indexes {
		keys = append(keys, nodetest.GetRelayKey(index).Public())
	}
	return keys
}

func (c *cluster) expectBlockedRelays(n *clusterNode, indexes ...int) {
	c.t.Helper()
	c.runFor(20 * time.Second)
	if actual := n.ListBlockedRelays(); !slices.Equal(actual, listRelayKeys(indexes...)) {
		c.t.Errorf("%s blocks %.8s, expected the relays %d", n.address, actual, indexes)
	}
}

func TestRestartedKeepersReturnTheLatestBlockListToATallyWithoutState(t *testing.T) {
	c := newCluster(t, 1)
	generation := c.peers.Generations[0]
	tally := c.findNode(generation.Tally.Address)
	for _, indexes := range [][]int{{1, 2}, {2}, nil} {
		c.runFor(20 * time.Second)
		tally.PublishBlockedRelays(listRelayKeys(indexes...))
		c.runFor(20 * time.Second)
		for _, keeper := range generation.Keepers {
			c.startNode(keeper, 0, c.peers.BuildSettings(), c.findNode(keeper.Address).store)
		}
		tally = c.startNode(generation.Tally, 0, c.peers.BuildSettings(), nodetest.NewStore())
		c.expectBlockedRelays(tally, indexes...)
	}
}

func TestSuccessorInheritsTheBlockListUntilItsOwnEdit(t *testing.T) {
	c := newCluster(t, 1)
	first := c.peers.Generations[0]
	key := protocoltest.NewKey("new tally")
	c.peers.Keys[key.Public()] = key
	successor := c.appendSuccessor(func(g *network.Generation) { g.Tally.PublicKey, g.Tally.Address = key.Public(), "new tally" })
	leaving, incoming := c.findNode(first.Tally.Address), c.startNode(successor.Tally, 0, c.peers.BuildSettings(), nodetest.NewStore())
	incoming.PublishBlockedRelays(listRelayKeys(1))
	c.expectBlockedRelays(leaving)
	leaving.PublishBlockedRelays(listRelayKeys(2))
	c.expectBlockedRelays(incoming, 2)
	c.runFor(time.Minute)
	incoming.PublishBlockedRelays(listRelayKeys(3))

	// A keeper supplies a list that a thief of the former key has dated ahead.
	store := nodetest.NewStore()
	forged := protocol.SignBlockList(c.peers.Keys[first.Tally.PublicKey], math.MaxInt64, listRelayKeys(4))
	assert.RequireNoError(t, store.Write(ledger.BlockListsName, codec.Encode([]protocol.BlockList{forged})))
	c.startNode(first.Keepers[0], 0, c.peers.BuildSettings(), store)
	c.expectBlockedRelays(incoming, 3)
}
