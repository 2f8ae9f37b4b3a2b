package ledger_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

const clockError = 34 * 24 * time.Hour

func (c *cluster) requireAgreedOffset(expected time.Duration) {
	c.t.Helper()
	for _, n := range c.nodes {
		now, _, isConfirmed := n.ReadClock()
		if offset := now.Sub(c.now); !n.isDown && (!isConfirmed || (offset-expected).Abs() > 2*time.Millisecond) {
			c.t.Fatalf("agreed time of %s has offset %s and isConfirmed %t, expected %s and true", n.address, offset, isConfirmed, expected)
		}
		if wallTime := n.ConvertToWallClock(now); !wallTime.Equal(n.runtime.Now()) {
			c.t.Fatalf("%s converts the agreed time to %s, expected its wall clock %s", n.address, wallTime, n.runtime.Now())
		}
	}
}

func TestOneCollectorCannotMoveTheAgreedTime(t *testing.T) {
	for _, step := range []time.Duration{clockError, -clockError, 7 * time.Second} {
		for _, addresses := range [][]string{{"tally/0"}, {"keeper-1/0", "keeper-1/1", "keeper-1/2"}, {"tally/1", "keeper-0/0", "keeper-1/2", "keeper-2/1"}} {
			c := newCluster(t, 3)
			c.runFor(time.Second)
			for _, address := range addresses {
				stepped := c.findNode(address)
				stepped.runtime.StepWallClock(step)
				if now, _, _ := stepped.ReadClock(); !now.Equal(c.now) {
					t.Fatalf("time of %s is %s right after a step of %s, expected %s", address, now, step, c.now)
				}
			}
			c.runFor(2 * time.Second)
			c.requireAgreedOffset(0)
			if len(c.findNode("keeper-2/0").listProblems(node.ClockSkew)) != len(addresses) {
				t.Errorf("health does not name each of %q for a step of %s", addresses, step)
			}
		}
	}
}

func TestAgreedTimeFollowsTheMajority(t *testing.T) {
	c := newCluster(t, 1)
	c.runFor(time.Second)
	_, version, _ := c.nodes[0].ReadClock()
	for _, n := range c.nodes[1:] {
		n.runtime.StepWallClock(time.Hour)
	}
	c.runFor(2 * time.Second)
	c.requireAgreedOffset(time.Hour)
	if _, later, _ := c.nodes[0].ReadClock(); later == version {
		t.Error("the clock's version has not changed with its origin")
	}
}

func TestTimeIsUnconfirmedWhileTwoCollectorsDisagree(t *testing.T) {
	c := newCluster(t, 1)
	c.findNode("keeper-1/0").isDown, c.findNode("keeper-2/0").isDown = true, true
	c.findNode("tally/0").runtime.StepWallClock(time.Hour)
	c.runFor(2 * time.Second)
	for _, n := range c.nodes[:2] {
		if now, _, isConfirmed := n.ReadClock(); isConfirmed || !now.Equal(c.now) {
			t.Errorf("%s has time %s and isConfirmed %t, expected %s and false", n.address, now, isConfirmed, c.now)
		}
	}
	c.findNode("keeper-1/0").isDown = false
	c.runFor(2 * time.Second)
	c.requireAgreedOffset(0)
}

// A suspension of the machine looks like a forward step, and must not delay the expiry of round keys.
func TestIsolatedNodeFollowsItsWallClock(t *testing.T) {
	c := newCluster(t, 1)
	c.runFor(time.Second)
	for _, n := range c.nodes[1:] {
		n.isDown = true
	}
	c.nodes[0].runtime.StepWallClock(time.Hour)
	c.runFor(2 * time.Second)
	if now, _, isConfirmed := c.nodes[0].ReadClock(); isConfirmed || now.Sub(c.now) != time.Hour {
		t.Errorf("time has offset %s and isConfirmed %t, expected 1h and false", now.Sub(c.now), isConfirmed)
	}
}

// Node 0 of every collector has the same wrong clock, and those nodes answer each other first.
func TestFirstNodesToAnswerCannotMoveTheAgreedTime(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		c := newCluster(t, 3)
		c.runFor(time.Second)
		for _, n := range c.nodes {
			n.hasHung = !strings.HasSuffix(n.address, "/0")
			if !n.hasHung {
				n.runtime.StepWallClock(clockError)
			}
		}
		observer := c.findNode("tally/0")
		if restarts {
			c.now = c.now.Add(clockError)
			observer = c.startNode(c.peers.Generations[0].Tally.WithAddress(observer.address), 0, observer.settings, observer.store)
			c.now = c.now.Add(-clockError)
		}
		c.runFor(time.Second)
		if now, _, isConfirmed := observer.ReadClock(); isConfirmed || !restarts && !now.Equal(c.now) {
			t.Errorf("restarts is %t: time has offset %s and isConfirmed %t, expected no confirmation", restarts, now.Sub(c.now), isConfirmed)
		}
		for _, n := range c.nodes {
			for _, done := range n.heldCalls {
				done(nil, nodetest.ErrUnreachable)
			}
			n.hasHung = false
		}
		c.runFor(2 * time.Second)
		c.requireAgreedOffset(0)
	}
}

// A site has a minority of each collector's nodes, and a wrong time source. The observer's polls of all others fail.
func TestMinorityOfEachCollectorCannotConfirmATime(t *testing.T) {
	for _, nodeCount := range []int{3, 5} {
		for _, reachesRightNodes := range []bool{false, true} {
			c := newCluster(t, nodeCount)
			for _, n := range c.nodes {
				slot := int(n.address[len(n.address)-1] - '0')
				if slot < nodeCount/2 {
					n.runtime.StepWallClock(clockError)
				}
				n.isDown = slot > nodeCount/2 || slot == nodeCount/2 && !reachesRightNodes
			}
			c.now = c.now.Add(clockError)
			observer := c.startNode(c.peers.Generations[0].Tally.WithAddress("tally/0"), 0, c.peers.BuildSettings(), nodetest.NewStore())
			c.now = c.now.Add(-clockError)
			c.runFor(2 * time.Second)
			if _, isKnown := observer.ReadConfirmedTime().GetTime(); isKnown {
				t.Errorf("with %d nodes and reachesRightNodes %t, the time is confirmed", nodeCount, reachesRightNodes)
			}
			for _, n := range c.nodes {
				n.isDown = false
			}
			c.runFor(2 * time.Second)
			c.requireAgreedOffset(0)
		}
	}
}

// Keeper 0 is being re-keyed, and both of its processes run on a host whose clock is wrong. The other collectors are slow.
func TestOldAndNewKeyOfACollectorConfirmNoTime(t *testing.T) {
	c := newCluster(t, 1)
	old := c.peers.Generations[0].Keepers[0]
	key := protocoltest.NewKey("re-keyed")
	c.peers.Keys[key.Public()] = key
	rekeyed := network.Collector{Name: old.Name, PublicKey: key.Public(), Address: "re-keyed/0"}
	c.appendSuccessor(func(g *network.Generation) { g.Keepers = append([]network.Collector{rekeyed}, g.Keepers[1:]...) })
	for _, n := range c.nodes {
		n.hasHung = true
	}
	c.now = c.now.Add(clockError)
	twins := []*clusterNode{c.startNode(old, 0, c.peers.BuildSettings(), nodetest.NewStore()), c.startNode(rekeyed, 0, c.peers.BuildSettings(), nodetest.NewStore())}
	c.now = c.now.Add(-clockError)
	// A published round keeps the first generation among the voters, whatever the clock shows.
	published := c.peers.BuildPublication(t, roundID-60, protocoltest.Outcome{})
	for _, n := range twins {
		assert.RequireNoError(t, n.Merge(&protocol.Evidence{Round: published.Round.ID, Result: published.Encoded, Receipts: published.Summary.Receipts}))
	}
	c.runFor(time.Second)
	for _, n := range twins {
		if _, isKnown := n.ReadConfirmedTime().GetTime(); isKnown {
			t.Errorf("%s has confirmed its time", n.address)
		}
	}
}
