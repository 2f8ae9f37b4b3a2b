package ledger_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// newExpiringCluster returns a cluster whose round expires in 3 s.
func newExpiringCluster(t *testing.T, nodeCount int) (*cluster, *protocol.Round) {
	c := newCluster(t, nodeCount)
	descriptor := c.peers.DraftDescriptor(t, roundID)
	descriptor.TallyNodeCount, descriptor.ShardCount = nodeCount, nodeCount
	round := c.peers.SignRound(t, descriptor)
	c.now = round.Times.GetExpiryTime().Add(-3 * time.Second)
	for _, n := range c.nodes {
		n.runtime.SetTime(c.now)
		assert.RequireNoError(t, n.Merge(&protocol.Evidence{Round: roundID, Descriptor: &round.Signed}))
	}
	return c, round
}

func (c *cluster) requireReason(expected string) {
	c.t.Helper()
	for _, n := range c.nodes {
		if reason := n.BuildRoundInfo(n.Get(roundID)).Reason; reason != expected {
			c.t.Fatalf("reason at %s is %q, expected %q", n.address, reason, expected)
		}
	}
}

func TestEveryNodeStatesWhoDidNotAnswer(t *testing.T) {
	const noVotes = "no vote from keeper-0, keeper-1, keeper-2"
	for addresses, expected := range map[string]string{
		"tally/0 tally/1 tally/2":       "expired; tally did not answer keeper-0, keeper-1, keeper-2; " + noVotes,
		"keeper-1/0 keeper-1/2":         "expired; keeper-1 did not answer tally, keeper-0, keeper-2; " + noVotes,
		"tally/0 keeper-0/1 keeper-2/2": "expired; " + noVotes,
	} {
		c, _ := newExpiringCluster(t, 3)
		for address := range strings.FieldsSeq(addresses) {
			c.findNode(address).isDown = true
		}
		c.runFor(4 * time.Second)
		for _, n := range c.nodes {
			n.isDown = false
		}
		c.runFor(3 * time.Second)
		c.requireReason(expected)
		if len(c.nodes[0].listProblems(node.RoundOverdue)) != 1 {
			t.Error("health does not report the unconfirmed round")
		}
	}
}

func TestAbortedRoundStatesParticipationAndSigners(t *testing.T) {
	c, round := newExpiringCluster(t, 1)
	c.nodes[0].SetParticipation(roundID, protocol.Participation{ReportedCount: 84, RequiredCount: 102})
	c.runFor(3 * time.Second)
	assert.RequireNoError(t, c.nodes[1].Merge(&protocol.Evidence{Round: roundID, Aborts: c.peers.SignAborts(round.Scope, 0b011)}))
	c.runFor(2 * time.Second)
	c.requireReason("expired; relays: 84 reported, 102 needed; aborted at the expiry by keeper-0, keeper-1")
}

func TestParticipationAfterTheExpiryKeepsTheObservation(t *testing.T) {
	c, _ := newExpiringCluster(t, 1)
	c.findNode("keeper-1/0").isDown = true
	for range 4 {
		c.nodes[0].SetParticipation(roundID, protocol.Participation{ReportedCount: 84, RequiredCount: 102})
		c.runFor(time.Second)
	}
	c.findNode("keeper-1/0").isDown = false
	c.runFor(3 * time.Second)
	c.requireReason("expired; keeper-1 did not answer tally, keeper-0, keeper-2; relays: 84 reported, 102 needed; no vote from keeper-0, keeper-1, keeper-2")
}

func TestObservationNeedsItsCollectorsSignature(t *testing.T) {
	c, round := newExpiringCluster(t, 1)
	observation := protocol.Observation{Unanswered: 0b10}
	round.SignObservation(c.peers.GetKeeperKey(1), &observation)
	for _, index := range []int{0, 1, nodetest.KeeperCount + 1} {
		if c.nodes[0].Merge(&protocol.Evidence{Round: roundID, Observations: append(make([]protocol.Observation, index), observation)}) == nil {
			t.Errorf("the ledger accepts keeper-1's observation as that of collector %d", index)
		}
	}
}

// Two nodes of keeper-1 fail a poll that precedes a pause of all nodes. One of the failures is delivered after the pause.
func TestReasonOmitsFailuresFromBeforeAPause(t *testing.T) {
	c := newCluster(t, 3)
	round := c.peers.BuildRound(t, roundID)
	for _, n := range c.nodes {
		assert.RequireNoError(t, n.Merge(&protocol.Evidence{Round: roundID, Descriptor: &round.Signed}))
	}
	failed, hung := c.findNode("keeper-1/0"), c.findNode("keeper-1/1")
	failed.isDown, hung.hasHung = true, true
	c.runFor(2 * time.Second)

	c.now = round.Times.GetExpiryTime().Add(-time.Second)
	failed.isDown = false
	hung.hasHung = false
	for _, n := range c.nodes {
		n.runtime.SetTime(c.now)
	}
	for _, done := range hung.heldCalls {
		done(nil, nodetest.ErrUnreachable)
	}
	c.runFor(4 * time.Second)
	c.requireReason("expired; no vote from keeper-0, keeper-1, keeper-2")
	if rounds, _ := c.nodes[0].ListRounds(); rounds[0].GapReason != "" {
		t.Errorf("gap reason is %q, expected none", rounds[0].GapReason)
	}
}
