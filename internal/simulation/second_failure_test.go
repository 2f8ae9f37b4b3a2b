package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/kalvane/kalcount/tests/knownissue"
)

// runSecondFailure restarts the tally 180 s before the first round's expiry, and applies a second fault to a keeper.
func runSecondFailure(t *testing.T, leadTime time.Duration, inject func(keeper *host)) *simulator {
	plan := func(s *simulator) {
		s.planLateReturn(s.collectors[0])
		s.runAt(s.faultHorizon-leadTime, func() { inject(s.collectors[1].nodes[0]) })
	}
	s := runSchedule(t, runOptions{isLogged: *isLogged, profile: &profile{name: "second failure", layout: &lateReturnLayout, plan: plan}})
	if s.violation != "" {
		t.Fatal(s.violation)
	}
	return s
}

func TestKeeperClockThatIsAheadCostsNoRoundAfterALateReturn(t *testing.T) {
	const step, leadTime = 35 * time.Second, 5 * time.Minute
	s := runSecondFailure(t, leadTime, func(keeper *host) { keeper.stepClock(step, leadTime) })
	if s.observations.rounds[0].result == nil {
		t.Error("the round is not published")
	}
}

func TestKeeperThatFailsAfterALateReturnCostsNoRound(t *testing.T) {
	s := runSecondFailure(t, time.Minute, func(keeper *host) { keeper.stop(2*time.Minute, false) })
	var violation error
	if round := s.observations.rounds[0]; round.result == nil {
		violation = fmt.Errorf("every collector ran for two minutes before the expiry, and the round is lost with %d confirmed reports and %d votes",
			len(round.confirmed), len(round.votes))
	}
	knownissue.ExpectFailure(t, "second-failure-after-late-return", violation, "with 19 confirmed reports and 0 votes")
}
