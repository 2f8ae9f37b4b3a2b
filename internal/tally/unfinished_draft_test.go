package tally_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// newDraftingCluster returns nodes whose keepers leave every DescribeRequest unanswered, once node 0 has registered its draft.
func newDraftingCluster(t *testing.T) *cluster {
	c := newCluster(t, 3)
	isRequested := false
	for _, n := range c.nodes {
		n.isCallLost = func(request protocol.Message) bool {
			_, isDescribe := request.(*protocol.DescribeRequest)
			isRequested = isRequested || isDescribe
			return isDescribe
		}
	}
	c.runUntil(time.Minute, func() bool { return isRequested })
	return c
}

func (c *cluster) deliverAllCalls() {
	for _, n := range c.nodes {
		n.isCallLost = nil
		n.isPeerUnreachable = nil
	}
}

// completeUnsharedDescriptor stops node 0 once it has stored the given revision, of which its siblings hear nothing.
func (c *cluster) completeUnsharedDescriptor(revision int) *protocol.Round {
	c.t.Helper()
	for _, n := range c.nodes[1:] {
		n.isPeerUnreachable = func(network.Collector) bool { return true }
	}
	c.nodes[0].isCallLost = nil
	evidence := c.nodes[0].tally.GetLedger()
	isStored := func() bool { return evidence.Get(roundID) != nil && evidence.Get(roundID).Round.Revision == revision }
	if c.runUntil(10*time.Second, isStored); !isStored() {
		c.t.Fatalf("node 0 has not stored revision %d", revision)
	}
	c.stopNode(0)
	c.deliverAllCalls()
	return evidence.Get(roundID).Round
}

// requirePublication requires that the siblings have expected at the start, and publish it although node 0 returns in the round.
func (c *cluster) requirePublication(expected *protocol.Round) {
	c.t.Helper()
	c.advanceTo(roundID.Time())
	for slot, n := range c.nodes[1:] {
		if entry := n.tally.GetLedger().Get(roundID); entry == nil || entry.Round.Digest != expected.Digest {
			c.t.Fatalf("node %d lacks revision %d at the round's start", slot+1, expected.Revision)
		}
	}
	c.tamper = nil
	c.round = expected
	c.contributions = nodetest.BuildContributions(c.t, expected)
	c.enrollRelays()
	c.startNode(0, c.nodes[0].store)
	c.advanceTo(expected.Times.GetEndTime())
	c.sendReports(allRelays)
	c.requireTotal(allRelays)
}

// replaceOfferedKey makes keeper 0 answer each RoundKeyRequest with another key, as a second node of it can.
func (c *cluster) replaceOfferedKey() {
	other := nodetest.NewSeededPeers(c.t).GetRoundKey(c.t, 1, roundID+3600)
	c.tamper = func(keeperIndex int, answer protocol.Message) protocol.Message {
		if response, isKey := answer.(*protocol.RoundKeyResponse); isKey && keeperIndex == 0 {
			response.PublicKey = other
		}
		return answer
	}
}

// The siblings take over when the round's enroll window is open, so that they would begin with the next round.
func TestRoundSurvivesFailureOfNodeThatHasJustDescribedIt(t *testing.T) {
	c := newDraftingCluster(t)
	described := c.completeUnsharedDescriptor(1)
	c.runtime.SetTime(described.GetEnrollTime())
	c.requirePublication(described)
}

func TestSecondKeyOfAKeeperCausesNoRevision(t *testing.T) {
	c := newDraftingCluster(t)
	described := c.completeUnsharedDescriptor(1)
	c.replaceOfferedKey()
	c.requirePublication(described)
}

func TestDraftThatAKeeperRefusesIsReplaced(t *testing.T) {
	c := newDraftingCluster(t)
	c.replaceOfferedKey()
	lostKey := c.GetRoundKey(t, 0, roundID)
	c.onRequest = func(_ int, request protocol.Message) protocol.Message {
		if request, isDescribe := request.(*protocol.DescribeRequest); isDescribe {
			if draft, _ := protocol.ParseDescriptor(c.Generations, request.Draft); slices.Equal(draft.RoundKeys[0], lostKey) {
				return protocol.Refuse(protocol.Unavailable, "the draft does not list this node's round key")
			}
		}
		return nil
	}
	c.deliverAllCalls()
	c.advanceBy(5 * time.Second)
	if entry := c.nodes[0].tally.GetLedger().Get(roundID); entry == nil || entry.Round.Revision < 2 {
		t.Error("the tally has not replaced the refused draft")
	}
}

// newRevisingCluster returns nodes that have revision 1. Node 0 has registered revision 2, for a key that keeper 0 has lost.
func newRevisingCluster(t *testing.T) *cluster {
	c := newCluster(t, 3)
	isRequested := false
	c.runUntil(time.Minute, func() bool {
		return c.nodes[1].tally.GetLedger().Get(roundID) != nil && c.nodes[2].tally.GetLedger().Get(roundID) != nil
	})
	for _, n := range c.nodes {
		n.isCallLost = func(request protocol.Message) bool {
			_, isDescribe := request.(*protocol.DescribeRequest)
			isRequested = isRequested || isDescribe
			return isDescribe
		}
	}
	assert.RequireNoError(t, c.RoundKeys[0].Erase(node.KeyID{Times: c.nodes[0].tally.GetLedger().Get(roundID).Times}))
	c.runUntil(time.Minute, func() bool { return isRequested })
	if !isRequested || !c.runtime.Now().Before(roundID.Time()) {
		t.Fatal("node 0 has drafted no revision before the start")
	}
	c.reportFirstKeysAsHeld()
	c.advanceBy(3 * time.Second)
	return c
}

// reportFirstKeysAsHeld makes the keepers list the keys of revision 1, as after the return of the nodes that have them.
func (c *cluster) reportFirstKeysAsHeld() {
	digests := c.nodes[1].tally.GetLedger().Get(roundID).Round.RoundKeyDigests
	c.tamper = func(_ int, answer protocol.Message) protocol.Message {
		if response, isSync := answer.(*protocol.SyncResponse); isSync {
			response.Keeper.RoundKeys = append(response.Keeper.RoundKeys, digests...)
		}
		return answer
	}
}

// Node 0 would otherwise bring revision 2 after the start, and every relay would abandon the round.
func TestSiblingsCompleteTheRevisionOfANodeThatHasFailed(t *testing.T) {
	c := newRevisingCluster(t)
	c.tamper = nil
	revised := c.completeUnsharedDescriptor(2)
	c.reportFirstKeysAsHeld()
	c.requirePublication(revised)
}

func TestRevisionThatIsSignedTooLateIsDiscarded(t *testing.T) {
	c := newRevisingCluster(t)
	c.onRequest = func(_ int, request protocol.Message) protocol.Message {
		if _, isDescribe := request.(*protocol.DescribeRequest); isDescribe && c.runtime.Now().Before(roundID.Time()) {
			c.nodes[0].SetTime(roundID.Time())
			c.runtime.SetTime(roundID.Time())
		}
		return nil
	}
	c.nodes[0].isCallLost = nil
	c.advanceTo(roundID.Time())
	if revision := c.nodes[0].tally.GetLedger().Get(roundID).Round.Revision; revision != 1 {
		t.Errorf("the round has revision %d after its start, expected 1", revision)
	}
}
