package tally_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

func TestNodesWhoseClocksAreAllAheadJoinNewRoundsWithOnePeer(t *testing.T) {
	sendFirstReport := func(clockOffset time.Duration) error {
		c := newCluster(t, 3)
		c.stopNode(2)
		c.nodes[0].clockOffset, c.nodes[1].clockOffset = clockOffset, clockOffset
		c.describeRound()
		slot := c.listRunningSlots(0)[0]
		contribution := c.contributions[0]
		c.sendToNode(slot, 0, &protocol.EnrollRequest{Round: roundID, Enrollment: contribution.Enrollment, WaitsForAll: true})
		c.advanceTo(c.round.Times.GetEndTime())
		answer := c.sendToNode(slot, 0, contribution.Report)
		if _, isConfirmed := answer.(*protocol.Confirmation); !isConfirmed {
			return fmt.Errorf("with clockOffset %s the answer to a report is %+v, expected a confirmation", clockOffset, answer)
		}
		return nil
	}
	for _, clockOffset := range []time.Duration{0, time.Hour} {
		if err := sendFirstReport(clockOffset); err != nil {
			t.Error(err)
		}
	}
}
