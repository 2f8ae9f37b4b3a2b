package ledger_test

import (
	"errors"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

// Every other node announces the result, and the one that is asked for it stops answering.
func TestNodeDeniesNoResultThatItIsFetching(t *testing.T) {
	c := newCluster(t, 3)
	// The round ends after the creation of the state directories, so that its period is complete.
	c.runFor(time.Minute)
	published := c.peers.BuildPublication(t, roundID, protocoltest.Outcome{})
	fetching := c.findNode("keeper-0/2")
	id := published.Round.ID
	result := published.Result
	assert.RequireNoError(t, fetching.Merge(&protocol.Evidence{Round: id, Descriptor: &result.Descriptor, Proposal: result.Proposal, Votes: result.Votes}))
	c.runFor(time.Second)
	if _, err := fetching.ReadResult(id); !errors.Is(err, ledger.ErrNotPublished) {
		t.Fatalf("error is %v before the publication, expected ErrNotPublished", err)
	}
	for _, n := range c.nodes {
		if n != fetching {
			assert.RequireNoError(t, n.Merge(&protocol.Evidence{Round: id, Result: published.Encoded, Receipts: published.Summary.Receipts}))
			n.hangsAtFetch = true
		}
	}
	c.runFor(fetching.GetTiming().SyncTimeout / 2)
	if _, err := fetching.ReadResult(id); err != nil && !errors.Is(err, ledger.ErrCatchingUp) {
		t.Errorf("every other node serves round %s, expected the result or ErrCatchingUp: %v", id, err)
	}
}

// The tally's polls show the result at every keeper. Their answers to earlier requests arrive afterwards, and lack it.
func TestLateAnswerHidesNoAnnouncedResult(t *testing.T) {
	c := newCluster(t, 1)
	c.runFor(time.Minute)
	published := c.peers.BuildPublication(t, roundID, protocoltest.Outcome{})
	tally := c.findNode("tally/0")
	id := published.Round.ID
	result := published.Result
	assert.RequireNoError(t, tally.Merge(&protocol.Evidence{Round: id, Descriptor: &result.Descriptor, Proposal: result.Proposal, Votes: result.Votes}))
	c.runFor(time.Second)
	outdated := tally.Get(id).Inventory
	tally.cannotFetch = true
	for _, n := range c.nodes {
		if n != tally {
			assert.RequireNoError(t, n.Merge(&protocol.Evidence{Round: id, Result: published.Encoded, Receipts: published.Summary.Receipts}))
		}
	}
	c.runFor(2 * tally.GetTiming().SyncInterval)
	for _, keeper := range published.Round.Network.Keepers {
		tally.SetPeerInventory(keeper.PublicKey, outdated)
	}
	c.runFor(2 * tally.GetTiming().SyncInterval)
	if _, err := tally.ReadResult(id); !errors.Is(err, ledger.ErrCatchingUp) {
		t.Errorf("error is %v while every keeper serves round %s, expected ErrCatchingUp", err, id)
	}
	tally.cannotFetch = false
	c.runFor(2 * tally.GetTiming().SyncInterval)
	_, err := tally.ReadResult(id)
	assert.RequireNoError(t, err)
}
