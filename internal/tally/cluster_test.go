package tally_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/tally"
)

// cluster is an honest tally on several nodes. Its fixture plays the keepers, and has the time.
type cluster struct {
	*fixture
	nodes []*clusterNode
	// messageCount counts the requests and answers between the nodes.
	messageCount int
	// noiseSeedCount counts the seeds that the nodes have drawn. Each seed is its own number.
	noiseSeedCount byte
	// admission is what every node announces.
	admission *protocol.Admission
	// auditRetainedRounds applies to the nodes that start from now on.
	auditRetainedRounds int
}

// clusterNode is the runtime of one run. tally is nil once the run has ended.
type clusterNode struct {
	*nodetest.Runtime
	cluster *cluster
	store   *nodetest.Store
	disk    *stallingStore
	tally   *tally.Tally
	// isCallLost, unless nil, sees each request of this node, and selects those that fail.
	isCallLost func(protocol.Message) bool
	// isCallTimedOut, unless nil, selects the requests of this node that fail as after their timeout.
	isCallTimedOut func(protocol.Message) bool
	// isCallPending, unless nil, selects the requests of this node that neither arrive nor fail.
	isCallPending func(protocol.Message) bool
	// isPeerUnreachable, unless nil, selects the peers to which every request of this node fails.
	isPeerUnreachable func(network.Collector) bool
	// clockOffset is added to the node's wall clock.
	clockOffset time.Duration
	// announcedRelayCount is the argument of the latest AnnounceAdmission.
	announcedRelayCount int
}

// newCluster returns nodes that are about to describe roundID.
func newCluster(t *testing.T, nodeCount int) *cluster {
	c := &cluster{fixture: newFixture(t), nodes: make([]*clusterNode, nodeCount)}
	for slot := 1; slot < nodeCount; slot++ {
		c.Generations[0].Tally.OtherAddresses = append(c.Generations[0].Tally.OtherAddresses, fmt.Sprintf("tally-%d:7000", slot))
	}
	for slot := range c.nodes {
		c.startNode(slot, nodetest.NewStore())
	}
	return c
}

func (c *cluster) startNode(slot int, store *nodetest.Store) {
	disk := &stallingStore{Store: store}
	env, runtime := nodetest.NewEnvironment(c.GetTallyKey(), disk, c.settings, c.runtime.Now())
	n := &clusterNode{Runtime: runtime, cluster: c, store: store, disk: disk}
	env.Runtime = n
	env.NodeIndex = slot
	env.AuditRetainedRounds = c.auditRetainedRounds
	env.DrawNoiseSeed = func(protocol.RoundID) [32]byte {
		c.noiseSeedCount++
		return [32]byte{c.noiseSeedCount}
	}
	env.AnnounceAdmission = func(relayCount int) *protocol.Admission {
		n.announcedRelayCount = relayCount
		return c.admission
	}
	n.tally, c.nodes[slot] = tally.New(env), n
}

func (c *cluster) stopNode(slot int) { c.nodes[slot].tally = nil }

// Now implements node.Runtime.
func (n *clusterNode) Now() time.Time { return n.Runtime.Now().Add(n.clockOffset) }

// Call implements node.Runtime.
func (n *clusterNode) Call(peer network.Collector, request protocol.Message, timeout time.Duration, done func(protocol.Message, error)) {
	if n.isCallLost != nil && n.isCallLost(request) || n.isPeerUnreachable != nil && n.isPeerUnreachable(peer) {
		n.Go(func() { done(nil, nodetest.ErrUnreachable) })
		return
	}
	if n.isCallTimedOut != nil && n.isCallTimedOut(request) {
		n.Go(func() { done(nil, os.ErrDeadlineExceeded) })
		return
	}
	if n.isCallPending != nil && n.isCallPending(request) {
		return
	}
	c := n.cluster
	slot := slices.Index(c.Generations[0].Tally.ListAddresses(), peer.Address)
	if slot < 0 {
		n.Runtime.Call(peer, request, timeout, done)
		return
	}
	n.Go(func() {
		c.messageCount++
		if c.nodes[slot].tally == nil {
			done(nil, nodetest.ErrUnreachable)
			return
		}
		c.nodes[slot].tally.Handle(peer.PublicKey, nodetest.CopyMessage(request), func(answer protocol.Message) {
			c.messageCount++
			answer = nodetest.CopyMessage(answer)
			n.Go(func() { done(answer, nil) })
		})
	})
}

func (c *cluster) runUntilIdle() {
	for previous := -1; previous != c.messageCount; {
		previous = c.messageCount
		for _, n := range c.nodes {
			if n.tally != nil {
				n.SetTime(c.runtime.Now())
				c.pollAsKeeper(n.tally)
				n.RunUntilIdle(n.tally, c.answerCall)
			}
		}
	}
	listNodes := func(relayIndex int) (nodes []*tally.Tally) {
		for _, slot := range c.listRunningSlots(relayIndex) {
			nodes = append(nodes, c.nodes[slot].tally)
		}
		return nodes
	}
	if c.consentAsRelays(listNodes) {
		c.runUntilIdle()
	}
}

// runUntil advances the time in steps that are shorter than a poll's timeout, until isDone or for at most limit.
func (c *cluster) runUntil(limit time.Duration, isDone func() bool) {
	c.runUntilIdle()
	for end, step := c.runtime.Now().Add(limit), 50*time.Millisecond; !isDone() && c.runtime.Now().Before(end); step = min(2*step, time.Second) {
		c.runtime.SetTime(c.runtime.Now().Add(min(step, end.Sub(c.runtime.Now()))))
		c.runUntilIdle()
	}
}

func (c *cluster) advanceTo(end time.Time) {
	c.runUntil(end.Sub(c.runtime.Now()), func() bool { return false })
}

func (c *cluster) advanceBy(duration time.Duration) { c.advanceTo(c.runtime.Now().Add(duration)) }

func (c *cluster) findRunningNode() *tally.Tally {
	return c.nodes[slices.IndexFunc(c.nodes, func(n *clusterNode) bool { return n.tally != nil })].tally
}

// describeRound runs until the enroll window opens.
func (c *cluster) describeRound() {
	c.t.Helper()
	c.advanceTo(roundID.Time().Add(-c.Measurement.Schedule.EnrollWindow))
	entry := c.findRunningNode().GetLedger().Get(roundID)
	if entry == nil {
		c.t.Fatal("the round has no descriptor")
	}
	c.round = entry.Round
	c.contributions = nodetest.BuildContributions(c.t, entry.Round)
}

// sendToNode returns the answer that the node gives within a second, or nil.
func (c *cluster) sendToNode(slot, relayIndex int, request protocol.Message) (answer protocol.Message) {
	c.nodes[slot].tally.Handle(nodetest.GetRelayKey(relayIndex).Public(), nodetest.CopyMessage(request), func(message protocol.Message) { answer = nodetest.CopyMessage(message) })
	c.runUntil(time.Second, func() bool { return answer != nil })
	return answer
}

// listRunningSlots returns the running nodes of a relay's shard in order of preference.
func (c *cluster) listRunningSlots(relayIndex int) []int {
	slots := c.round.ListShardNodes(c.round.FindShard(nodetest.GetRelayKey(relayIndex).Public()))
	return slices.DeleteFunc(slots, func(slot int) bool { return c.nodes[slot].tally == nil })
}

func (c *cluster) enrollRelays() {
	c.t.Helper()
	for index, contribution := range c.contributions {
		request := &protocol.EnrollRequest{Round: roundID, Enrollment: contribution.Enrollment, WaitsForAll: true}
		nodetest.RequireAnswer[protocol.Confirmation](c.t, c.sendToNode(c.listRunningSlots(index)[0], index, request))
	}
}

// sendReports has each of the relays whose bits are set report to the first running node of its shard, and enroll there if it must.
func (c *cluster) sendReports(relayBits uint8) {
	c.t.Helper()
	for index, contribution := range c.contributions {
		if relayBits>>index&1 == 0 {
			continue
		}
		slot := c.listRunningSlots(index)[0]
		answer := c.sendToNode(slot, index, contribution.Report)
		if refusal, isRefusal := answer.(*protocol.Refusal); isRefusal && refusal.Code == protocol.EnrollFirst {
			c.sendToNode(slot, index, &protocol.EnrollRequest{Round: roundID, Enrollment: contribution.Enrollment, WaitsForAll: true})
			answer = c.sendToNode(slot, index, contribution.Report)
		}
		nodetest.RequireAnswer[protocol.Confirmation](c.t, answer)
	}
}

func (c *cluster) getRoundStatus(slot, relayIndex int) protocol.RoundStatus {
	c.t.Helper()
	request := &protocol.StatusRequest{Rounds: []protocol.HeldRound{{Round: roundID, Descriptor: c.round.Digest}}}
	return nodetest.RequireAnswer[protocol.Status](c.t, c.sendToNode(slot, relayIndex, request)).Rounds[0]
}

// requireTotal requires that one proposal has left the tally, and that its first running node serves the total.
func (c *cluster) requireTotal(expected int64) *protocol.Result {
	c.t.Helper()
	c.tally = c.findRunningNode()
	c.runUntil(c.round.Times.GetExpiryTime().Sub(c.runtime.Now()), func() bool { return c.readResult() != nil })
	result := c.readResult()
	if result == nil || result.Totals.Counters[0] != expected || len(c.proposals) != 1 {
		c.t.Fatalf("after %d proposals the result is %+v, expected one proposal and the total %#b", len(c.proposals), result, expected)
	}
	return result
}
