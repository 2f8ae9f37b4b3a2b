package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// slowStore advances the cluster's time by latency in each write.
type slowStore struct {
	node.Store
	owner   *clusterNode
	latency time.Duration
}

func (s slowStore) Write(name string, data []byte) error {
	runtime := s.owner.cluster.runtime
	runtime.SetTime(runtime.Now().Add(s.latency))
	s.owner.SetTime(runtime.Now())
	return s.Store.Write(name, data)
}

// Node 0 answers polls, and none of its requests for round keys arrives.
func TestTakeoverAllowsForSlowWrites(t *testing.T) {
	const latency = time.Second
	c := newCluster(t, 3)
	var takenOverAt time.Time
	for slot, n := range c.nodes {
		n.isCallLost = func(request protocol.Message) bool {
			_, isKeyRequest := request.(*protocol.RoundKeyRequest)
			if isKeyRequest && slot == 1 && takenOverAt.IsZero() {
				takenOverAt = c.runtime.Now()
			}
			return isKeyRequest
		}
	}
	c.nodes[1].disk.Store = slowStore{c.nodes[1].store, c.nodes[1], latency}
	start := c.runtime.Now()
	c.runUntil(time.Minute, func() bool { return !takenOverAt.IsZero() })
	if delay := takenOverAt.Sub(start); delay < 10*latency || delay > 20*latency {
		t.Errorf("node 1 takes over after %s, expected 10 to 20 writes of %s", delay, latency)
	}
}

// All nodes restart, and no request of a join arrives.
func TestJoiningNodesArePolledAtABoundedRate(t *testing.T) {
	c, pollCount := newReportingCluster(t, 3), 0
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
