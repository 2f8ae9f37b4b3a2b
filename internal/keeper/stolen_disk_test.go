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
		forgedRun := protocol.NodeRun{Slot: 2, ID: 1, Secret: "invented"}
		disclosedRun := nodetest.RequireAnswer[protocol.SyncResponse](t, c.sendAsSibling(2, &protocol.SyncRequest{Sibling: &forgedRun})).Run
		genuine := c.nodes[2].GetLedger().GetRun()
		if hasBallot {
			c.castLoneBallot(0, c.buildProposal())
		}
		c.nodes[1].isStopped = true
		c.nodes[2].isStopped = true
		for _, run := range []protocol.NodeRun{{Slot: 2}, forgedRun, disclosedRun, genuine} {
			poll := &protocol.ReplicaPoll{NeedsBallot: true, Key: c.round.RoundKeyDigests[0], Epoch: info.Epoch, Recipient: recipient}
			request := &protocol.ReplicaRequest{Times: c.round.Times, Run: run, Sender: protocol.ReplicaState{Placement: *info.Placement}, Poll: poll}
			answer := c.sendAsSibling(0, request)
			if run != genuine {
				nodetest.RequireRefusal(t, answer, "has not reached the sender")
			} else if response := nodetest.RequireAnswer[protocol.ReplicaResponse](t, answer); response.Share == nil && response.Ballot == nil {
				t.Errorf("with a ballot: %t, the process at the address of slot 2 gets neither a share nor a ballot", hasBallot)
			}
		}
	}
}

// Nodes 0 and 1 have ballots for different proposals. With the share of node 2, the sender could complete both, and the two sums
// would differ by one relay's masks.
func TestOneDiskCompletesNoBallot(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	info := c.getKeyInfo(2)
	stolenKeys := nodetest.NewRoundKeys(c.nodes[2].keys.Clone())
	c.castLoneBallot(0, c.buildProposal())
	c.nodes[1].isStopped = true
	c.nodes[2].isStopped = true
	ballot := c.listBallots(0)[0]
	pieces, err := stolenKeys.DeriveSumKey(info.KeyID, 2, ballot.Proposal)
	assert.RequireNoError(t, err)
	sender := protocol.ReplicaState{Placement: *info.Placement, Ballot: ballot.Proposal, SumKey: pieces, BallotEpoch: info.Epoch}
	response := c.sendAsSibling(0, &protocol.ReplicaRequest{Times: c.round.Times, Run: protocol.NodeRun{Slot: 2}, Sender: sender, Poll: new(protocol.ReplicaPoll)})
	if c.listBallots(0)[0].IsChosen() {
		t.Error("node 0 can decrypt its sum, although no process at a sibling's address has given up a share")
	}
	nodetest.RequireRefusal(t, response, "has not reached the sender")
}

// Such a node takes its siblings' addresses from other collectors, whose record may stem from a stolen disk.
func TestNodeWhoseFilesPrecedeTheGrowthErasesItsSecrets(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	keys := c.nodes[0].keys
	c.restartNode(0, disk{nodetest.NewStore(), keys})
	if len(c.listKeyFiles(0)) == 0 {
		t.Fatal("a node that has installed its siblings' addresses has erased its share")
	}
	c.setAddressCount(1)
	c.restartNode(0, disk{nodetest.NewStore(), keys})
	escrowKeys := readKeyDirectory(nodetest.EscrowKeyDirectory, c.listDisks([]int{0}))
	if shares := c.listKeyFiles(0); len(shares) > 0 || len(escrowKeys) > 0 {
		t.Errorf("the node has %d shares and %d escrow keys, expected none", len(shares), len(escrowKeys))
	}
}

// A refusal would let the sender hold enrollments without the chains of a sibling that runs.
func TestPollOfARestartedNodeWaitsForASlowAdmission(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	sender := protocol.ReplicaState{Placement: *c.getKeyInfo(2).Placement}
	c.restartNode(2, c.nodes[2].disk)
	c.nodes[2].isPaused = true
	var answer protocol.Message
	request := &protocol.ReplicaRequest{Times: c.round.Times, Run: c.nodes[2].GetLedger().GetRun(), Sender: sender, Poll: new(protocol.ReplicaPoll)}
	c.nodes[0].Handle(c.GetKeeperKey(0).Public(), request, func(message protocol.Message) { answer = message })
	c.runFor(c.nodes[0].GetLedger().GetTiming().SyncTimeout / 2)
	c.nodes[2].isPaused = false
	c.runFor(clockTick)
	nodetest.RequireAnswer[protocol.ReplicaResponse](t, answer)
}
