package keeper_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node/nodetest"
)

func TestNodesAddedToTheNetworkFileSplitNoKeyWithoutFirstNode(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.describeRound(0)
	c.nodes[0].isStopped = true
	c.Generations[0].Keepers[0].Address, c.Generations[0].Keepers[0].OtherAddresses = formatAddress(0), []string{formatAddress(1), formatAddress(2)}
	c.settings = c.BuildSettings()
	c.startNode(1, newDisk())
	c.startNode(2, newDisk())
	c.runFor(recoveryTime)
	nodetest.RequireRefusal(t, c.sendRequest(1, c.buildKeyRequest()), "node 0 alone")
}

// canVoteAfterAbsencesInTurn grows a keeper, and isolates node 1 after contactDuration. Node 2 stops before its return.
func canVoteAfterAbsencesInTurn(t *testing.T, contactDuration time.Duration) bool {
	c := newCluster(t, 1, 1)
	c.setAddressCount(nodeCount)
	c.startNode(1, newDisk())
	if contactDuration > 0 {
		c.runFor(contactDuration)
	}
	c.setIsolated(1, true)
	c.startNode(2, newDisk())
	c.runFor(recoveryTime)
	c.describeRound(0)
	c.enrollRelays(0)
	c.runFor(roundID.Time().Sub(c.now))
	c.nodes[2].isStopped = true
	c.setIsolated(1, false)
	c.sendRequest(1, c.buildAdvance(nil, 0))
	c.runFor(recoveryTime)
	c.sendRequest(0, c.buildAdvance(c.buildProposal(), 0))
	return c.nodes[0].GetLedger().Get(roundID).Inventory.Votes.Has(0)
}

func TestAddedNodeThatHasAnsweredOneSiblingObtainsItsShare(t *testing.T) {
	if !canVoteAfterAbsencesInTurn(t, clockTick) {
		t.Error("nodes 0 and 1 do not vote")
	}
}

func TestAddedNodeThatIsCutOffAtItsFirstStartCostsNoRound(t *testing.T) {
	if !canVoteAfterAbsencesInTurn(t, 0) {
		t.Error("nodes 0 and 1 run with their disks, and do not vote")
	}
}
