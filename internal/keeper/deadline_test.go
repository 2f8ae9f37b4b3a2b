package keeper_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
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
