package keeper_test

import (
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestKeeperNamesTheTallyNodesThatAnswerIt(t *testing.T) {
	f := newFixture(t, 0)
	listSets := func() []protocol.TallyNodeSet {
		return nodetest.RequireAnswer[protocol.SyncResponse](t, f.sendRequest(new(protocol.SyncRequest))).Keeper.ReachableTallyNodes
	}
	answering := listSets()
	expected := []protocol.TallyNodeSet{{Tally: f.Generations[0].Tally.PublicKey, Slots: 1}}
	f.startKeeper(f.runtime.Now())
	if unpolled := listSets(); !slices.Equal(answering, expected) || len(unpolled) > 0 {
		t.Errorf("the nodes are %v, and %v before the first poll; expected %v and none", answering, unpolled, expected)
	}
}
