package ledger_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestConcurrentPendingSetsOfTheTallysNodesAreCombined(t *testing.T) {
	c := newCluster(t, 3)
	round := c.peers.BuildRound(t, roundID)
	assert.RequireNoError(t, c.nodes[0].Merge(&protocol.Evidence{Round: roundID, Descriptor: &round.Signed}))
	c.runFor(3 * time.Second)
	storedCount := 0
	for slot, n := range c.nodes[:3] {
		n.StorePendingSet(roundID, protocol.PendingSet{Descriptor: round.Digest, Conflicts: []int{slot}}, func(err error) {
			assert.RequireNoError(t, err)
			storedCount++
		})
	}
	c.runFor(3 * time.Second)
	for _, n := range c.nodes {
		if conflicts := n.Get(roundID).PendingSet.Conflicts; storedCount != 3 || !slices.Equal(conflicts, []int{0, 1, 2}) {
			t.Errorf("%s has the conflicts %d after %d writes, expected all of 3", n.address, conflicts, storedCount)
		}
	}
}

func TestLateDisputeOfACachedRoundSurvivesARestartAndReachesAnEmptyNode(t *testing.T) {
	f := newCacheFixture(t, cacheBatchSize)
	expected, err := f.source.ReadResult(roundID)
	assert.RequireNoError(t, err)
	sets := []protocol.PendingSet{{Descriptor: f.source.LoadIncludedSet(roundID).Descriptor, Conflicts: []int{-1, 3, nodetest.RelayCount}}}
	f.source.Get(roundID).SignPendingSet(f.peers.GetKeeperKey(0), &sets[0])
	assert.ExpectError(t, f.source.Merge(&protocol.Evidence{Round: roundID, PendingSets: sets}), "signature")
	f.source.Get(roundID).SignPendingSet(f.peers.GetTallyKey(), &sets[0])
	f.mergeEvidence(&protocol.Evidence{Round: roundID, PendingSets: sets})
	f.catchUp(f.reopenLedger())
	empty := openCollector(f.peers, nodetest.NewStore())
	f.catchUp(empty)
	for _, c := range []*collector{f.reopenLedger(), empty} {
		actual, err := c.ReadResult(roundID)
		assert.RequireNoError(t, err)
		if disputes := c.Get(roundID).LateDisputes; !slices.Equal(disputes, []int{3}) || !bytes.Equal(actual, expected) {
			t.Errorf("the late disputes are %d, expected relay 3 and an unchanged result", disputes)
		}
	}
}

func TestPendingSetThatIsNotStoredNamesTheKeepersThatAreDown(t *testing.T) {
	c := newCluster(t, 1)
	round := c.peers.BuildRound(t, roundID)
	assert.RequireNoError(t, c.nodes[0].Merge(&protocol.Evidence{Round: roundID, Descriptor: &round.Signed}))
	c.findNode("keeper-1/0").isDown, c.findNode("keeper-2/0").isDown = true, true
	c.runFor(3 * time.Second)
	var err error
	c.nodes[0].StorePendingSet(roundID, protocol.PendingSet{Descriptor: round.Digest, Conflicts: []int{0}}, func(outcome error) { err = outcome })
	c.runFor(time.Second)
	for _, name := range []string{"keeper-1", "keeper-2"} {
		assert.ExpectError(t, err, name+" has not stored the set: the poll of node 0 has failed")
	}
}
