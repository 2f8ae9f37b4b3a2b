package admin

import (
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

// Nodes 1 and 2 store the withdrawal while the restored node 0 is stopped, and are lost before it reaches them.
func TestLossOfAnUnreachedMajorityUndoesNoWithdrawal(t *testing.T) {
	decision := pendingDecisions[0]
	k := newReplicatedKeeper(t)
	assert.RequireNoError(t, decision.decide(k))
	backupPath := k.createBackup()
	k.stopNodes(0, 1, 2)
	k.restoreNode(backupPath)
	decision.expectInForce(k, false, 0)
	// The repeated approval is stored even if the command fails for lack of a majority.
	_ = decision.decide(k)
	decision.expectInForce(k, true, 0)
	k.stopNodes(0)

	k.startNodes(1, 2)
	majority := *k
	majority.nodes = k.nodes[1:]
	assert.RequireNoError(t, decision.withdraw(&majority))
	k.pollSiblings()
	decision.expectInForce(k, false, 1, 2)
	k.stopNodes(1, 2)

	k.startNodes(0)
	k.replaceNode(1, 0)
	k.pollSiblings()
	decision.expectInForce(k, false, 0, 1)
}
