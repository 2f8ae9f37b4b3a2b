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

// startRequest returns the address at which the tally's response to relay 0 will be stored.
func (f *fixture) startRequest(request protocol.Message) *protocol.Message {
	response := new(protocol.Message)
	f.tally.Handle(nodetest.GetRelayKey(0).Public(), request, func(message protocol.Message) { *response = message })
	return response
}

// requireTimeOffset compares the times in response and in a fresh TimeResponse with the tally's wall clock. It returns
// the token of response, which is a status.
func (f *fixture) requireTimeOffset(response protocol.Message, expected time.Duration) uint64 {
	f.t.Helper()
	status := nodetest.RequireAnswer[protocol.Status](f.t, response)
	for _, milliseconds := range []int64{status.Time, nodetest.RequireAnswer[protocol.TimeResponse](f.t, *f.startRequest(new(protocol.TimeRequest))).Time} {
		if offset := time.UnixMilli(milliseconds).Sub(f.runtime.Now()); (offset - expected).Abs() > 2*time.Millisecond {
			f.t.Fatalf("the time for relays differs from the tally's wall clock by %s, expected %s", offset, expected)
		}
	}
	return status.Token
}

func (f *fixture) requireNoResponse(response protocol.Message) {
	f.t.Helper()
	if response != nil {
		f.t.Fatalf("response is %+v, expected the tally to hold the request", response)
	}
}

func TestTimeForRelaysIsMedianOfCollectorClocks(t *testing.T) {
	const hour = time.Hour
	for name, test := range map[string]struct {
		offsets  [nodetest.KeeperCount]time.Duration
		expected time.Duration
	}{
		"tally is behind":             {[...]time.Duration{hour, hour, hour}, hour},
		"tally is ahead, keeper down": {[...]time.Duration{-hour, keeperDown, -hour}, -hour},
		"keeper is ahead":             {[...]time.Duration{hour, 0, 0}, 0},
		"keeper is behind, one down":  {[...]time.Duration{-hour, 0, keeperDown}, 0},
		"one keeper that agrees":      {[...]time.Duration{keeperDown, 300 * time.Millisecond, keeperDown}, 0},
		"tie":                         {[...]time.Duration{0, hour, hour}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.setKeeperClocks(test.offsets)
			f.runUntilIdle()
			f.requireTimeOffset(*f.startRequest(new(protocol.StatusRequest)), test.expected)
		})
	}
}

func TestTallyGivesNoTimeUntilItIsConfirmed(t *testing.T) {
	f := newFixture(t)
	response := f.startRequest(new(protocol.StatusRequest))
	for _, offset := range []time.Duration{keeperDown, time.Hour} {
		f.setKeeperClocks([...]time.Duration{offset, keeperDown, keeperDown})
		f.advanceTo(f.runtime.Now().Add(4 * time.Second))
		f.requireNoResponse(*response)
		f.requireRefusalCode(*f.startRequest(new(protocol.TimeRequest)), protocol.Unavailable)
	}
	f.setKeeperClocks([...]time.Duration{time.Hour, time.Hour, keeperDown})
	f.advanceTo(f.runtime.Now().Add(4 * time.Second))
	nodetest.RequireAnswer[protocol.Status](t, *response)
	f.requireTimeOffset(*f.startRequest(new(protocol.StatusRequest)), time.Hour)
}

func TestBackwardStepOfTallyClockDoesNotMoveTimeForRelays(t *testing.T) {
	f := newFixture(t)
	f.runUntilIdle()
	f.runtime.StepWallClock(-time.Hour)
	f.requireTimeOffset(*f.startRequest(new(protocol.StatusRequest)), time.Hour)
}

// A forward step of the tally's clock is indistinguishable from a suspension of its machine until the keepers respond.
func TestTallyRereadsKeeperClocksAfterForwardStep(t *testing.T) {
	for name, keeperOffset := range map[string]time.Duration{"step": -3 * time.Second, "suspension": 0} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.runUntilIdle()
			f.runtime.StepWallClock(3 * time.Second)
			response := f.startRequest(new(protocol.StatusRequest))
			f.requireNoResponse(*response)
			f.requireRefusalCode(*f.startRequest(new(protocol.TimeRequest)), protocol.Unavailable)
			f.setKeeperClocks([...]time.Duration{keeperOffset, keeperOffset, keeperOffset})
			f.advanceTo(f.runtime.Now().Add(time.Second))
			f.requireTimeOffset(*response, keeperOffset)
		})
	}
}

func TestTallyAnnouncesChangeOfAgreedTime(t *testing.T) {
	for _, offset := range []time.Duration{3 * time.Second, -2 * time.Second} {
		f := newEnrolledFixture(t)
		response := f.startRequest(&protocol.StatusRequest{Token: f.requireTimeOffset(*f.startRequest(new(protocol.StatusRequest)), 0)})
		f.setKeeperClocks([...]time.Duration{offset, 0, 0})
		f.advanceTo(f.runtime.Now().Add(time.Second))
		f.requireNoResponse(*response)
		f.setKeeperClocks([...]time.Duration{offset, offset, offset})
		f.advanceTo(f.runtime.Now().Add(time.Second))
		f.requireTimeOffset(*response, offset)
	}
}

func TestExtremeTimesOfOneKeeperChangeNoStatus(t *testing.T) {
	for _, keeperTime := range []int64{math.MaxInt64, math.MinInt64, 0, math.MaxInt64 / int64(time.Millisecond)} {
		f := newEnrolledFixture(t)
		response := f.startRequest(&protocol.StatusRequest{Token: f.requireTimeOffset(*f.startRequest(new(protocol.StatusRequest)), 0)})
		syncCount := 0
		f.tamper = func(keeperIndex int, answer protocol.Message) protocol.Message {
			if sync, isSync := answer.(*protocol.SyncResponse); isSync && keeperIndex == 0 {
				sync.Time = keeperTime
				syncCount++
			}
			return answer
		}
		f.advanceTo(f.runtime.Now().Add(f.tally.GetLedger().GetTiming().SyncInterval))
		if syncCount == 0 {
			t.Fatalf("the tally has not read the keeper's time %d", keeperTime)
		}
		f.requireNoResponse(*response)
		f.requireTimeOffset(*f.startRequest(new(protocol.StatusRequest)), 0)
	}
}
