package tally_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The predecessor is the first coordinator. It is paused while its successor joins, and then only makes calls.
func TestPredecessorAtTheSameAddressStops(t *testing.T) {
	c := newReportingCluster(t, 3)
	c.sendReports(0x0f)
	predecessor := c.nodes[0]
	c.startNode(0, nodetest.NewStore())
	c.advanceBy(2 * time.Second)
	c.sendReports(0x70)
	c.nodes = append(c.nodes, predecessor)
	c.advanceBy(3 * time.Second)
	nodetest.RequireRefusal(t, c.sendToNode(3, 7, c.contributions[7].Report), "has replaced this one")
	for index, n := range c.nodes {
		isReported := slices.ContainsFunc(n.tally.GetHealth().Problems, func(problem node.Problem) bool { return problem.Kind == node.SettingsInvalid })
		if isReported != (n == predecessor) {
			t.Errorf("run %d reports its replacement: %t", index, isReported)
		}
	}
	predecessor.isCallLost = func(request protocol.Message) bool {
		switch request.(type) {
		case *protocol.SyncRequest, *protocol.FetchRequest, *protocol.ProgressRequest:
		default:
			t.Errorf("the predecessor sends %T", request)
		}
		return false
	}
	c.requireTotal(0x7f)
}

// No request about the round's registers would reach the evicted node before the loss of its peer.
func TestNodeWhoseAddressReturnsJoinsAgainAtOnce(t *testing.T) {
	c := newReportingCluster(t, 3)
	original := c.nodes[0]
	c.startNode(0, nodetest.NewStore())
	c.advanceBy(2 * time.Second)
	c.nodes[0] = original
	c.advanceBy(3 * time.Second)
	c.stopNode(1)
	c.sendReports(0xff)
	c.requireTotal(0xff)
}

// A relay stays at a node for as long as that says that its report is pending.
func TestSupersededNodeShowsNoPendingReport(t *testing.T) {
	c := newReportingCluster(t, 3)
	predecessor := c.nodes[0]
	predecessor.isCallPending = func(request protocol.Message) bool {
		_, isRegisterRequest := request.(*protocol.RegisterRequest)
		return isRegisterRequest
	}
	if answer := c.sendToNode(0, 7, c.contributions[7].Report); answer != nil || !c.getRoundStatus(0, 7).IsReportPending {
		t.Fatalf("the answer is %v, expected none and a pending report", answer)
	}
	c.startNode(0, nodetest.NewStore())
	c.advanceBy(2 * time.Second)
	c.nodes = append(c.nodes, predecessor)
	c.advanceBy(3 * time.Second)
	if c.getRoundStatus(3, 7).IsReportPending {
		t.Error("the superseded node shows the report as pending")
	}
}
