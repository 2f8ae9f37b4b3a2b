package simulation

import (
	"testing"
	"time"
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

// The manual promises the round only if every collector runs one grace period before the expiry.
func TestKeeperThatFailsWhileALateTallyAwaitsRelaysLeavesNoResult(t *testing.T) {
	s := runSecondFailure(t, time.Minute, func(keeper *host) { keeper.stop(2*time.Minute, false) })
	if round := s.observations.rounds[0]; round.result != nil || !round.isAborted || len(round.votes) > 0 {
		t.Errorf("%s is aborted: %t, and has %d votes, expected an abort without a vote", round, round.isAborted, len(round.votes))
	}
}
