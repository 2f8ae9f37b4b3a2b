package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Nodes 0 and 4 reach every node, and node 0 coordinates. The last relay needs until after the scheduled deadline to find another.
func TestNodesWhoseAnswersAreLostMoveTheDeadline(t *testing.T) {
	c := newCluster(t, 5)
	c.describeRound()
	c.enrollRelays()
	c.advanceTo(c.round.Times.GetEndTime())
	c.sendReports(0x7f)
	c.advanceTo(c.round.GetReportDeadline().Add(-3 * time.Second))
	for _, n := range c.nodes[1:4] {
		n.isPeerUnreachable = func(peer network.Collector) bool {
			return peer.Address == c.Generations[0].Tally.Address || peer.Address == "tally-4:7000"
		}
	}
	c.advanceTo(c.round.GetReportDeadline().Add(5 * time.Second))
	c.sendToNode(1, 7, &protocol.EnrollRequest{Round: roundID, Enrollment: c.contributions[7].Enrollment, WaitsForAll: true})
	nodetest.RequireAnswer[protocol.Confirmation](t, c.sendToNode(1, 7, c.contributions[7].Report))
	c.requireTotal(0xff)
}
