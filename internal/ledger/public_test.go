package ledger_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node/nodetest"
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
	assert.RequireNoError(t, only.Merge(&protocol.Evidence{Round: published.Round.ID, Result: published.Encoded, Attestation: published.Attestation}))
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

// The reader's site has one node of its own keeper, and two of five of each other collector.
func TestNodeInAMinoritySiteDeniesNoPublishedRound(t *testing.T) {
	c := newCluster(t, 5)
	c.runFor(time.Minute)
	assert.RequireNoError(t, c.nodes[0].Merge(&protocol.Evidence{Round: roundID, Descriptor: &c.peers.BuildRound(t, roundID).Signed}))
	c.runFor(2 * time.Second)
	reader := c.findNode("keeper-0/4")
	for _, n := range c.nodes {
		name, slot, _ := strings.Cut(n.address, "/")
		n.isDown = n != reader && (slot < "3" || name == "keeper-0")
	}
	c.runFor(4 * time.Minute)
	_, listErr := reader.ListRounds()
	if _, err := reader.ReadResult(roundID); !errors.Is(err, ledger.ErrCatchingUp) || !errors.Is(listErr, ledger.ErrCatchingUp) {
		t.Errorf("errors are %v for the result and %v for the list, expected ErrCatchingUp", err, listErr)
	}
}

// Both clocks of the reader stand still while two rounds are published, of which it knows the first.
func TestNodeDeniesNoRoundAfterAPauseOfItsMachine(t *testing.T) {
	for _, id := range []protocol.RoundID{roundID, roundID + 60} {
		c := newCluster(t, 3)
		assert.RequireNoError(t, c.nodes[0].Merge(&protocol.Evidence{Round: roundID, Descriptor: &c.peers.BuildRound(t, roundID).Signed}))
		c.runFor(10 * time.Second)
		reader := c.findNode("keeper-0/2")
		c.nodes = slices.DeleteFunc(c.nodes, func(n *clusterNode) bool { return n == reader })
		c.runRound(roundID)
		c.runRound(roundID + 60)
		c.nodes = append(c.nodes, reader)
		outcome := errors.New("the read is pending")
		reader.ConfirmRead(id, func(err error) { outcome = err })
		if outcome != nil {
			c.runFor(time.Second)
		}
		_, err := reader.ReadResult(id)
		assert.RequireNoError(t, errors.Join(outcome, err))
	}
}

func TestPollOfSiblingsFollowsTheCall(t *testing.T) {
	c := newCluster(t, 3)
	c.runFor(time.Second)
	asked := c.findNode("keeper-0/0")
	previousRunID := asked.ListNodes(c.peers.GetKeeperKey(0).Public())[1].RunID
	c.startNode(c.peers.Generations[0].Keepers[0].WithAddress("keeper-0/2"), 2, asked.settings, nodetest.NewStore()).cannotDial = true
	outcome := errors.New("the poll is pending")
	asked.PollSiblings(func(err error) { outcome = err })
	c.runFor(0)
	if runID := asked.ListNodes(c.peers.GetKeeperKey(0).Public())[1].RunID; outcome != nil || runID == previousRunID {
		t.Errorf("the poll ends with %v and the run %d, expected no error and a new run", outcome, runID)
	}
}
