package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node/nodetest"
)

// keeper-0 starts with its clock on the other side of the move of keeper-1. Only that keeper and the tally can outvote it.
func TestWrongClockIsOutvotedByAKeeperThatASuccessorMoves(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		c := newCluster(t, 1)
		successor := c.appendSuccessor(func(g *network.Generation) { g.Keepers[1].Address = "moved" })
		c.findNode("keeper-2/0").isDown = true
		expected := "keeper-1/0"
		if offset < 0 {
			c.runFor(time.Unix(successor.Start, 0).Sub(c.now))
			c.findNode(expected).isDown, expected = true, "moved"
			c.startNode(successor.Keepers[1], 0, c.peers.BuildSettings(), nodetest.NewStore())
		}
		c.now = c.now.Add(offset)
		wrong := c.startNode(successor.Keepers[0], 0, c.peers.BuildSettings(), nodetest.NewStore())
		c.now = c.now.Add(-offset)
		c.runFor(10 * time.Second)
		now, _, isConfirmed := wrong.ReadClock()
		if address := wrong.ListNodes(successor.Keepers[1].PublicKey)[0].Address; !isConfirmed || now.Sub(c.now).Abs() > time.Second || address != expected {
			t.Errorf("with the offset %s, the time is %s (confirmed: %t) and the address %q, expected %s and %q", offset, now, isConfirmed, address, c.now, expected)
		}
	}
}

// A pending successor moves two of the three nodes of each keeper. The tally's nodes start without a network.
func TestAddressTrialLeavesAGenerationOfWhichOnlyAMinorityAnswers(t *testing.T) {
	c := newCluster(t, 3)
	successor := c.appendSuccessor(func(g *network.Generation) {
		g.Start = c.now.Add(time.Hour).Unix()
		for index := range g.Keepers {
			g.Keepers[index].OtherAddresses = []string{fmt.Sprint("moved-", index, "/1"), fmt.Sprint("moved-", index, "/2")}
		}
	})
	var restarted []*clusterNode
	for slot, address := range successor.Tally.ListAddresses() {
		restarted = append(restarted, c.startNode(successor.Tally.WithAddress(address), slot, c.peers.BuildSettings(), nodetest.NewStore()))
		restarted[slot].cannotDial = true
	}
	c.runFor(200 * time.Millisecond)
	for _, n := range restarted {
		n.cannotDial = false
	}
	c.runFor(10 * time.Second)
	for _, n := range restarted {
		if _, _, isConfirmed := n.ReadClock(); !isConfirmed {
			t.Errorf("the time of %s is not confirmed", n.address)
		}
	}
}
