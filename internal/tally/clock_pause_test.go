package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node/nodetest"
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
	held := f.startRequest(&protocol.StatusRequest{Token: f.requireStatusWithoutTime().Token})
	f.requireNoResponse(*held)
	if now, _, isConfirmed := f.tally.GetLedger().ReadClock(); !isConfirmed || !now.Equal(f.runtime.Now()) {
		t.Fatalf("agreed time is %s and isConfirmed is %t, expected %s and true", now, isConfirmed, f.runtime.Now())
	}
	f.runtime.StepWallClock(pause)
	f.setKeeperClocks([...]time.Duration{0, keeperDown, keeperDown})
	f.advanceTo(f.runtime.Now().Add(4 * time.Second))
	if status := nodetest.RequireAnswer[protocol.Status](t, *held); status.Time == 0 {
		t.Error("the status after the confirmation has no time")
	}
	f.requireTimeOffset(*f.startRequest(new(protocol.StatusRequest)), 0)
}

func (f *fixture) requireStatusWithoutTime() *protocol.Status {
	f.t.Helper()
	status := nodetest.RequireAnswer[protocol.Status](f.t, *f.startRequest(new(protocol.StatusRequest)))
	if status.Time != 0 {
		f.t.Fatalf("the status has the time %d, expected none", status.Time)
	}
	return status
}

func TestStepOfOneKeeperClockDuringAnOutageWithholdsNoDescriptor(t *testing.T) {
	f := newEnrolledFixture(t)
	for _, offset := range []time.Duration{0, time.Second} {
		f.setKeeperClocks([...]time.Duration{offset, keeperDown, keeperDown})
		f.advanceTo(f.runtime.Now().Add(5 * time.Second))
	}
	status := f.requireStatusWithoutTime()
	if len(status.Descriptors) == 0 {
		t.Fatal("the status has no descriptor")
	}
	held := f.startRequest(&protocol.StatusRequest{Token: status.Token})
	f.requireNoResponse(*held)
	f.setKeeperClocks([...]time.Duration{time.Second, 0, 0})
	f.advanceTo(f.runtime.Now().Add(2 * time.Second))
	if later := nodetest.RequireAnswer[protocol.Status](t, *held); later.Time == 0 || later.Token != status.Token {
		t.Errorf("after the outage, the status has the time %d and the token %d, expected a time and %d", later.Time, later.Token, status.Token)
	}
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
