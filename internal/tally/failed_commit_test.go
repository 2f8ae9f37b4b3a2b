package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The node's polls succeed, and its requests to the registers fail.
func TestNodeGrantsNoReportAfterAFailedCommit(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		c := newReportingCluster(t, 3)
		slot := c.listRunningSlots(0)[0]
		if isRestarted {
			c.startNode(slot, c.nodes[slot].store)
		}
		c.nodes[slot].isCallLost = func(request protocol.Message) bool {
			_, isRegisterRequest := request.(*protocol.RegisterRequest)
			return isRegisterRequest
		}
		c.runUntilIdle()
		requestGrant := func() protocol.Message {
			return c.sendToNode(slot, 0, &protocol.UploadRequest{Class: protocol.UploadClass{Round: roundID, IsReport: true}, Size: 4000, HoldTime: time.Second})
		}
		nodetest.RequireRefusal(t, c.sendToNode(slot, 0, c.contributions[0].Report), "cannot commit")
		nodetest.RequireRefusal(t, requestGrant(), "cannot commit")
		interval := protocol.ComputeSyncInterval(c.round.Measurement.Schedule)
		if isRestarted {
			c.advanceBy(interval)
			nodetest.RequireRefusal(t, requestGrant(), "cannot commit")
		}
		c.nodes[slot].isCallLost = nil
		c.advanceBy(interval)
		if !nodetest.RequireAnswer[protocol.UploadResponse](t, requestGrant()).IsGranted {
			t.Errorf("with isRestarted %t, the node grants no report %s after the fault", isRestarted, interval)
		}
	}
}

func TestNodeKeepsReportsWhileItsRelaysWouldTakeLongerToLeave(t *testing.T) {
	const burstDelay = 2 * time.Second
	for _, faultTime := range []time.Duration{burstDelay / 2, 2 * burstDelay} {
		c := newReportingCluster(t, 3)
		c.admission = &protocol.Admission{Reconnection: burstDelay}
		n := c.nodes[c.listRunningSlots(0)[0]]
		n.isCallLost = func(request protocol.Message) bool {
			_, isRegisterRequest := request.(*protocol.RegisterRequest)
			return isRegisterRequest
		}
		c.runUntilIdle()
		var answer protocol.Message
		n.tally.Handle(nodetest.GetRelayKey(0).Public(), nodetest.CopyMessage(c.contributions[0].Report), func(message protocol.Message) { answer = message })
		c.advanceBy(faultTime)
		n.isCallLost = nil
		if c.advanceBy(burstDelay); faultTime < burstDelay {
			nodetest.RequireAnswer[protocol.Confirmation](t, answer)
		} else {
			nodetest.RequireRefusal(t, answer, "cannot commit")
		}
	}
}
