package keeper_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func buildResultReservation(summary byte) *protocol.ResultReservation {
	return &protocol.ResultReservation{Round: roundID, Summary: codec.Digest{summary}}
}

// Node 2 misses the first reservation, and node 1 restarts.
func TestNodesOfAKeeperAcceptOneResult(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	c.requireRelease(0, c.buildProposal())
	c.setIsolated(2, true)
	nodetest.RequireAnswer[protocol.Confirmation](t, c.sendRequest(0, buildResultReservation(1)))
	c.setIsolated(2, false)
	c.nodes[0].isStopped = true
	c.restartNode(1, c.nodes[1].disk)
	c.runFor(recoveryTime)
	nodetest.RequireRefusal(t, c.sendRequest(2, buildResultReservation(2)), "has accepted another result")
}

func TestKeeperAcceptsAResultWithAnyTwoNodes(t *testing.T) {
	for stoppedSlot := range nodeCount {
		c := newEnrolledCluster(t, 1)
		c.requireRelease(0, c.buildProposal())
		c.nodes[stoppedSlot].isStopped = true
		nodetest.RequireAnswer[protocol.Confirmation](t, c.sendRequest((stoppedSlot+1)%nodeCount, buildResultReservation(1)))
	}
}

// The keeper grows after the round's key is created, so node 0 runs the round alone.
func TestOnlyFirstNodeAcceptsTheResultOfAWholeKey(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.describeRound(0)
	c.setAddressCount(nodeCount)
	c.startNode(1, newDisk())
	c.startNode(2, newDisk())
	c.runFor(recoveryTime)
	nodetest.RequireRefusal(t, c.sendRequest(1, buildResultReservation(2)), "has not joined")
	c.nodes[1].isStopped, c.nodes[2].isStopped = true, true
	nodetest.RequireAnswer[protocol.Confirmation](t, c.sendRequest(0, buildResultReservation(1)))
}
