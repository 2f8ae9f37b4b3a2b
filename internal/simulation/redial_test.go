package simulation

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// countExclusionsAfterReboots reboots a relay in the first round, and stops the tally from then until lead before the third.
// It takes the first four seeds whose reboot exceeds max_source_gap, and returns in how many that round excludes the relay.
func countExclusionsAfterReboots(t *testing.T, lead time.Duration) (exclusionCount int) {
	size := newSmallLayout(1, 1, 1)
	size.schedule.RoundDuration = 8 * time.Second
	start := 2 * size.schedule.RoundDuration
	for seed, longRebootCount := uint64(0), 0; longRebootCount < 4; seed++ {
		s := runSchedule(t, runOptions{seed: seed, isLogged: *isLogged, profile: &profile{name: "redial", layout: size, plan: func(s *simulator) {
			s.setHorizon(3)
			s.runAt(6*time.Second, func() {
				s.relays[0].host.reboot(func(downtime time.Duration) {
					s.isFinished = downtime <= s.schedule.MaxSourceGap
					s.collectors[0].nodes[0].stop(start-lead-s.now, false)
				})
			})
		}}})
		if s.isFinished {
			continue
		}
		longRebootCount++
		round := s.observations.findRound(protocol.RoundID(firstStart.Add(start).Unix()))
		if s.violation != "" || round == nil || round.result == nil {
			t.Fatalf("seed %d with lead %s has no third result, or the violation %q", seed, lead, s.violation)
		}
		if round.getInclusion(s.relays[0]) != protocol.Included {
			exclusionCount++
		}
	}
	return exclusionCount
}

func TestRebootedRelayReadsTheTimeWithinOneDialInterval(t *testing.T) {
	if count := countExclusionsAfterReboots(t, 1300*time.Millisecond); count > 0 {
		t.Errorf("%d seeds exclude the relay, expected 0", count)
	}
	// The relay's next dial can follow the start, which is no violation.
	countExclusionsAfterReboots(t, 200*time.Millisecond)
}
