package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func isRegisterCall(request protocol.Message) bool {
	_, isRegisterRequest := request.(*protocol.RegisterRequest)
	return isRegisterRequest
}

// beginReport returns the variable that gets the node's answer.
func (c *cluster) beginReport(slot, relayIndex int) (answer *protocol.Message) {
	answer = new(protocol.Message)
	report := nodetest.CopyMessage(c.contributions[relayIndex].Report)
	c.nodes[slot].tally.Handle(nodetest.GetRelayKey(relayIndex).Public(), report, func(message protocol.Message) { *answer = message })
	return answer
}

func newReportUploadRequest() *protocol.UploadRequest {
	return &protocol.UploadRequest{Class: protocol.UploadClass{Round: roundID, IsReport: true}, Size: 2000, HoldTime: time.Second}
}

func TestReportOutlastsTimeoutsOfItsCommit(t *testing.T) {
	c := newReportingCluster(t, 3)
	slot := c.listRunningSlots(0)[0]
	c.nodes[slot].isCallTimedOut = isRegisterCall
	answer := c.beginReport(slot, 0)
	c.advanceBy(2 * time.Second)
	if status := c.getRoundStatus(slot, 0); *answer != nil || status.Reported || status.IsReportPending {
		t.Fatalf("while commits fail, the answer is %v and the status %+v, expected neither to show the report", *answer, status)
	}
	c.nodes[slot].isCallTimedOut = nil
	c.advanceBy(2 * time.Second)
	nodetest.RequireAnswer[protocol.Confirmation](t, *answer)
	c.sendReports(0xfe)
	c.requireTotal(0xff)
}

func TestNodeWhoseCommitsKeepTimingOutReleasesTheRelay(t *testing.T) {
	c := newReportingCluster(t, 3)
	slot := c.listRunningSlots(0)[0]
	c.nodes[slot].isCallTimedOut = isRegisterCall
	answer := c.beginReport(slot, 0)
	c.advanceBy(c.Measurement.Schedule.ReportGrace * 2 / 3)
	nodetest.RequireRefusal(t, *answer, "cannot commit")
}

func TestGroupWaitsForAGrantedReport(t *testing.T) {
	c := newReportingCluster(t, 3)
	slot := c.listRunningSlots(0)[0]
	nodetest.RequireAnswer[protocol.UploadResponse](t, c.sendToNode(slot, 1, newReportUploadRequest()))
	first := c.beginReport(slot, 0)
	c.advanceBy(500 * time.Millisecond)
	if status := c.getRoundStatus(slot, 0); *first != nil || !status.IsReportPending {
		t.Fatalf("before the granted report, the answer is %v and the status %+v, expected a pending report", *first, status)
	}
	second := c.beginReport(slot, 1)
	c.advanceBy(100 * time.Millisecond)
	nodetest.RequireAnswer[protocol.Confirmation](t, *first)
	nodetest.RequireAnswer[protocol.Confirmation](t, *second)
}

func TestDownloadsWaitForDelayedReports(t *testing.T) {
	c := newReportingCluster(t, 3)
	slot := c.listRunningSlots(0)[0]
	countDescriptors := func() int {
		return len(nodetest.RequireAnswer[protocol.Status](t, c.sendToNode(slot, 1, &protocol.StatusRequest{})).Descriptors)
	}
	c.nodes[slot].isCallTimedOut = isRegisterCall
	c.beginReport(slot, 0)
	c.advanceBy(2 * time.Second)
	delayedCount := countDescriptors()
	c.nodes[slot].isCallTimedOut = nil
	c.advanceBy(4 * time.Second)
	if laterCount := countDescriptors(); delayedCount > 0 || laterCount == 0 {
		t.Errorf("a status has %d descriptors during a slow commit and %d after it, expected some only after it", delayedCount, laterCount)
	}
}

func TestAnotherNodeTakesAReportWithoutItsEnrollment(t *testing.T) {
	c := newReportingCluster(t, 3)
	slots := c.listRunningSlots(0)
	c.stopNode(slots[0])
	if c.getRoundStatus(slots[1], 0).NeedsEnrollment {
		t.Error("the second node asks for an enrollment that every keeper holds")
	}
	// The residue belongs to one relay.
	nodetest.RequireRefusal(t, c.sendToNode(slots[1], 1, c.contributions[0].Report), "is not confirmed")
	nodetest.RequireAnswer[protocol.Confirmation](t, c.sendToNode(slots[1], 0, c.contributions[0].Report))
	c.sendReports(0xfe)
	c.requireTotal(0xff)
}

func TestReportWithoutEnrollmentGetsNoGrant(t *testing.T) {
	f := newDescribedFixture(t)
	nodetest.RequireRefusal(t, f.sendFromRelay(0, newReportUploadRequest()), "no enrollment")
}
