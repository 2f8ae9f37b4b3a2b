package keeper_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func (c *cluster) sendAsSibling(slot int, request protocol.Message) (response protocol.Message) {
	c.nodes[slot].Handle(c.GetKeeperKey(0).Public(), request, func(answer protocol.Message) { response = answer })
	c.runFor(recoveryTime)
	return response
}

// The sender has the disk of node 2, and whatever the nodes tell a holder of the identity key.
func TestOneDiskObtainsNoSecretFromARunningSibling(t *testing.T) {
	for _, hasBallot := range []bool{false, true} {
		c := newEnrolledCluster(t, 1)
		info := c.getKeyInfo(2)
		recipient, err := nodetest.NewRoundKeys(c.nodes[2].keys.Clone()).GetRecipient(info.KeyID)
		assert.RequireNoError(t, err)
		invented := protocol.NodeRun{Slot: 2, ID: 1, Secret: "invented"}
		overheard := nodetest.RequireAnswer[protocol.SyncResponse](t, c.sendAsSibling(2, &protocol.SyncRequest{Sibling: &invented})).Run
		genuine := c.nodes[2].GetLedger().GetRun()
		if hasBallot {
			c.castLoneBallot(0, c.buildProposal())
		}
		c.nodes[1].isStopped = true
		c.nodes[2].isStopped = true
		for _, run := range []protocol.NodeRun{{Slot: 2}, invented, overheard, genuine} {
			poll := &protocol.ReplicaPoll{Run: run, NeedsBallot: true, Key: c.round.RoundKeyDigests[0], Epoch: info.Epoch, Recipient: recipient}
			request := &protocol.ReplicaRequest{Times: c.round.Times, Sender: protocol.ReplicaState{Placement: *info.Placement}, Poll: poll}
			response := nodetest.RequireAnswer[protocol.ReplicaResponse](t, c.sendAsSibling(0, request))
			if hasSecret := response.Share != nil || response.Ballot != nil; hasSecret != (run == genuine) {
				t.Errorf("with a ballot: %t, the run %+v gets a share or ballot: %t", hasBallot, run, hasSecret)
			}
		}
	}
}
