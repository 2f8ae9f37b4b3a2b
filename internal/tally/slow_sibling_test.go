package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Node 1 holds a report whose commit does not end. It says so, and then answers only the ledger's polls, as when a write holds its mutex.
func TestSlowCommitAtASiblingMovesTheDeadlineUntilItsNextAnswer(t *testing.T) {
	c := newReportingCluster(t, 3)
	c.sendReports(0x7f)
	deadline, grace := c.round.GetReportDeadline(), c.Measurement.Schedule.ReportGrace
	c.advanceTo(deadline.Add(-4 * time.Second))
	c.nodes[1].isCallPending = func(request protocol.Message) bool {
		_, isRegister := request.(*protocol.RegisterRequest)
		return isRegister
	}
	c.nodes[1].tally.Handle(nodetest.GetRelayKey(7).Public(), nodetest.CopyMessage(c.contributions[7].Report), func(protocol.Message) {})
	for range 3 {
		c.advanceBy(time.Second)
	}
	for _, slot := range []int{0, 2} {
		c.nodes[slot].isCallTimedOut = func(request protocol.Message) bool {
			_, isProgress := request.(*protocol.ProgressRequest)
			return isProgress
		}
	}
	if c.advanceTo(deadline.Add(grace)); len(c.proposals) > 0 {
		t.Fatal("the tally has proposed while node 1 held a report")
	}
	c.stopNode(1)
	c.sendReports(0x80)
	c.requireTotal(0xff)
}

// The write of relay 7's enrollment at node 1 never returns. That relay is down from then on.
func TestHungDiskAtASiblingMovesTheDeadlineOnlyAsAFailure(t *testing.T) {
	c := newCluster(t, 3)
	c.describeRound()
	buildRequest := func(index int) *protocol.EnrollRequest {
		return &protocol.EnrollRequest{Round: roundID, Enrollment: c.contributions[index].Enrollment, WaitsForAll: true}
	}
	// A result would make node 1 close its log, and so wait for the append in which this test runs.
	c.refuseAdvances(func(response *protocol.AdvanceResponse) bool { return response.Inventory.HasProposal() })
	hasRun := false
	c.nodes[1].disk.duringAppend = func() {
		for index := range 7 {
			c.sendToNode(0, index, buildRequest(index))
		}
		c.advanceTo(c.round.Times.GetEndTime())
		for index := range 7 {
			nodetest.RequireAnswer[protocol.Confirmation](t, c.sendToNode(0, index, c.contributions[index].Report))
		}
		if c.advanceTo(c.round.GetReportDeadline().Add(c.Measurement.Schedule.ReportGrace)); len(c.proposals) == 0 {
			t.Error("the tally has not proposed a grace period after the deadline")
		}
		hasRun = true
	}
	if c.sendToNode(1, 7, buildRequest(7)); !hasRun {
		t.Fatal("node 1 has not appended the enrollment")
	}
}
