package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// To a tally whose machine was paused, the clocks of the keepers that answer have jumped ahead.
func TestStoppedKeepersDoNotConfirmTheTimeAfterAPause(t *testing.T) {
	const pause = 7 * time.Second
	f := newFixture(t)
	f.runUntilIdle()
	f.setKeeperClocks([...]time.Duration{pause, keeperDown, keeperDown})
	f.advanceTo(f.runtime.Now().Add(4 * time.Second))
	f.requireRefusalCode(*f.startRequest(new(protocol.TimeRequest)), protocol.Unavailable)
	f.requireNoResponse(*f.startRequest(new(protocol.StatusRequest)))
	if now, _, isConfirmed := f.tally.GetLedger().ReadClock(); !isConfirmed || !now.Equal(f.runtime.Now()) {
		t.Fatalf("agreed time is %s and isConfirmed is %t, expected %s and true", now, isConfirmed, f.runtime.Now())
	}
	f.runtime.StepWallClock(pause)
	f.setKeeperClocks([...]time.Duration{0, keeperDown, keeperDown})
	f.advanceTo(f.runtime.Now().Add(4 * time.Second))
	f.requireTimeOffset(*f.startRequest(new(protocol.StatusRequest)), 0)
}

func TestStoppedKeepersOutvoteAClockThatWasAlreadyAhead(t *testing.T) {
	f := newFixture(t)
	f.runUntilIdle()
	for _, offset := range []time.Duration{0, keeperDown} {
		f.setKeeperClocks([...]time.Duration{time.Hour, offset, offset})
		f.advanceTo(f.runtime.Now().Add(8 * time.Second))
		f.requireTimeOffset(*f.startRequest(new(protocol.StatusRequest)), 0)
	}
}
