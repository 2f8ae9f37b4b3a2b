package tally_test

import (
	"math"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// keeperDown is the clock offset of a keeper that does not respond.
const keeperDown = time.Duration(1)

// setKeeperClocks gives each keeper's clock an offset from the tally's.
func (f *fixture) setKeeperClocks(offsets [nodetest.KeeperCount]time.Duration) {
	f.tamper = func(keeperIndex int, answer protocol.Message) protocol.Message {
		if offsets[keeperIndex] == keeperDown {
			return nil
		}
		if response, isSync := answer.(*protocol.SyncResponse); isSync {
			response.Time += offsets[keeperIndex].Milliseconds()
		}
		return answer
	}
}

func (f *fixture) stepClock(step time.Duration) {
	f.clockStep += step
	f.runtime.SetTime(f.runtime.Now().Add(step))
}

// pollStatus returns the address at which the tally's response will be stored.
func (f *fixture) pollStatus(token uint64) *protocol.Message {
	response := new(protocol.Message)
	f.tally.Handle(nodetest.GetRelayKey(0).Public(), &protocol.StatusRequest{Token: token}, func(message protocol.Message) { *response = message })
	return response
}

// requireStatusOffset compares the time in a status with the tally's wall clock, and returns the status's token.
func (f *fixture) requireStatusOffset(response protocol.Message, expected time.Duration) uint64 {
	f.t.Helper()
	status := nodetest.RequireAnswer[protocol.Status](f.t, response)
	if offset := time.UnixMilli(status.Time).Sub(f.runtime.Now()); (offset - expected).Abs() > 2*time.Millisecond {
		f.t.Fatalf("status time differs from the tally's wall clock by %s, expected %s", offset, expected)
	}
	return status.Token
}

func (f *fixture) requireNoResponse(response protocol.Message) {
	f.t.Helper()
	if response != nil {
		f.t.Fatalf("response is %+v, expected the tally to hold the request", response)
	}
}

func TestStatusTimeIsMedianOfCollectorClocks(t *testing.T) {
	const hour = time.Hour
	for name, test := range map[string]struct {
		offsets  [nodetest.KeeperCount]time.Duration
		expected time.Duration
	}{
		"tally is behind":             {[...]time.Duration{hour, hour, hour}, hour},
		"tally is ahead, keeper down": {[...]time.Duration{-hour, keeperDown, -hour}, -hour},
		"keeper is ahead":             {[...]time.Duration{hour, 0, 0}, 0},
		"keeper is behind, one down":  {[...]time.Duration{-hour, 0, keeperDown}, 0},
		"tie":                         {[...]time.Duration{hour, hour, 0}, 0},
		"one keeper that agrees":      {[...]time.Duration{keeperDown, 300 * time.Millisecond, keeperDown}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.setKeeperClocks(test.offsets)
			f.runUntilIdle()
			f.requireStatusOffset(*f.pollStatus(0), test.expected)
		})
	}
}

func TestTallyHoldsStatusUntilItsTimeIsConfirmed(t *testing.T) {
	f := newFixture(t)
	response := f.pollStatus(0)
	for _, offset := range []time.Duration{keeperDown, time.Hour} {
		f.setKeeperClocks([...]time.Duration{offset, keeperDown, keeperDown})
		f.advanceTo(f.runtime.Now().Add(4 * time.Second))
		f.requireNoResponse(*response)
	}
	f.setKeeperClocks([...]time.Duration{time.Hour, time.Hour, keeperDown})
	f.advanceTo(f.runtime.Now().Add(4 * time.Second))
	f.requireStatusOffset(*response, time.Hour)
}

func TestBackwardStepOfTallyClockDoesNotMoveStatusTime(t *testing.T) {
	f := newFixture(t)
	f.runUntilIdle()
	f.stepClock(-time.Hour)
	f.requireStatusOffset(*f.pollStatus(0), time.Hour)
}

// A forward step of the tally's clock is indistinguishable from a suspension of its machine until the keepers respond.
func TestTallyRereadsKeeperClocksAfterForwardStep(t *testing.T) {
	for name, keeperOffset := range map[string]time.Duration{"step": -3 * time.Second, "suspension": 0} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.runUntilIdle()
			f.stepClock(3 * time.Second)
			response := f.pollStatus(0)
			f.requireNoResponse(*response)
			f.setKeeperClocks([...]time.Duration{keeperOffset, keeperOffset, keeperOffset})
			f.advanceTo(f.runtime.Now().Add(time.Second))
			f.requireStatusOffset(*response, keeperOffset)
		})
	}
}

// Relays that keep the earlier time would give up a round or acknowledge too early.
func TestTallyAnnouncesChangeOfStatusTime(t *testing.T) {
	for _, offset := range []time.Duration{31 * time.Second, -2 * time.Second} {
		f := newEnrolledFixture(t)
		response := f.pollStatus(f.requireStatusOffset(*f.pollStatus(0), 0))
		f.setKeeperClocks([...]time.Duration{offset, 0, 0})
		f.advanceTo(f.runtime.Now().Add(time.Second))
		f.requireNoResponse(*response)
		f.setKeeperClocks([...]time.Duration{offset, offset, offset})
		f.advanceTo(f.runtime.Now().Add(time.Second))
		f.requireStatusOffset(*response, offset)
	}
}

// The keepers' clocks are level with the tally's after the step, as after a suspension of its machine.
func TestTallyAnnouncesForwardStepThatKeepersConfirm(t *testing.T) {
	f := newEnrolledFixture(t)
	response := f.pollStatus(f.requireStatusOffset(*f.pollStatus(0), 0))
	f.advanceTo(f.runtime.Now().Add(time.Second))
	f.requireNoResponse(*response)
	f.stepClock(2 * time.Second)
	f.runUntilIdle()
	f.requireStatusOffset(*response, 0)
}

func TestExtremeTimesOfOneKeeperChangeNoStatus(t *testing.T) {
	f := newEnrolledFixture(t)
	response := f.pollStatus(f.requireStatusOffset(*f.pollStatus(0), 0))
	for _, keeperTime := range []int64{math.MaxInt64, math.MinInt64, 0, math.MaxInt64 / int64(time.Millisecond)} {
		syncCount := 0
		f.tamper = func(keeperIndex int, answer protocol.Message) protocol.Message {
			if sync, isSync := answer.(*protocol.SyncResponse); isSync && keeperIndex == 0 {
				sync.Time = keeperTime
				syncCount++
			}
			return answer
		}
		f.advanceTo(f.runtime.Now().Add(f.tally.Ledger().GetTiming().SyncInterval))
		if syncCount == 0 {
			t.Fatalf("the tally has not read the keeper's time %d", keeperTime)
		}
		f.requireNoResponse(*response)
		f.requireStatusOffset(*f.pollStatus(0), 0)
	}
}
