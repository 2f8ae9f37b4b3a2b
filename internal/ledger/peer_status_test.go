package ledger_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

func TestRestartOfSiblingBetweenTwoPollsEndsItsRunOfAnswers(t *testing.T) {
	c := newCluster(t, 3)
	c.runFor(3 * time.Second)
	tally := c.peers.Generations[0].Tally
	stopped := c.findNode("tally/1")
	restartedAt := c.now
	c.startNode(tally.WithAddress(stopped.address), 1, stopped.settings, stopped.store)
	c.runFor(3 * time.Second)
	for _, sibling := range c.findNode("tally/0").ListNodes(tally.PublicKey) {
		if !sibling.IsReachable || sibling.ReachableSince.Before(restartedAt) == (sibling.Slot == 1) {
			t.Errorf("node %d is reachable: %t, since %s; node 1 restarted at %s", sibling.Slot, sibling.IsReachable, sibling.ReachableSince, restartedAt)
		}
	}
}

// The successor has a tally of one node, and the last round of the former tally is still open.
func TestKeepersNameTheReachableNodesOfEachRoundsTally(t *testing.T) {
	c := newCluster(t, 3)
	key := protocoltest.NewKey("successor")
	c.peers.Keys[key.Public()] = key
	descriptor := c.peers.SignDescriptor(c.peers.DraftDescriptor(t, roundID))
	successor := c.appendSuccessor(func(g *network.Generation) {
		g.Tally = network.Collector{Name: "successor", Address: "successor/0", PublicKey: key.Public()}
	})
	for _, collector := range append(c.peers.Generations[0].ListCollectors(), successor.Tally) {
		for slot, address := range collector.ListAddresses() {
			started := c.startNode(collector.WithAddress(address), slot, c.peers.BuildSettings(), nodetest.NewStore())
			assert.RequireNoError(t, started.Merge(&protocol.Evidence{Round: roundID, Descriptor: &descriptor}))
		}
	}
	c.findNode("tally/0").isDown = true
	c.runFor(62 * time.Second)
	for _, n := range c.nodes {
		n.keeperStatus.ReachableTallyNodes = n.ListReachableTallyNodes()
	}
	c.runFor(2 * time.Second)
	for index, expected := range []uint32{0b110, 0b001} {
		if slots, _ := c.findNode("tally/2").GetReachedTallySlots(c.peers.Generations[index]); slots != expected {
			t.Errorf("the keepers reach the slots %03b of the tally of generation %d, expected %03b", slots, index, expected)
		}
	}
}
