package keeper_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/keeper"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// stallingStore runs duringWrite inside the next write, which has therefore not returned meanwhile.
type stallingStore struct {
	node.Store
	duringWrite func()
}

func (s *stallingStore) Write(name string, data []byte) error {
	if run := s.duringWrite; run != nil {
		s.duringWrite = nil
		run()
	}
	return s.Store.Write(name, data)
}

// runDuringStall calls test while the keeper, with decisionMutex held, waits for a write to its state directory.
func (f *fixture) runDuringStall(test func()) {
	store := &stallingStore{Store: f.store}
	f.env.Store = store
	f.keeper = keeper.New(f.env, f.RoundKeys[f.index])
	f.synchronize()
	store.duringWrite = test
	f.sendRequest(f.buildPartsRequest(nodetest.BuildContribution(f.t, f.round, 0, 1).Enrollment))
	if f.runFor(2 * time.Second); store.duringWrite != nil {
		f.t.Fatal("the keeper has written nothing")
	}
}

func newStallFixture(t *testing.T) *fixture {
	f := newFixture(t, 1)
	f.round = f.describeRound(roundID)
	f.synchronize()
	return f
}

func TestKeeperWithStalledDiskFailsItsPolls(t *testing.T) {
	f := newStallFixture(t)
	f.runDuringStall(func() {
		f.runtime.SetTime(f.runtime.Now().Add(10 * time.Second))
		nodetest.RequireRefusal(t, f.sendRequest(new(protocol.SyncRequest)), "has not returned")
		if health := f.keeper.GetHealth(); !hasProblem(health, node.StorageFailing) {
			t.Errorf("problems are %v, expected failing storage", health.Problems)
		}
	})
	nodetest.RequireRefusal(t, f.sendRequest(new(protocol.SyncRequest)), "")
}

func TestKeyIsErasedAtItsExpiryAlthoughTheStateDirectoryStalls(t *testing.T) {
	f := newStallFixture(t)
	f.runDuringStall(func() {
		for offset, expected := range []int{1, 0} {
			f.runtime.SetTime(f.round.Times.GetExpiryTime().Add(time.Duration(offset-1) * time.Second))
			f.keeper.EraseExpiredKeys()
			f.requireKeyCount(expected)
		}
	})
}

func TestPeriodicErasureDoesNotTrustTheClockAtBoot(t *testing.T) {
	f := newStallFixture(t)
	f.stepOwnClock(clockError)
	f.startKeeper(f.runtime.Now())
	f.keeper.EraseExpiredKeys()
	f.requireKeyCount(1)
}

func TestKeeperWithStalledKeyLoadFailsItsPolls(t *testing.T) {
	f := newStallFixture(t)
	endLoad := f.RoundKeys[f.index].BeginLoad()
	f.runtime.SetTime(f.runtime.Now().Add(10 * time.Second))
	nodetest.RequireRefusal(t, f.sendRequest(new(protocol.SyncRequest)), "has not returned")
	endLoad()
	nodetest.RequireRefusal(t, f.sendRequest(new(protocol.SyncRequest)), "")
}
