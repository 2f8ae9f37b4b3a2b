package keeper_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestKeeperNamesTheTallyNodesThatAnswerIt(t *testing.T) {
	f := newFixture(t, 0)
	getSlots := func() uint32 {
		return nodetest.RequireAnswer[protocol.SyncResponse](t, f.sendRequest(new(protocol.SyncRequest))).Keeper.ReachableTallySlots
	}
	answeringSlots := getSlots()
	f.startKeeper(f.runtime.Now())
	if unpolledSlots := getSlots(); answeringSlots != 1 || unpolledSlots != 0 {
		t.Errorf("the slots are %b, and %b before the first poll; expected 1 and 0", answeringSlots, unpolledSlots)
	}
}
