package tally_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

// The copy's notice reaches another node than the report has, if there is one.
func TestConflictAfterTheReportTakesItOutOfTheSum(t *testing.T) {
	for _, nodeCount := range []int{1, 3} {
		c := newReportingCluster(t, nodeCount)
		c.sendReports(0xff)
		slots := c.listRunningSlots(7)
		c.dropRetainedReports(slots[0])
		c.sendToNode(slots[len(slots)-1], 7, &protocol.ConflictNotice{Round: roundID})
		if nodeCount == 1 {
			c.startNode(0, c.nodes[0].store)
		}
		c.advanceBy(2 * time.Second)
		if status := c.getRoundStatus(slots[0], 7); status.Reported || !status.NeedsReport {
			t.Fatalf("%d nodes: the status is %+v, expected it to ask for the report", nodeCount, status)
		}
		for range 2 {
			c.requireRefusalCode(c.sendToNode(slots[0], 7, c.contributions[7].Report), protocol.Conflict)
		}
		if status := c.getRoundStatus(slots[0], 7); status.Reported || status.NeedsReport || !status.Conflicted {
			t.Errorf("%d nodes: the status is %+v, expected only the conflict", nodeCount, status)
		}
		if inclusion := c.requireTotal(0x7f).Proposal.Inclusions[7]; inclusion != protocol.Conflicted {
			t.Errorf("%d nodes: the relay is %s, expected %s", nodeCount, inclusion, protocol.Conflicted)
		}
	}
}

func TestConflictNoticeBeforeTheStartOutlivesItsSenderAndARestart(t *testing.T) {
	f := newFixture(t)
	f.runUntilIdle()
	f.requireRefusalCode(f.sendFromRelay(7, &protocol.ConflictNotice{Round: roundID}), protocol.Unavailable)
	f.restartTally()
	f.enrollAllRelays()
	f.requireRefusalCode(f.sendFromRelay(7, f.contributions[7].Report), protocol.Conflict)
	f.sendReports(0x7f)
	f.requireTotal(0x7f)
}

// The keepers of the fixture hold every enrollment, as if they had forgotten the first.
func TestTallyRefusesAForkOfAChainThatTheKeepersHaveHeld(t *testing.T) {
	f := newEnrolledFixture(t)
	fork := nodetest.BuildContribution(t, f.round, 7, 1)
	for range 2 {
		f.requireRefusalCode(f.sendEnrollment(7, fork.Enrollment), protocol.Conflict)
		f.restartTally()
	}
	f.sendReports(0xff)
	f.requireTotal(0xff)
}

func TestEnrollmentThatTheKeepersRefuseDoesNotDefineTheChain(t *testing.T) {
	f := newDescribedFixture(t)
	f.tamper = func(_ int, answer protocol.Message) protocol.Message {
		if response, isParts := answer.(*protocol.PartsResponse); isParts {
			response.Tags[0].IsConflict = true
		}
		return answer
	}
	f.requireRefusalCode(f.sendEnrollment(7, nodetest.BuildContribution(t, f.round, 7, 1).Enrollment), protocol.Conflict)
	f.tamper = nil
	f.enrollAllRelays()
	f.sendReports(0xff)
	f.requireTotal(0xff)
}

func TestNoticeAfterTheFirstVoteIsListedAsALateDispute(t *testing.T) {
	for _, isPublished := range []bool{false, true} {
		f := newEnrolledFixture(t)
		notice := &protocol.ConflictNotice{Round: roundID}
		f.sendReports(0x7f)
		if !isPublished {
			f.refuseAdvances(func(response *protocol.AdvanceResponse) bool { return response.Inventory.Votes != 0 })
		}
		f.closeRound()
		if len(f.proposals) != 1 || (f.readResult() != nil) != isPublished {
			t.Fatalf("the round has %d proposals and the result %v with isPublished %t", len(f.proposals), f.readResult(), isPublished)
		}
		f.requireRefusalCode(f.sendFromRelay(7, notice), protocol.Rejected)
		f.requireRefusalCode(f.sendFromRelay(6, notice), protocol.Unavailable)
		f.requireRefusalCode(f.sendFromRelay(6, notice), protocol.Rejected)
		f.tamper = nil
		f.restartTally()
		f.requireTotal(0x7f)
		rounds, err := f.tally.GetLedger().ListRounds()
		if flagged := f.readResult().Proposal.Disputed; err != nil || rounds[0].LateDisputedCount != 1 || len(flagged) > 0 {
			t.Errorf("the list has %+v with the error %v, and the result flags %d, expected one late dispute", rounds[0], err, flagged)
		}
	}
}

func TestNoticeBeforeTheFirstVoteFlagsTheRelay(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(0x7f)
	f.hideProposals()
	f.requireTotal(-1)
	f.sendFromRelay(6, &protocol.ConflictNotice{Round: roundID})
	f.tamper = nil
	f.requireTotal(0x7f)
	f.requireMaskedSumCount(1)
	if flagged := f.readResult().Proposal.Disputed; !slices.Equal(flagged, []int{6}) {
		t.Errorf("the result flags the relays %d, expected relay 6", flagged)
	}
}

func TestOnlyTheIncludedVectorIsSubtracted(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(0xff)
	f.restartTally()
	f.sendFromRelay(7, &protocol.ConflictNotice{Round: roundID})
	included := f.contributions[7].Report
	other, err := vector.FromBytes(f.round.GetShape(nodetest.GetRelayRoles(7)), bytes.Clone(included.Vector))
	assert.RequireNoError(t, err)
	difference := vector.New(other.GetShape())
	difference.GetCounters()[0] = 1 << 20
	difference.SetChecksums()
	other.Subtract(difference)
	f.sendFromRelay(7, f.round.SignReport(nodetest.GetRelayKey(7), included.Enrollment, other.Bytes()))
	f.requireTotal(0xff)
}

func TestConflictAfterTheForecastExtendsTheDeadlineOfAShortSet(t *testing.T) {
	for _, nodeCount := range []int{1, 3} {
		c := newReportingCluster(t, nodeCount)
		c.sendReports(0xbf)
		c.advanceTo(c.round.GetReportDeadline().Add(-time.Second))
		slot := c.listRunningSlots(7)[0]
		c.sendToNode(slot, 7, &protocol.ConflictNotice{Round: roundID})
		c.requireRefusalCode(c.sendToNode(slot, 7, c.contributions[7].Report), protocol.Conflict)
		c.advanceBy(4 * time.Second)
		c.sendReports(0x40)
		c.requireTotal(0x7f)
	}
}

// The requests arrive together.
func TestReportThatIsRepeatedBehindAConflictIsSubtractedOnce(t *testing.T) {
	for _, nodeCount := range []int{1, 3} {
		c := newReportingCluster(t, nodeCount)
		slot := c.listRunningSlots(7)[0]
		report := c.contributions[7].Report
		for _, request := range []protocol.Message{report, &protocol.ConflictNotice{Round: roundID}, report, report} {
			c.nodes[slot].tally.Handle(nodetest.GetRelayKey(7).Public(), nodetest.CopyMessage(request), func(protocol.Message) {})
		}
		c.sendReports(0x7f)
		if status := c.getRoundStatus(slot, 7); status.Reported || status.NeedsReport {
			t.Errorf("%d nodes: the status is %+v", nodeCount, status)
		}
		c.requireRefusalCode(c.sendToNode(slot, 7, report), protocol.Conflict)
		c.requireTotal(0x7f)
	}
}
