package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestNodeWithoutAKeeperRefusesEnrollmentsOnlyIfAnotherReachesIt(t *testing.T) {
	c := newCluster(t, 3)
	c.describeRound()
	request := &protocol.EnrollRequest{Round: roundID, Enrollment: c.contributions[0].Enrollment, WaitsForAll: true}
	cutOffNodes := func(nodes ...*clusterNode) {
		for _, n := range nodes {
			n.isPeerUnreachable = func(peer network.Collector) bool { return peer.Name == "keeper-1" }
		}
		c.advanceBy(5 * time.Second)
	}
	cutOffNodes(c.nodes[1:]...)
	nodetest.RequireRefusal(t, c.sendToNode(1, 0, request), "answers another")
	cutOffNodes(c.nodes[0])
	if answer := c.sendToNode(1, 0, request); answer != nil {
		t.Errorf("the answer is %v while no node reaches the keeper, expected the request to wait", answer)
	}
}

func TestRestartingNodeBesideADeadOneMovesTheDeadlineOnlyTwice(t *testing.T) {
	c := newCluster(t, 5)
	c.describeRound()
	c.enrollRelays()
	c.advanceTo(c.round.Times.GetEndTime())
	c.sendReports(0x7f)
	c.stopNode(4)
	limit := c.round.GetReportDeadline().Add(3 * c.Measurement.Schedule.ReportGrace)
	for c.runtime.Now().Before(limit) {
		c.stopNode(3)
		c.advanceBy(2 * time.Second)
		c.startNode(3, c.nodes[3].store)
		c.advanceBy(2 * time.Second)
	}
	if len(c.proposals) != 1 {
		t.Errorf("the keepers have %d proposals three grace periods after the deadline, expected 1", len(c.proposals))
	}
}
