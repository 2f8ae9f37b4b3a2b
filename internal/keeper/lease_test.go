package keeper_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/keeper"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// leasedKeys records when the latest lease ends.
type leasedKeys struct {
	node.RoundKeys
	runtime  node.Runtime
	leaseEnd time.Time
}

func (l *leasedKeys) RenewLeases(_ protocol.RoundID, duration time.Duration) {
	l.leaseEnd = l.runtime.Now().Add(duration)
}

func TestRunningKeeperHoldsAShortLeaseAtAllTimes(t *testing.T) {
	f := newScheduledFixture(t, 1)
	keys := &leasedKeys{RoundKeys: f.RoundKeys[f.index], runtime: f.runtime}
	f.keeper = keeper.New(f.env, keys)
	for range 100 {
		if remaining := keys.leaseEnd.Sub(f.runtime.Now()); remaining <= 0 || remaining > 30*time.Second {
			t.Fatalf("%s of the lease remain, expected up to 30s", remaining)
		}
		f.runFor(time.Second)
	}
}

func TestRoundsThatAwaitTheirExpiryKeepNoKeyLoadedAndStillVote(t *testing.T) {
	c := newCluster(t, 1, nodeCount)
	c.Measurement.Schedule.PublishTimeout = time.Hour
	c.setAddressCount(nodeCount)
	c.describeRound(0)
	c.enrollRelays(0)
	for index := range protocol.RoundID(node.MaxActiveRoundCount + 2) {
		c.now = c.now.Add(time.Minute - 2*clockTick)
		c.runFor(2 * clockTick)
		descriptor := c.DraftDescriptor(t, roundID+60*(index+1))
		request := &protocol.RoundKeyRequest{Round: descriptor.Round, Measurement: c.Measurement.ComputeDigest()}
		descriptor.RoundKeys[0] = nodetest.RequireAnswer[protocol.RoundKeyResponse](t, c.sendRequest(0, request)).PublicKey
		round := c.SignRound(t, descriptor)
		c.sendRequest(0, &protocol.AdvanceRequest{Inventory: protocol.Inventory{Times: round.Times}, Evidence: protocol.Evidence{Round: round.ID, Descriptor: &round.Signed}})
	}
	c.restartNode(1, c.nodes[1].disk)
	for range recoveryTime / clockTick {
		if c.runFor(clockTick); len(c.nodes[1].roundKeys.ListWholeKeys()) > node.MaxActiveRoundCount {
			t.Fatal("node 1 rebuilds every key after its restart")
		}
	}
	for slot, p := range c.nodes {
		if count := len(p.roundKeys.ListWholeKeys()); count != node.MaxActiveRoundCount {
			t.Errorf("node %d has %d whole keys, expected %d", slot, count, node.MaxActiveRoundCount)
		}
	}
	c.nodes[2].isStopped = true
	nodetest.RequireRefusal(t, c.sendRequest(1, c.buildAdvance(c.buildProposal(), 0)), node.ErrRoundKeyIncomplete.Error())
	c.runFor(2 * clockTick)
	c.requireRelease(1, c.buildProposal())
}
