package tally_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// stalledReadStore runs duringRead once, in the next read of a result.
type stalledReadStore struct {
	node.Store
	duringRead func()
}

func (s *stalledReadStore) Read(name string) ([]byte, error) {
	if run := s.duringRead; run != nil && strings.HasPrefix(name, ledger.ResultDirectory) {
		s.duringRead = nil
		run()
	}
	return s.Store.Read(name)
}

// restartWithStalledReads returns a cluster with a result that its node has not read.
func restartWithStalledReads(t *testing.T) (*cluster, *stalledReadStore) {
	c := newReportingCluster(t, 1)
	c.sendReports(0xff)
	c.requireTotal(0xff)
	c.startNode(0, c.nodes[0].store)
	// No relay asks the new run, which therefore has not read the result.
	c.pollAsKeeper(c.nodes[0].tally)
	c.nodes[0].RunUntilIdle(c.nodes[0].tally, c.answerCall)
	store := &stalledReadStore{Store: c.nodes[0].disk.Store}
	c.nodes[0].disk.Store = store
	return c, store
}

func TestReadOfAResultHoldsNoMutexOfTheTally(t *testing.T) {
	for _, request := range []protocol.Message{
		&protocol.StatusRequest{Rounds: []protocol.HeldRound{{Round: nodetest.RoundID}}}, &protocol.ConflictNotice{Round: nodetest.RoundID},
	} {
		c, store := restartWithStalledReads(t)
		hasStepped := false
		store.duringRead = func() {
			// This does not return if the reader holds the mutex.
			c.nodes[0].tally.Step()
			hasStepped = true
		}
		if c.nodes[0].tally.Handle(nodetest.GetRelayKey(0).Public(), request, func(protocol.Message) {}); !hasStepped {
			t.Errorf("%T has read no result", request)
		}
	}
}

// The node cannot answer the relays, so its siblings must take over.
func TestNodeFailsItsPollsWhileTheReadOfAResultStalls(t *testing.T) {
	c, store := restartWithStalledReads(t)
	var answer protocol.Message
	store.duringRead = func() {
		c.nodes[0].SetTime(c.nodes[0].Runtime.Now().Add(time.Minute))
		c.nodes[0].tally.Handle(c.GetKeeperKey(0).Public(), new(protocol.SyncRequest), func(response protocol.Message) { answer = response })
	}
	c.getRoundStatus(0, 0)
	nodetest.RequireRefusal(t, answer, "has not returned")
}
