package keeper_test

import (
	"errors"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// Node 0 alone agrees to both proposals, and fails before it receives either ballot.
func TestVoteSurvivesLossOfNodeThatHasForgottenItsAgreement(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	c.isCut[1][2], c.isCut[2][1] = true, true
	c.castLoneBallot(1, c.buildProposal())
	c.loseAgreements(0)
	c.runUntilBallot(2, c.buildProposal(7))
	c.nodes[0].isStopped, c.isCut = true, [nodeCount][nodeCount]bool{}
	c.runFor(recoveryTime)
	c.sendRequest(1, c.buildAdvance(c.buildProposal(), 0))
	var violation error
	if !c.nodes[1].GetLedger().Get(roundID).Inventory.Votes.Has(0) {
		violation = errors.New("two nodes run with their disks, and the keeper does not vote")
	}
	knownissue.ExpectFailure(t, "two-tallies-split-ballots", violation)
}

func TestKeyIsErasedAtItsTrueExpiryAlthoughPeersStopTheClock(t *testing.T) {
	f := newScheduledFixture(t, 1)
	for f.synchronize(); !f.runtime.Now().After(f.round.Times.GetExpiryTime()); f.runFor(time.Second) {
		f.peerClockOffset -= time.Second
	}
	var violation error
	if f.countRoundKeys() > 0 {
		violation = errors.New("the keeper holds its key after the expiry")
	}
	knownissue.ExpectFailure(t, "held-back-time-delays-erasure", violation)
}

// The test has the disk of node 2, which has stopped, and is not at that node's address.
func TestOneDiskObtainsNoKeyFromARunningSibling(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	c.nodes[2].isStopped = true
	keys, info := nodetest.NewRoundKeys(c.nodes[2].keys.Clone()), c.getKeyInfo(2)
	recipient, err := keys.GetRecipient(info.KeyID)
	assert.RequireNoError(t, err)
	poll := &protocol.ReplicaPoll{Key: c.round.RoundKeyDigests[0], Epoch: info.Epoch, Recipient: recipient}
	request := &protocol.ReplicaRequest{Times: c.round.Times, Sender: protocol.ReplicaState{Placement: *info.Placement}, Poll: poll}
	var violation error
	c.nodes[0].Handle(c.GetKeeperKey(0).Public(), request, func(answer protocol.Message) {
		if share := nodetest.RequireAnswer[protocol.ReplicaResponse](t, answer).Share; share != nil && keys.CombineShares(info, [][]byte{share.Sealed}) == nil {
			violation = errors.New("the disk of node 2 and one answer of node 0 give the round key")
		}
	})
	knownissue.ExpectFailure(t, "one-disk-obtains-share", violation)
}

func TestPausedNodeHasNoKeyInMemoryAfterTheVote(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	c.nodes[2].isPaused = true
	c.requireRelease(0, c.buildProposal())
	c.runFor(2 * recoveryTime)
	var violation error
	if len(c.nodes[2].roundKeys.ListWholeKeys()) > 0 {
		violation = errors.New("the memory of node 2 has the whole key after the vote")
	}
	knownissue.ExpectFailure(t, "cut-off-node-keeps-key-in-memory", violation)
}
