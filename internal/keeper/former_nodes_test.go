package keeper_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The keeper has been resumed on other machines, which hold the round's key. A restored tally still has the former addresses.
func TestFormerNodesOfAResumedKeeperSignNoAbortVote(t *testing.T) {
	for _, isResumed := range []bool{false, true} {
		c := newCluster(t, 1, nodeCount)
		for slot := 0; slot < nodeCount && isResumed; slot++ {
			resumed := network.SignMembership(c.GetKeeperKey(0), nodeCount+1, []string{"new-0:1", "new-1:1", "new-2:1"})
			c.sendRequest(slot, &protocol.SyncRequest{Membership: &protocol.CollectorMembership{Collector: c.GetKeeperKey(0).Public(), Membership: resumed}})
		}
		c.adoptRound(0, c.SignRound(t, c.DraftDescriptor(t, roundID)))
		c.runFor(roundID.Time().Sub(c.now) + clockTick)
		c.sendRequest(0, c.buildAdvance(nil, 0))
		if cause := c.getAbortCause(0); (cause == "") != isResumed {
			t.Errorf("isResumed is %t, and the abort vote at the tally's request has the cause %q", isResumed, cause)
		}
		c.runFor(c.round.Times.GetExpiryTime().Sub(c.now) + 10*clockTick)
		if cause := c.getAbortCause(0); (cause == "") != isResumed {
			t.Errorf("isResumed is %t, and the abort vote after the expiry has the cause %q", isResumed, cause)
		}
	}
}
