package keeper_test

import (
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func (c *cluster) isReportedBlocked(slot int) bool {
	return slices.Contains(nodetest.RequireAnswer[protocol.SyncResponse](c.t, c.sendRequest(slot, new(protocol.SyncRequest))).Keeper.BlockedRounds, roundID)
}

func TestRoundIsReportedBlockedOnceTwoNodesLackTheKey(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	c.nodes[2].isStopped = true
	c.runFor(recoveryTime)
	if c.isReportedBlocked(0) || c.isReportedBlocked(1) {
		t.Error("the round is reported blocked while two nodes hold the key")
	}
	c.restartNode(1, newDisk())
	c.sendRequest(1, c.buildAdvance(nil, 0))
	c.runFor(recoveryTime)
	if !c.isReportedBlocked(0) || !c.isReportedBlocked(1) {
		t.Error("the round is not reported blocked while one node holds the key")
	}
}

func TestCutLinkIsNoLostKey(t *testing.T) {
	c := newCluster(t, 1, nodeCount)
	c.isCut[0][1], c.isCut[1][0] = true, true
	c.runFor(recoveryTime)
	c.describeRound(0)
	c.sendRequest(1, c.buildAdvance(nil, 0))
	c.runFor(recoveryTime)
	if health := c.nodes[1].GetHealth(); hasProblem(health, node.RoundKeyLost) || !hasProblem(health, node.RedundancyLost) {
		t.Errorf("problems are %v, expected lost redundancy and no lost key", health.Problems)
	}
}

func TestSiblingWithoutAnswerIsReportedBeforeItsPollFails(t *testing.T) {
	c := newCluster(t, 1, nodeCount)
	c.nodes[2].isPaused = true
	c.restartNode(0, c.nodes[0].disk)
	c.runUntilIdle()
	if health := c.nodes[0].GetHealth(); !hasProblem(health, node.RedundancyLost) {
		t.Errorf("problems are %v, expected lost redundancy", health.Problems)
	}
}

func TestNodeWithoutPartsReportsNoCounts(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.describeRound(0)
	c.enrollRelays(0)
	c.setAddressCount(nodeCount)
	c.startNode(1, newDisk())
	c.startNode(2, newDisk())
	c.runFor(recoveryTime)
	for slot, expected := range []int{nodetest.RelayCount, 0, 0} {
		if progress := c.nodes[slot].GetHealth().Rounds[0]; progress.ListedCount != expected || progress.EnrolledCount != expected {
			t.Errorf("node %d reports %+v, expected %d listed and enrolled relays", slot, progress, expected)
		}
	}
}
