package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The fixture's SyncTimeout is 5 s. Each case lasts less than the time until the next descriptor.
func TestSequenceNumbersReplaceOnlyHeartbeatsThatWouldChangeNothing(t *testing.T) {
	for name, test := range map[string]struct {
		sendsNumbers, isAnswered bool
		change                   func(*cluster)
	}{
		"numbers":       {true, false, func(*cluster) {}},
		"no numbers":    {false, true, func(*cluster) {}},
		"new admission": {true, true, func(c *cluster) { c.admission = &protocol.Admission{Report: time.Second} }},
		"isolated node": {true, true, func(c *cluster) {
			c.nodes[0].isPeerUnreachable = func(network.Collector) bool { return true }
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3)
			c.describeRound()
			c.enrollRelays()
			c.advanceTo(roundID.Time().Add(time.Second))
			request := &protocol.StatusRequest{Rounds: []protocol.HeldRound{{Round: roundID, Descriptor: c.round.Digest}}}
			next := c.nodes[0].tally.GetLedger().Get(roundID + 60).Round
			request.Rounds = append(request.Rounds, protocol.HeldRound{Round: next.ID, Descriptor: next.Digest})
			request.Token = nodetest.RequireAnswer[protocol.Status](t, c.sendToNode(0, 1, request)).Token
			isAnswered := false
			c.nodes[0].tally.Handle(nodetest.GetRelayKey(1).Public(), request, func(protocol.Message) { isAnswered = true })
			test.change(c)
			for sequence := range uint32(6) {
				if c.advanceBy(3 * time.Second); test.sendsNumbers {
					nodetest.RequireAnswer[protocol.TimeResponse](t, c.sendToNode(0, 1, &protocol.SequenceRequest{Round: roundID, Sequence: sequence}))
				}
			}
			if isAnswered != test.isAnswered {
				t.Errorf("isAnswered is %t after 18 s, expected %t", isAnswered, test.isAnswered)
			}
			if c.advanceBy(5 * time.Second); !isAnswered {
				t.Error("the request is still held 5 s after the last number")
			}
		})
	}
}
