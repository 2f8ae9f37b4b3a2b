package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/kalvane/kalcount/tests/knownissue"
)

// isPublishedAfterLateReturn returns the tally 180 s before the first round's expiry, and applies a second fault to a keeper.
func isPublishedAfterLateReturn(t *testing.T, leadTime time.Duration, inject func(keeper *host)) bool {
	plan := func(s *simulator) {
		s.planLateReturn(s.collectors[0])
		s.runAt(s.faultHorizon-leadTime, func() { inject(s.collectors[1].nodes[0]) })
	}
	s := runSchedule(t, runOptions{isLogged: *isLogged, profile: &profile{name: "second failure", layout: &lateReturnLayout, plan: plan}})
	if s.violation != "" {
		t.Fatal(s.violation)
	}
	return s.observations.rounds[0].result != nil
}

func TestKeeperClockThatIsAheadCostsNoRoundAfterALateReturn(t *testing.T) {
	const step, leadTime = 35 * time.Second, 5 * time.Minute
	isPublished := isPublishedAfterLateReturn(t, leadTime, func(keeper *host) { keeper.stepClock(step, leadTime) })
	if !isPublished {
		t.Error("the round is not published")
	}
}

func TestKeeperThatFailsAfterALateReturnCostsNoRound(t *testing.T) {
	var violation error
	if !isPublishedAfterLateReturn(t, time.Minute, func(keeper *host) { keeper.stop(2*time.Minute, false) }) {
		violation = errors.New("the round is lost, although every collector ran for two minutes before its expiry")
	}
	knownissue.ExpectFailure(t, "second-failure-after-late-return", violation)
}
