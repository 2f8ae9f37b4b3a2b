package keeper_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// deadlineMargin is the allowance for clock errors in a key's deadline, rounded up to seconds.
const deadlineMargin = 2 * time.Second

// runWithStoppedPeerClocks lets the given time pass for the keeper, and none for the other collectors.
func (f *fixture) runWithStoppedPeerClocks(duration time.Duration) {
	for range duration / time.Second {
		f.peerClockOffset -= time.Second
		f.runFor(time.Second)
	}
}

func (f *fixture) bootMachine(bootID string) {
	bootTime := f.runtime.Now()
	f.rawClock = node.RawClock{BootID: bootID, Read: func() time.Duration { return f.runtime.Now().Sub(bootTime) }}
	f.restartKeeper()
}

func TestRestartsDoNotExtendTheLifeOfAKey(t *testing.T) {
	const downtime = 20 * time.Second
	f := newScheduledFixture(t, 1)
	f.bootMachine("first")
	bound := f.round.Times.GetExpiryTime().Add(deadlineMargin)
	for bound.Sub(f.runtime.Now()) > 2*downtime {
		f.runtime.SetTime(f.runtime.Now().Add(downtime))
		f.peerClockOffset -= downtime
		f.restartKeeper()
		f.runWithStoppedPeerClocks(time.Second)
	}
	f.runWithStoppedPeerClocks(bound.Sub(f.runtime.Now()) - time.Second)
	f.requireKeyCount(1)
	f.runWithStoppedPeerClocks(time.Second)
	f.requireKeyCount(0)
}

// The raw clock of another boot, or of another machine, says nothing of the time since the deadline was stored.
func TestRawClockOfAnotherBootCostsNoKey(t *testing.T) {
	f := newScheduledFixture(t, 1)
	f.bootMachine("first")
	f.rawClock = node.RawClock{BootID: "second", Read: func() time.Duration { return clockError }}
	f.restartKeeper()
	f.requireKeyCount(1)
}

func TestRunningTimeBeforeARebootCountsTowardsTheDeadline(t *testing.T) {
	const runningTime = 10 * time.Minute
	f := newFixture(t, 1)
	f.Measurement.Schedule.PublishTimeout = 2 * runningTime
	f.settings = f.BuildSettings()
	f.bootMachine("first")
	f.round = f.describeRound(roundID)
	f.synchronize()
	bound := f.round.Times.GetExpiryTime().Add(deadlineMargin + time.Second) // 1,000 ppm of 22 minutes add a second.
	f.runWithStoppedPeerClocks(runningTime)
	f.bootMachine("second")
	f.runWithStoppedPeerClocks(bound.Sub(f.runtime.Now()) - time.Second)
	f.requireKeyCount(1)
	f.runWithStoppedPeerClocks(time.Second)
	f.requireKeyCount(0)
}

// The other collectors ask for the key of the second round a round early, and then stop the time.
func TestEarlyRequestGainsAKeyNoLifetime(t *testing.T) {
	f := newScheduledFixture(t, 1)
	schedule := f.Measurement.Schedule
	next := f.describeRound(protocol.RoundID(f.round.Times.End))
	f.synchronize()
	lifetime := protocol.ComputeDescriptionLead(schedule) + next.Times.GetExpiryTime().Sub(next.ID.Time())
	f.runWithStoppedPeerClocks(lifetime - time.Second)
	f.requireKeyCount(1)
	f.runWithStoppedPeerClocks(deadlineMargin + time.Second)
	f.requireKeyCount(0)
}

// Most collectors' clocks are two minutes ahead at the first request for the key.
func TestKeyFromATimeThatWasAheadIsNotDescribed(t *testing.T) {
	const id = roundID + 120
	f := newFixture(t, 1)
	f.peerClockOffset = 2 * time.Minute
	f.runFor(2 * time.Second)
	nodetest.RequireRefusal(t, f.requestRoundKey(id), "")
	f.runFor(time.Second)
	f.peerClockOffset = 0
	f.runFor(2 * time.Minute)
	round := f.describeRound(id)
	f.runFor(round.Times.GetExpiryTime().Sub(f.runtime.Now()) - time.Second)
	f.requireKeyCount(1)
}

// Node 2 is three rounds ahead when it asks its siblings about the round.
func TestEarlyProbeOfASiblingStartsNoDeadline(t *testing.T) {
	c := newCluster(t, 1, nodeCount)
	earlyRound := c.buildKeyRequest()
	earlyRound.Round += 180
	c.isCutFromCollectors[2] = true
	c.setIsolated(2, true)
	c.clockOffsets[2] = 4 * time.Minute
	c.runFor(recoveryTime)
	c.setIsolated(2, false)
	c.sendRequest(2, earlyRound)
	c.isCutFromCollectors[2], c.clockOffsets[2] = false, 0
	c.runFor(earlyRound.Round.Time().Add(-time.Minute).Sub(c.now))
	publicKey := nodetest.RequireAnswer[protocol.RoundKeyResponse](t, c.sendRequest(0, earlyRound)).PublicKey
	if c.runFor(time.Minute); !c.holdsShare(0, publicKey) || !c.holdsShare(1, publicKey) {
		t.Error("the siblings lack their shares at the round's start")
	}
}

// A tally whose clock is ahead asks for the key three rounds early, and again at the usual time.
func TestEarlyKeyIsReplacedAtTheUsualTime(t *testing.T) {
	c := newCluster(t, 1, nodeCount)
	request := c.buildKeyRequest()
	request.Round += 60
	earlyKey := nodetest.RequireAnswer[protocol.RoundKeyResponse](t, c.sendRequest(0, request)).PublicKey
	c.runFor(request.Round.Time().Add(-time.Minute).Sub(c.now))
	publicKey := nodetest.RequireAnswer[protocol.RoundKeyResponse](t, c.sendRequest(1, request)).PublicKey
	c.runFor(recoveryTime)
	for slot := range nodeCount {
		if c.holdsShare(slot, earlyKey) || !c.holdsShare(slot, publicKey) {
			t.Errorf("node %d has a share of the early key, or none of the later one", slot)
		}
	}
}

// A slew speeds up the wall clock and the monotonic clock, here by a twelfth, and leaves the raw clock.
func TestSlewShortensNoKeysLife(t *testing.T) {
	f := newFixture(t, 1)
	var rawTime time.Duration
	f.rawClock = node.RawClock{BootID: "first", Read: func() time.Duration { return rawTime }}
	f.restartKeeper()
	f.round = f.describeRound(roundID)
	for f.runtime.Now().Add(f.peerClockOffset + 2*time.Second).Before(f.round.Times.GetExpiryTime()) {
		rawTime += time.Second
		f.peerClockOffset -= time.Second / 12
		f.runtime.SetTime(f.runtime.Now().Add(time.Second + time.Second/12))
		f.synchronize()
	}
	f.requireKeyCount(1)
}
