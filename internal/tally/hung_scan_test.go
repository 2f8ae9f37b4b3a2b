package tally_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Nodes 1 to 3 of seven answer the coordinator's polls, and none of its scans.
func TestClosingScanSkipsTheNodesThatLeftThePreviousOneUnanswered(t *testing.T) {
	c := newReportingCluster(t, 7)
	c.sendReports(0x7f)
	c.advanceTo(c.round.GetReportDeadline().Add(-time.Millisecond))
	coordinator := c.nodes[0]
	isToHungNode, closingCount := false, 0
	addresses := c.Generations[0].Tally.ListAddresses()
	// isPeerUnreachable sees each request just before isCallPending does.
	coordinator.isPeerUnreachable = func(peer network.Collector) bool {
		isToHungNode = slices.Contains(addresses[1:4], peer.Address)
		return false
	}
	coordinator.isCallPending = func(request protocol.Message) bool {
		scan, isScan := request.(*protocol.ShardRequest)
		if isScan && isToHungNode && scan.Closes {
			closingCount++
		}
		return isScan && isToHungNode
	}
	for _, n := range c.nodes[1:] {
		n.isCallPending = func(request protocol.Message) bool {
			_, isScan := request.(*protocol.ShardRequest)
			return isScan
		}
	}
	if c.requireTotal(0x7f); closingCount > 0 {
		t.Errorf("the closing scan has sent %d requests to hung nodes, expected none", closingCount)
	}
}
