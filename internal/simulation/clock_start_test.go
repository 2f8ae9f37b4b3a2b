package simulation

import (
	"fmt"
	"testing"
	"time"
)

// One relay is absent, since the tally otherwise proposes without a deadline.
func TestCollectorThatStartsWithAWrongClockDelaysNoRound(t *testing.T) {
	end, grace := lateReturnLayout.schedule.RoundDuration, lateReturnLayout.schedule.ReportGrace
	for collectorIndex := range 2 {
		for _, step := range []time.Duration{10 * end, end/2 + 2*grace, -10 * end} {
			t.Run(fmt.Sprintf("collector %d, step %s", collectorIndex, step), func(t *testing.T) {
				chosen := lateReturnLayout
				chosen.nodeCounts = []int{1, 1, 1}
				plan := func(s *simulator) {
					s.faultHorizon = end + grace + s.schedule.PublishTimeout
					s.runAt(end/2, func() {
						s.relays[0].host.stop(s.faultHorizon-s.now, false)
						h := s.collectors[collectorIndex].nodes[0]
						h.stop(time.Second, false)
						h.stepClock(step, 3*time.Second)
					})
				}
				s := runSchedule(t, runOptions{isLogged: *isLogged, profile: &profile{name: "start with a wrong clock", layout: &chosen, plan: plan}})
				if round := s.observations.rounds[0]; s.violation != "" || round.result == nil || round.publishedAt > end+grace+grace/10 {
					t.Fatalf("%s has publishedAt %s and the violation %q, expected a result by %s", round, round.publishedAt, s.violation, end+grace+grace/10)
				}
			})
		}
	}
}

// startWithWrongClock restarts nodes of one collector with a wrong clock. A write of each may fail soon afterwards.
func (s *simulator) startWithWrongClock() (isInjected bool) {
	if !s.stepCollectorClock() {
		return false
	}
	for _, c := range s.collectors {
		for _, h := range c.nodes {
			if h.clockStepSum == 0 {
				continue
			}
			h.stop(s.drawDuration(0, time.Second), false)
			if s.drawChance(0.5) {
				h.scheduleDiskFault(&h.disk.errorCountdown, 3)
			}
		}
	}
	return true
}

func TestSchedulesWithStartsWithAWrongClock(t *testing.T) {
	kinds := []fault{{"collector start with a wrong clock", (*simulator).startWithWrongClock}}
	chosen := &profile{name: "wrong clocks", replicationProbability: 0.3, plan: func(s *simulator) { s.planFaults(kinds) }}
	first, end := parseSeedRange(t, *seedRange)
	for seed := first; seed < first+max((end-first)/3, 1); seed++ {
		if s := runSchedule(t, runOptions{seed: seed, isLogged: *isLogged, profile: chosen}); s.violation != "" {
			t.Errorf("seed %d: %s", seed, s.violation)
		}
	}
}
