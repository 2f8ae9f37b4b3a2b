package tally_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func (f *fixture) requireRefusalCode(answer protocol.Message, expected protocol.RefusalCode) {
	f.t.Helper()
	if refusal, isRefusal := answer.(*protocol.Refusal); !isRefusal || refusal.Code != expected {
		f.t.Fatalf("the answer is %v, expected a refusal with code %q", answer, expected)
	}
}

func TestConflictExcludesRelayUnlessItHasReported(t *testing.T) {
	c := newReportingCluster(t, 3)
	notice := &protocol.ConflictNotice{Round: roundID}
	c.sendReports(0x7f)
	c.refusePendingSets(1)
	answer := c.sendToNode(c.listRunningSlots(0)[1], 0, notice)
	c.requireRefusalCode(answer, protocol.Unavailable)
	assert.ExpectText(t, answer.(*protocol.Refusal).Reason, "the keepers have not stored this notice")
	c.onRequest = nil
	slots := c.listRunningSlots(7)
	nodetest.RequireAnswer[protocol.Confirmation](t, c.sendToNode(slots[1], 7, notice))
	c.stopNode(slots[1])
	c.requireRefusalCode(c.sendToNode(slots[0], 7, c.contributions[7].Report), protocol.Conflict)
	if !c.getRoundStatus(slots[0], 7).Conflicted {
		t.Error("the status does not show the conflict")
	}
	c.hideProposals()
	c.advanceTo(c.round.GetReportDeadline().Add(10 * time.Second))
	c.requireMaskedSumCount(1)
	for _, slot := range c.listRunningSlots(0) {
		c.requireRefusalCode(c.sendToNode(slot, 0, notice), protocol.Rejected)
	}
	c.tamper = nil
	if proposal := c.requireTotal(0x7f).Proposal; proposal.Inclusions[7] != protocol.Conflicted || !slices.Equal(proposal.Disputed, []int{0}) {
		t.Errorf("relay 7 is %s and %v are disputed, expected %s and relay 0", proposal.Inclusions[7], proposal.Disputed, protocol.Conflicted)
	}
}

func TestConflictNoticeWaitsForTheStart(t *testing.T) {
	f := newFixture(t)
	f.runUntilIdle()
	answer := f.sendFromRelay(7, &protocol.ConflictNotice{Round: roundID})
	f.requireRefusalCode(answer, protocol.Unavailable)
	f.advanceTo(f.runtime.Now().Add(answer.(*protocol.Refusal).RetryAfter))
	nodetest.RequireAnswer[protocol.Confirmation](t, f.sendFromRelay(7, &protocol.ConflictNotice{Round: roundID}))
}

func TestReportNeedsEveryKeeperToHoldItsEnrollment(t *testing.T) {
	f := newEnrolledFixture(t)
	f.tamper = func(keeperIndex int, answer protocol.Message) protocol.Message {
		if response, isParts := answer.(*protocol.PartsResponse); isParts && keeperIndex == 2 {
			response.Tags[0].IsConflict = true
		}
		return answer
	}
	other := nodetest.BuildContribution(t, f.round, 7, 1)
	for range 2 {
		f.requireRefusalCode(f.sendEnrollment(7, other.Enrollment), protocol.Conflict)
		f.requireRefusalCode(f.sendFromRelay(7, other.Report), protocol.EnrollFirst)
		f.restartTally()
	}
	// A refused enrollment without a notice, as from a copy without a source, costs the relay nothing.
	f.sendReports(0xff)
	f.requireTotal(0xff)
}

// The requests arrive together, so that one group commit has to choose between them.
func TestFirstOfConcurrentRequestsDecidesTheRecord(t *testing.T) {
	for _, nodeCount := range []int{1, 3} {
		for _, order := range [][]int{{0, 1, 0}, {0, 1, 0, 2}, {0, 1, 2}, {2, 0, 1}} {
			expected := int64(0xff)
			if slices.Contains(order, 2) {
				expected = 0x7f
			}
			c := newReportingCluster(t, nodeCount)
			slot := c.listRunningSlots(7)[0]
			other := nodetest.BuildContribution(t, c.round, 7, 1)
			c.sendToNode(slot, 7, &protocol.EnrollRequest{Round: roundID, Enrollment: other.Enrollment, WaitsForAll: true})
			requests := []protocol.Message{c.contributions[7].Report, other.Report, &protocol.ConflictNotice{Round: roundID}}
			for _, index := range order {
				c.nodes[slot].tally.Handle(nodetest.GetRelayKey(7).Public(), nodetest.CopyMessage(requests[index]), func(answer protocol.Message) {
					if _, isConfirmed := answer.(*protocol.Confirmation); isConfirmed != (index == order[0]) {
						t.Errorf("%d nodes, order %v: request %d has the answer %v", nodeCount, order, index, answer)
					}
				})
			}
			c.sendReports(0x7f)
			c.requireTotal(expected)
		}
	}
}

func TestConflictOutlivesRestart(t *testing.T) {
	f := newEnrolledFixture(t)
	nodetest.RequireAnswer[protocol.Confirmation](t, f.sendFromRelay(7, &protocol.ConflictNotice{Round: roundID}))
	f.restartTally()
	f.requireRefusalCode(f.sendFromRelay(7, f.contributions[7].Report), protocol.Conflict)
	f.sendReports(0x7f)
	f.requireTotal(0x7f)
}
