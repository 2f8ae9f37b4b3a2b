package tally_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// slowStore advances the cluster's time by latency in each write before endTime. Without that limit, the cluster may never be idle.
type slowStore struct {
	node.Store
	owner   *clusterNode
	latency time.Duration
	endTime time.Time
}

func (s slowStore) Write(name string, data []byte) error {
	if runtime := s.owner.cluster.runtime; runtime.Now().Before(s.endTime) {
		runtime.SetTime(runtime.Now().Add(s.latency))
		s.owner.SetTime(runtime.Now())
	}
	return s.Store.Write(name, data)
}

// measureTakeover returns how long after start node 1, whose writes take latency, first sends a request that isTask accepts.
// Node 0 answers polls, and no such request of any node arrives.
func (c *cluster) measureTakeover(start time.Time, latency time.Duration, isTask func(protocol.Message) bool) time.Duration {
	var takenOverAt time.Time
	for slot, n := range c.nodes {
		n.isCallLost = func(request protocol.Message) bool {
			if isTask(request) && slot == 1 && takenOverAt.IsZero() {
				takenOverAt = c.runtime.Now()
			}
			return isTask(request)
		}
	}
	c.nodes[1].disk.Store = slowStore{c.nodes[1].store, c.nodes[1], latency, start.Add(30 * latency)}
	c.runUntil(time.Minute, func() bool { return !takenOverAt.IsZero() })
	return takenOverAt.Sub(start)
}

// measureProposalTakeover is measureTakeover from the report deadline to the first request for a register of the round.
func measureProposalTakeover(t *testing.T, latency time.Duration, slotsWithoutKeepers ...int) time.Duration {
	c := newReportingCluster(t, 3)
	c.sendReports(allRelays)
	c.unresponsiveRelays = allRelays
	for _, slot := range slotsWithoutKeepers {
		// Node 1 keeps a majority of the keepers, without which it would wait for the end of its outage.
		c.nodes[slot].isPeerUnreachable = func(peer network.Collector) bool {
			return peer.Name == "keeper-2" || slot == 0 && peer.PublicKey != c.Generations[0].Tally.PublicKey
		}
	}
	c.advanceTo(c.round.GetReportDeadline().Add(-30 * time.Second))
	return c.measureTakeover(c.round.GetReportDeadline(), latency, func(request protocol.Message) bool {
		_, isScan := request.(*protocol.ShardRequest)
		update, isUpdate := request.(*protocol.RegisterRequest)
		return isScan || isUpdate && strings.Contains(update.Name, roundID.String())
	})
}

func TestTakeoverOfAProposalAllowsForSlowWrites(t *testing.T) {
	const latency = time.Second
	// A node that lacks a keeper itself could do no better than node 0.
	for _, slotsWithoutKeepers := range [][]int{nil, {0, 1}} {
		if delay := measureProposalTakeover(t, latency, slotsWithoutKeepers...); delay < 10*latency || delay > 20*latency {
			t.Errorf("slotsWithoutKeepers %v: node 1 takes over after %s, expected 10 to 20 writes of %s", slotsWithoutKeepers, delay, latency)
		}
	}
}

func TestTakeoverAwaitsNoWritesOfANodeWithoutKeepers(t *testing.T) {
	const latency = time.Second
	if delay := measureProposalTakeover(t, latency, 0); delay < 2*time.Second || delay >= 10*latency {
		t.Errorf("node 1 takes over after %s, expected at least 2 s and less than 10 writes of %s", delay, latency)
	}
}

// Node 0 may be cut off from a keeper, and requests to keepers preempt nothing.
func TestTakeoverOfRequestsToKeepersAwaitsNoWrites(t *testing.T) {
	const latency = time.Second
	c := newCluster(t, 3)
	delay := c.measureTakeover(c.runtime.Now(), latency, func(request protocol.Message) bool {
		_, isKeyRequest := request.(*protocol.RoundKeyRequest)
		return isKeyRequest
	})
	if delay < 2*time.Second || delay >= 10*latency {
		t.Errorf("node 1 takes over after %s, expected at least 2 s and less than 10 writes of %s", delay, latency)
	}
}

// Node 0 has signed the proposal and has keeper 0's vote. No later request for a vote arrives.
func TestTakeoverOfTheVotesAwaitsNoWrites(t *testing.T) {
	const latency = time.Second
	c := newReportingCluster(t, 3)
	c.hideProposals()
	c.sendReports(allRelays)
	c.runUntil(time.Minute, func() bool { return len(c.proposals) > 0 })
	start := c.runtime.Now()
	c.nodes[1].disk.Store = slowStore{c.nodes[1].store, c.nodes[1], latency, start.Add(30 * latency)}
	for digest, proposal := range c.proposals {
		evidence := &protocol.Evidence{Round: roundID, Proposal: proposal, Votes: c.SignVotes(c.round.Scope, digest, 1)}
		assert.RequireNoError(t, c.nodes[1].tally.GetLedger().Merge(evidence))
	}
	delay := c.measureTakeover(start, latency, func(request protocol.Message) bool {
		advance, isAdvance := request.(*protocol.AdvanceRequest)
		return isAdvance && advance.Inventory.Times.ID == roundID && advance.Inventory.Votes != 0
	})
	if delay < 2*time.Second || delay >= 10*latency {
		t.Errorf("node 1 takes over after %s, expected at least 2 s and less than 10 writes of %s", delay, latency)
	}
}

// All nodes restart, and no request of a join arrives.
func TestJoiningNodesArePolledAtABoundedRate(t *testing.T) {
	c := newReportingCluster(t, 3)
	pollCount := 0
	for slot, n := range c.nodes {
		c.startNode(slot, n.store)
		c.nodes[slot].isCallLost = func(request protocol.Message) bool {
			if poll, isPoll := request.(*protocol.ProgressRequest); isPoll && poll.Round == roundID && slot == 0 {
				pollCount++
			}
			_, isRegister := request.(*protocol.RegisterRequest)
			return isRegister
		}
	}
	for range 90 {
		c.advanceBy(10 * time.Millisecond)
	}
	if pollCount == 0 || pollCount > 4 {
		t.Errorf("node 0 has sent %d polls in 0.9 s, expected 1 or 2 per sibling", pollCount)
	}
}

// Node 0 reaches the shards from 1 s after the deadline. No request for the proposal's register arrives.
func TestTakeoverOfAProposalCountsWritesFromTheLatestProgress(t *testing.T) {
	const latency = time.Second
	c := newCluster(t, 3)
	c.describeRound()
	c.stopNode(2)
	c.enrollRelays()
	c.advanceTo(c.round.Times.GetEndTime())
	c.sendReports(allRelays)
	deadline := c.round.GetReportDeadline()
	c.advanceTo(deadline.Add(-30 * time.Second))
	var closingTime, takenOverAt time.Time
	for slot, n := range c.nodes {
		n.isCallLost = func(request protocol.Message) bool {
			_, isScan := request.(*protocol.ShardRequest)
			update, isUpdate := request.(*protocol.RegisterRequest)
			if !isUpdate || !strings.HasPrefix(update.Name, roundID.String()) {
				return isScan
			}
			if slot == 1 && takenOverAt.IsZero() {
				takenOverAt = c.runtime.Now()
			} else if slot == 0 && update.Value != nil && takenOverAt.IsZero() {
				closingTime = c.runtime.Now()
			}
			return strings.HasSuffix(update.Name, "proposal") || c.runtime.Now().Before(deadline.Add(time.Second))
		}
	}
	c.nodes[1].disk.Store = slowStore{c.nodes[1].store, c.nodes[1], latency, deadline.Add(30 * latency)}
	c.runUntil(2*time.Minute, func() bool { return !takenOverAt.IsZero() })
	if delay := takenOverAt.Sub(closingTime); delay < 10*latency || delay > 20*latency {
		t.Errorf("node 1 takes over %s after the closing, expected 10 to 20 writes of %s", delay, latency)
	}
}
