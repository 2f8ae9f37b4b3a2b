package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// One relay dies in each case, so that the tally cannot propose early because every relay has reported.
// maxGraceCount is the number of grace periods after the round's end within which it must be published.
func TestPartialOutageOfTheTallyExcludesNoRelay(t *testing.T) {
	end, grace := lateReturnLayout.schedule.RoundDuration, lateReturnLayout.schedule.ReportGrace
	cutLinks := func(s *simulator, from, to time.Duration, isCut func(caller, callee *host) bool) {
		s.runAt(from, func() {
			s.addPartition(to-from, func(caller, callee *host, _ bool) bool { return isCut(caller, callee) })
			s.addNetworkInterval(degraded, to)
		})
	}
	for name, test := range map[string]struct {
		nodeCounts    []int
		maxGraceCount float64
		plan          func(s *simulator, tally *collector)
	}{
		"two of five nodes stop": {[]int{5, 1, 1}, 1.1, func(s *simulator, tally *collector) {
			for _, slot := range []int{0, 2} {
				s.runAt(end/4, func() { tally.nodes[slot].stop(s.faultHorizon-s.now, false) })
			}
		}},
		"one node cannot reach one keeper": {[]int{3, 1, 1, 1}, 1.5, func(s *simulator, tally *collector) {
			cutLinks(s, 0, s.faultHorizon, func(caller, callee *host) bool {
				return caller == tally.nodes[2] && callee.collector == s.collectors[3]
			})
		}},
		"no request reaches the only node": {[]int{1, 1, 1}, 2.1, func(s *simulator, tally *collector) {
			cutLinks(s, end-time.Second, end+grace-grace/20, func(_, callee *host) bool { return slices.Contains(tally.nodes, callee) })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			chosen := lateReturnLayout
			chosen.nodeCounts = test.nodeCounts
			plan := func(s *simulator) {
				s.faultHorizon = end + grace + s.schedule.PublishTimeout
				s.runAt(end/2, func() { s.relays[0].host.stop(s.faultHorizon-s.now, false) })
				test.plan(s, s.collectors[0])
			}
			s := runSchedule(t, runOptions{isLogged: *isLogged, profile: &profile{name: name, layout: &chosen, plan: plan}})
			round := s.observations.rounds[0]
			if s.violation != "" || convertTick(round.ID) != 0 || round.result == nil {
				t.Fatalf("the first round is %s, is published: %t, and has the violation %q", round, round.result != nil, s.violation)
			}
			if graceCount := float64(round.publishedAt-end) / float64(grace); graceCount > test.maxGraceCount {
				t.Errorf("the round is published %.2f grace periods after its end, expected at most %v", graceCount, test.maxGraceCount)
			}
			for _, r := range s.relays[1:] {
				if inclusion := round.getInclusion(r); inclusion != protocol.Included {
					t.Errorf("%s is %s, expected included", r.name, inclusion)
				}
			}
		})
	}
}
