package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestSequenceNumbersOutliveTheNodeThatHeardThem(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount int
		// fail returns the slot to which the relay turns.
		fail func(*cluster) int
	}{
		"restart of the only node": {1, func(c *cluster) int {
			c.startNode(0, c.nodes[0].store)
			return 0
		}},
		"loss of a node": {3, func(c *cluster) int {
			c.stopNode(0)
			return 1
		}},
		"loss of a disk": {3, func(c *cluster) int {
			c.startNode(0, nodetest.NewStore())
			return 0
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, test.nodeCount)
			c.describeRound()
			c.enrollRelays()
			for sequence := range uint32(3) {
				nodetest.RequireAnswer[protocol.TimeResponse](t, c.sendToNode(0, 1, &protocol.SequenceRequest{Round: roundID, Sequence: sequence}))
				c.advanceBy(6 * time.Second)
			}
			slot := test.fail(c)
			c.advanceBy(6 * time.Second)
			c.requireRefusalCode(c.sendToNode(slot, 1, &protocol.SequenceRequest{Round: roundID, Sequence: 1}), protocol.Conflict)
			nodetest.RequireAnswer[protocol.TimeResponse](t, c.sendToNode(slot, 1, &protocol.SequenceRequest{Round: roundID, Sequence: 2}))
			nodetest.RequireAnswer[protocol.TimeResponse](t, c.sendToNode(slot, 0, &protocol.SequenceRequest{Round: roundID}))
			c.advanceTo(c.round.Times.GetEndTime())
			c.sendReports(0xff)
			c.advanceTo(c.round.Times.GetExpiryTime())
			if names, err := c.nodes[slot].store.List("enrollments"); err != nil || len(names) > 0 && names[0] < (roundID+1).String() {
				t.Errorf("the directory has the files %v and the error %v, expected none of round %s", names, err, roundID)
			}
		})
	}
}
