package keeper_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/node/nodetest"
)

func TestNodesAddedToTheNetworkFileSplitNoKeyWithoutFirstNode(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.describeRound(0)
	c.nodes[0].isStopped = true
	c.Chain[0].Keepers[0].Address, c.Chain[0].Keepers[0].OtherAddresses = formatAddress(0), []string{formatAddress(1), formatAddress(2)}
	c.settings = c.BuildSettings()
	c.startNode(1, newDisk())
	c.startNode(2, newDisk())
	c.runFor(recoveryTime)
	nodetest.RequireRefusal(t, c.sendRequest(1, c.buildKeyRequest()), "node 0 alone")
}
