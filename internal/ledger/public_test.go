package ledger_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

func TestCutOffNodeDeniesNoPublishedRound(t *testing.T) {
	c := newCluster(t, 3)
	c.runFor(time.Second)
	cutOff := c.findNode("keeper-0/2")
	published := c.peers.BuildPublication(t, roundID-60, protocoltest.Outcome{})
	cutOff.cannotDial = true
	assert.RequireNoError(t, c.nodes[0].Merge(&protocol.Evidence{Round: published.Round.ID, Result: published.Encoded, Receipts: published.Summary.Receipts}))
	c.runFor(2 * time.Second)
	_, listErr := cutOff.ListRounds()
	if _, err := cutOff.ReadResult(published.Round.ID); !errors.Is(err, ledger.ErrCatchingUp) || !errors.Is(listErr, ledger.ErrCatchingUp) {
		t.Errorf("errors are %v for the result and %v for the list, expected ErrCatchingUp", err, listErr)
	}
	cutOff.cannotDial = false
	c.runFor(2 * time.Second)
	if rounds, err := cutOff.ListRounds(); err != nil || len(rounds) != 1 {
		t.Errorf("rounds are %v with error %v, expected the published one", rounds, err)
	}
}

func TestNodeThatPollsButStoresNothingDeniesNoPublishedRound(t *testing.T) {
	c := newCluster(t, 3)
	c.runFor(time.Second)
	stalled := c.findNode("keeper-0/2")
	published := c.peers.BuildPublication(t, roundID-60, protocoltest.Outcome{})
	stalled.cannotFetch = true
	assert.RequireNoError(t, c.nodes[0].Merge(&protocol.Evidence{Round: published.Round.ID, Result: published.Encoded, Receipts: published.Summary.Receipts}))
	c.runFor(2 * stalled.GetTiming().SyncTimeout)
	_, listErr := stalled.ListRounds()
	if _, err := stalled.ReadResult(published.Round.ID); !errors.Is(err, ledger.ErrCatchingUp) || !errors.Is(listErr, ledger.ErrCatchingUp) {
		t.Errorf("errors are %v for the result and %v for the list, expected ErrCatchingUp", err, listErr)
	}
	stalled.cannotFetch = false
	c.runFor(stalled.GetTiming().SyncTimeout)
	if rounds, err := stalled.ListRounds(); err != nil || len(rounds) != 1 {
		t.Errorf("rounds are %v with error %v, expected the published one", rounds, err)
	}
}

func TestOnlyNodeOfACollectorListsItsRoundsWhileTheOthersAreDown(t *testing.T) {
	c := newCluster(t, 1)
	c.runFor(time.Second)
	only := c.findNode("keeper-0/0")
	result := c.peers.BuildPublication(t, roundID-60, protocoltest.Outcome{}).Result
	only.cannotDial = true
	assert.RequireNoError(t, only.Merge(&protocol.Evidence{Round: roundID - 60, Descriptor: &result.Descriptor, Proposal: result.Proposal, Votes: result.Votes}))
	c.runFor(2 * time.Second)
	_, err := only.ListRounds()
	assert.RequireNoError(t, err)
	// The others can publish a round that has every vote.
	for id, expected := range map[protocol.RoundID]error{roundID: ledger.ErrNotPublished, roundID - 60: ledger.ErrCatchingUp} {
		if _, err := only.ReadResult(id); !errors.Is(err, expected) {
			t.Errorf("round %s: error is %v, expected %v", id, err, expected)
		}
	}
}

func TestCutOffNodeDeniesNoResultThatLacksReceipts(t *testing.T) {
	c := newCluster(t, 1)
	c.runFor(time.Second)
	only := c.findNode("keeper-0/0")
	published := c.peers.BuildPublication(t, roundID-60, protocoltest.Outcome{})
	assert.RequireNoError(t, only.Merge(&protocol.Evidence{Round: published.Round.ID, Result: published.Encoded}))
	for _, n := range c.nodes {
		n.cannotDial = true
	}
	c.runFor(2 * time.Second)
	if _, err := only.ReadResult(published.Round.ID); !errors.Is(err, ledger.ErrCatchingUp) {
		t.Errorf("error is %v, expected ErrCatchingUp", err)
	}
}

// Node 0 finishes alone the rounds from before the collector had siblings.
func TestMajorityWithoutTheFirstNodeDeniesNoPublishedRound(t *testing.T) {
	c := newCluster(t, 3)
	c.runFor(time.Second)
	for _, n := range c.nodes {
		n.isDown = n != c.findNode("keeper-0/1") && n != c.findNode("keeper-0/2")
	}
	c.runFor(2 * c.findNode("keeper-0/1").GetTiming().SyncTimeout)
	if _, err := c.findNode("keeper-0/1").ReadResult(roundID - 60); !errors.Is(err, ledger.ErrCatchingUp) {
		t.Errorf("error is %v, expected ErrCatchingUp", err)
	}
}

func TestCorruptSummaryIsRebuiltFromTheResult(t *testing.T) {
	c := newCluster(t, 1)
	c.runRound(roundID)
	only := c.findNode("keeper-0/0")
	only.cannotDial = true
	expected, err := only.ReadSummary(roundID)
	name := ledger.SummaryDirectory + "/" + roundID.String()
	assert.RequireNoError(t, errors.Join(err, only.store.Remove(name)))
	rebuilt, summaryErr := only.ReadSummary(roundID)
	_, resultErr := only.ReadResult(roundID)
	c.runFor(0)
	stored, storeErr := only.store.Read(name)
	assert.RequireNoError(t, errors.Join(summaryErr, resultErr, storeErr))
	if !bytes.Equal(rebuilt.Body, expected.Body) || !bytes.Equal(stored, expected.Body) {
		t.Error("the rebuilt summary differs from the published one")
	}
}
