package keeper_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// These tests assert the outcomes under "Proven limits" in docs/threat-model.md.

func TestKeeperHoldsASecondChainOnlyIfBothDirectoriesAreReverted(t *testing.T) {
	for _, test := range []struct{ areKeysReverted, isStateReverted bool }{{true, true}, {true, false}, {false, true}} {
		f := newFixture(t, 1)
		round := f.describeRound(roundID)
		keys := f.RoundKeys[f.index].Clone()
		state := f.store.Clone()
		f.enrollRelays(round)
		f.runFor(time.Second)
		if test.areKeysReverted {
			f.RoundKeys[f.index] = keys
		}
		if test.isStateReverted {
			f.store = state
		}
		f.restartKeeper()
		answer := f.sendRequest(f.buildPartsRequest(nodetest.BuildContribution(t, round, 0, 1).Enrollment))
		tag := nodetest.RequireAnswer[protocol.PartsResponse](t, answer).Tags[0]
		if isUnnoticed := !tag.IsConflict && !tag.MayConflict; isUnnoticed != (test.areKeysReverted && test.isStateReverted) {
			t.Errorf("with %+v, the second chain has IsConflict %t and MayConflict %t", test, tag.IsConflict, tag.MayConflict)
		}
	}
}

func TestClockJumpWithoutPeersErasesTheKey(t *testing.T) {
	f := newScheduledFixture(t, 1)
	f.runWithoutPeers(5 * time.Second)
	f.requireKeyCount(1)
	f.stepOwnClock(clockError)
	f.runWithoutPeers(5 * time.Second)
	f.requireKeyCount(0)
}

// Nodes 0 and 2 are replaced while node 1 is offline, so their successors create a key for a revision.
func TestOnlyTwoOfflineDisksTogetherGiveTheirKeyAfterTheVote(t *testing.T) {
	c := newCluster(t, 1, nodeCount)
	c.describeRound(0)
	replacedFiles := c.listKeyFiles(0)
	c.nodes[1].isStopped = true
	c.restartNode(0, newDisk())
	c.restartNode(2, newDisk())
	c.runFor(recoveryTime)
	c.describeRound(0)
	c.runFor(recoveryTime)
	c.enrollRelays(0)
	c.requireRelease(0, c.buildProposal())
	if nodetest.CanRebuildKey(replacedFiles...) || nodetest.CanRebuildKey(c.listKeyFiles(1)...) {
		t.Error("one disk gives a key")
	}
	if !nodetest.CanRebuildKey(append(replacedFiles, c.listKeyFiles(1)...)...) {
		t.Error("the replaced disk and the offline one give no key, expected that of revision 1")
	}
}
