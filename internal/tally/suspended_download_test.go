package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestHeldRequestOfASuspendedRelayGetsOnlyANoticeOfADescriptor(t *testing.T) {
	c := newCluster(t, 1)
	c.admission = &protocol.Admission{Report: time.Second}
	c.describeRound()
	next := roundID + 2*60
	c.advanceTo(next.Time().Add(-protocol.ComputeDescriptionLead(c.Measurement.Schedule) - time.Second))
	request := new(protocol.StatusRequest)
	for _, entry := range c.nodes[0].tally.GetLedger().ListOpen() {
		request.Rounds = append(request.Rounds, protocol.HeldRound{Round: entry.ID, Descriptor: entry.Round.Digest})
	}
	request.Token = nodetest.RequireAnswer[protocol.Status](t, c.sendToNode(0, 0, request)).Token
	var notice *protocol.Status
	c.nodes[0].tally.Handle(nodetest.GetRelayKey(0).Public(), nodetest.CopyMessage(request), func(answer protocol.Message) { notice = answer.(*protocol.Status) })
	if c.advanceBy(2 * time.Second); notice == nil || len(notice.Descriptors) > 0 {
		t.Fatalf("the held request has the answer %+v, expected a status without descriptors", notice)
	}
	request.Token = notice.Token
	if status := nodetest.RequireAnswer[protocol.Status](t, c.sendToNode(0, 0, request)); len(status.Descriptors) != 1 {
		t.Errorf("the next request gets %d descriptors, expected 1", len(status.Descriptors))
	}
}
