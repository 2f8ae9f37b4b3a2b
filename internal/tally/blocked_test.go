package tally_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func (f *fixture) blockRelays(relayIndexes ...int) {
	for _, index := range relayIndexes {
		f.settings.BlockedRelays = append(f.settings.BlockedRelays, f.Roster.Relays[index].PublicKey)
	}
}

// requireBlock requires the answer that follows a committed block while the shard is open.
func (f *fixture) requireBlock(answer protocol.Message) {
	f.t.Helper()
	f.requireRefusalCode(answer, protocol.Unavailable)
	assert.ExpectError(f.t, answer.(*protocol.Refusal), "blocked_relays: ask the tally's operator")
	if answer.(*protocol.Refusal).RetryAfter == 0 {
		f.t.Error("the refusal has no RetryAfter, so the relay would leave the node")
	}
}

// Without the consent of the blocked relay, only 5 of the 6 required would answer.
func TestBlockedRelayIsExcludedFromTheOpenRoundAndStillConsents(t *testing.T) {
	for _, sendsReport := range []bool{true, false} {
		f := newEnrolledFixture(t)
		f.blockRelays(7)
		if sendsReport {
			f.requireBlock(f.sendFromRelay(7, f.contributions[7].Report))
		}
		f.sendReports(0x7f)
		f.unresponsiveRelays = 0x03
		f.requireTotal(0x7f)
		f.requireRefusalCode(f.sendFromRelay(7, f.contributions[7].Report), protocol.Rejected)
		if inclusion := f.readResult().Proposal.Inclusions[7]; inclusion != protocol.Blocked {
			t.Errorf("with sendsReport %t the inclusion is %s, expected blocked", sendsReport, inclusion)
		}
	}
}

func TestRefusalOfABlockedRelayIsFinalOnceItsShardIsClosed(t *testing.T) {
	f := newEnrolledFixture(t)
	f.blockRelays(7)
	f.requireBlock(f.sendFromRelay(7, f.contributions[7].Report))
	f.sendReports(0x7f)
	f.unresponsiveRelays = 0xff
	f.requireTotal(-1)
	refusal := f.sendFromRelay(7, f.contributions[7].Report)
	f.requireRefusalCode(refusal, protocol.Rejected)
	assert.ExpectError(t, refusal.(*protocol.Refusal), "blocked_relays")
}

func TestBlockedRelayGetsNoSecondGrantUntilItIsUnblocked(t *testing.T) {
	f := newEnrolledFixture(t)
	requestGrant := func() *protocol.UploadResponse {
		request := &protocol.UploadRequest{Class: protocol.UploadClass{Round: roundID, IsReport: true}, Size: 2000, HoldTime: time.Second}
		return nodetest.RequireAnswer[protocol.UploadResponse](t, f.sendFromRelay(7, request))
	}
	f.blockRelays(7)
	if !requestGrant().IsGranted {
		t.Error("the first upload has no grant, although only its commit shows whether the report is included")
	}
	f.requireBlock(f.sendFromRelay(7, f.contributions[7].Report))
	if response := requestGrant(); response.IsGranted || response.RetryAfter == 0 {
		t.Errorf("the second answer is %+v, expected a RetryAfter without a grant", response)
	}
	f.settings.BlockedRelays = nil
	f.runUntilIdle()
	if !requestGrant().IsGranted {
		t.Error("the unblocked relay has no grant")
	}
}

// A result needs 7 of the 8 relays. The list alone leaves as many, but relay 0 is absent.
func TestShorterListSavesARoundWithAnAbsentRelay(t *testing.T) {
	f := newEnrolledFixture(t)
	f.blockRelays(7)
	f.requireBlock(f.sendFromRelay(7, f.contributions[7].Report))
	f.sendReports(0x7e)
	f.requireTotal(-1)
	f.requireBlock(f.sendFromRelay(7, f.contributions[7].Report))
	f.settings.BlockedRelays = nil
	f.sendReports(0x80)
	f.requireTotal(0xfe)
}

func TestBlockLeavesAConfirmedReportInTheSum(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(0x7f)
	f.blockRelays(0)
	nodetest.RequireAnswer[protocol.Confirmation](t, f.sendFromRelay(0, f.contributions[0].Report))
	f.requireTotal(0x7f)
}

func TestEveryNodeConfirmsAReportThatPrecedesItsBlock(t *testing.T) {
	c := newCluster(t, 3)
	c.describeRound()
	c.enrollRelays()
	c.advanceTo(c.round.Times.GetEndTime())
	c.sendReports(0x7f)
	c.blockRelays(0, 7)
	if slot := c.listRunningSlots(0)[0]; c.getRoundStatus(slot, 0).IsBlocked || !c.getRoundStatus(slot, 7).IsBlocked {
		t.Error("expected IsBlocked in the status of the relay without a report only")
	}
	// A result needs 7 of the 8 relays, so each list has one.
	for slot := range 3 {
		c.settings.BlockedRelays = nil
		c.blockRelays(0)
		c.advanceBy(time.Second)
		nodetest.RequireAnswer[protocol.Confirmation](t, c.sendToNode(slot, 0, c.contributions[0].Report))
		c.settings.BlockedRelays = nil
		c.blockRelays(7)
		c.advanceBy(time.Second)
		c.requireBlock(c.sendToNode(slot, 7, c.contributions[7].Report))
	}
	c.requireTotal(0x7f)
}

func TestBlockAtOneNodeHoldsAtEveryNodeAndIsReportedAsADifference(t *testing.T) {
	for slot := range 3 {
		c := newCluster(t, 3)
		shared := c.settings
		own := *c.settings
		own.BlockedRelays = append(own.BlockedRelays, c.Roster.Relays[7].PublicKey)
		c.settings = &own
		c.startNode(2, nodetest.NewStore())
		c.settings = shared
		c.describeRound()
		c.enrollRelays()
		c.advanceTo(c.round.Times.GetEndTime())
		assert.ExpectError(t, c.sendToNode(slot, 7, c.contributions[7].Report).(*protocol.Refusal), "blocked_relays")
		isDifference := func(problem node.Problem) bool { return problem.Kind == node.NodesDiffer }
		if !slices.ContainsFunc(c.nodes[slot].tally.GetHealth().Problems, isDifference) {
			t.Errorf("node %d does not report nodes_differ", slot)
		}
		c.sendReports(0x7f)
		c.requireTotal(0x7f)
	}
}

func TestRestoredTallyRebuildsAPendingSetWithABlockedRelay(t *testing.T) {
	f := newForgottenSetFixture(t, 0xf0, keepSet)
	f.blockRelays(0)
	f.sendReports(0x7f)
	f.advanceTo(f.runtime.Now().Add(2 * time.Second))
	f.requireTotal(0x7f)
}
