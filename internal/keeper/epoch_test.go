package keeper_test

import (
	"errors"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestReplacedDisksAndOfflineDiskGiveNoKey(t *testing.T) {
	for _, replacedSlots := range [][]int{{2}, {2, 2}, {2, 1}, {0, 1, 2}} {
		c := newEnrolledCluster(t, 1)
		var replacedFiles [][]byte
		for _, slot := range replacedSlots {
			replacedFiles = append(replacedFiles, c.listReadableShares(slot)...)
			c.restartNode(slot, newDisk())
			c.runFor(recoveryTime)
		}
		c.nodes[1].isStopped = true
		c.requireRelease(2, c.buildProposal())
		if nodetest.CanRebuildKey(append(replacedFiles, c.listReadableShares(0, 1, 2)...)...) {
			t.Errorf("the former disks of slots %v and the offline one give the key after the vote", replacedSlots)
		}
	}
}

// A joiner's request reaches node 0 alone, between the agreement and the ballots.
func TestHoldersInDifferentEpochsCompleteEachOthersBallots(t *testing.T) {
	for _, castingSlots := range [][]int{{0}, {1}, {0, 1}} {
		c := newEnrolledCluster(t, 1)
		c.nodes[2].isStopped = true
		proposal := c.buildProposal()
		for _, slot := range castingSlots {
			c.nodes[slot].Handle(c.Generations[0].Tally.PublicKey, c.buildAdvance(proposal, 0), func(protocol.Message) {})
		}
		deliveries := c.tasks
		c.tasks = nil
		for _, delivery := range deliveries {
			delivery.run()
		}
		joiner := c.getKeyInfo(2)
		poll := &protocol.ReplicaPoll{Key: c.round.RoundKeyDigests[0], Epoch: joiner.Epoch.ComputeNext(2)}
		request := &protocol.ReplicaRequest{Times: c.round.Times, Run: c.nodes[2].GetLedger().GetRun(), Sender: protocol.ReplicaState{Placement: *joiner.Placement}, Poll: poll}
		c.nodes[0].Handle(c.GetKeeperKey(0).Public(), request, func(protocol.Message) {})
		if c.getKeyInfo(0).Epoch != poll.Epoch || c.getKeyInfo(1).Epoch != joiner.Epoch {
			t.Fatal("node 0 is not one epoch ahead of node 1")
		}
		c.setIsolated(0, true)
		if c.runUntilIdle(); len(c.listBallots(0, 1)) != len(castingSlots) {
			t.Fatalf("there are %d ballots, expected %d", len(c.listBallots(0, 1)), len(castingSlots))
		}
		c.setIsolated(0, false)
		for slot := range 2 {
			c.restartNode(slot, c.nodes[slot].disk)
		}
		c.runFor(recoveryTime)
		for slot := range 2 {
			c.requireRelease(slot, proposal)
		}
	}
}

func (c *cluster) getKeyInfo(slot int) node.RoundKeyInfo {
	infos, err := c.nodes[slot].roundKeys.List()
	assert.RequireNoError(c.t, err)
	return infos[0]
}

func TestVoteSurvivesJoinAndRestartsAfterAnyTask(t *testing.T) {
	for seed := range uint64(150) {
		c := newEnrolledCluster(t, seed)
		for range 1 + seed%2 {
			c.restartNode(2, newDisk())
			c.advanceClock()
			c.runTasks(c.random.IntN(150))
		}
		for slot := range 1 + c.random.IntN(2) {
			c.startRequest(c.nodes[slot], c.buildAdvance(c.buildProposal(), 0), func(protocol.Message) {})
		}
		c.runTasks(c.random.IntN(30))
		c.nodes[2].isStopped = true
		for slot := range 2 {
			c.restartNode(slot, c.nodes[slot].disk)
		}
		c.runFor(recoveryTime)
		c.requireRelease(int(seed/2%2), c.buildProposal())
	}
}

// The refresh voids the predecessor's share, but only its incarnation keeps it from a release or an abort.
func TestPredecessorGetsNoAcceptanceThatNeedsNoShare(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	predecessor := protocol.ReplicaState{Placement: *c.getKeyInfo(2).Placement, IsMember: true}
	c.restartNode(2, newDisk())
	c.runFor(recoveryTime)
	c.requireRelease(0, c.buildProposal())
	var answer protocol.Message
	request := &protocol.ReplicaRequest{Times: c.round.Times, Run: c.nodes[2].GetLedger().GetRun(), Sender: predecessor, IsRelease: true}
	c.nodes[0].Handle(c.GetKeeperKey(0).Public(), request, func(message protocol.Message) { answer = message })
	nodetest.RequireRefusal(t, answer, "has been replaced")
}

// removeEpochs restarts a slot with shares that look like those of v0.2.0.
func (c *cluster) removeEpochs(slot int) {
	keys := c.nodes[slot].keys
	names, err := keys.List(nodetest.KeyDirectory)
	assert.RequireNoError(c.t, err)
	for _, name := range names {
		var file struct {
			Info   node.RoundKeyInfo
			Secret []byte
		}
		content, err := keys.Read(nodetest.KeyDirectory + "/" + name)
		assert.RequireNoError(c.t, errors.Join(err, codec.Decode(content, &file)))
		file.Info.Epoch = keyshare.Epoch{}
		assert.RequireNoError(c.t, keys.Write(nodetest.KeyDirectory+"/"+name, codec.Encode(file)))
	}
	c.restartNode(slot, c.nodes[slot].disk)
}

// Such a key needs no refresh, which would take both siblings too.
func TestOneHolderGivesNoShareOfAKeyWithoutEpoch(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	for slot := range nodeCount {
		c.removeEpochs(slot)
	}
	c.runFor(recoveryTime)
	c.setIsolated(1, true)
	c.restartNode(2, newDisk())
	if c.runFor(recoveryTime); len(c.listKeyFiles(2)) > 0 {
		t.Fatal("node 2 has a share, although its predecessor may have voted with node 1")
	}
	c.setIsolated(1, false)
	if c.runFor(recoveryTime); len(c.listKeyFiles(2)) == 0 {
		t.Error("node 2 has no share from both holders")
	}
}
