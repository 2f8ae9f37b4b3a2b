package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
)

// lateReturnLayout has the default report_grace, and therefore the default retry intervals. The other durations are
// shorter, but an outage is long enough for the retry delays to reach their limits.
var lateReturnLayout = layout{relayCount: 20, nodeCounts: []int{1, 1, 1}, schedule: measurement.Schedule{
	RoundDuration: 20 * time.Minute, EnrollWindow: 10 * time.Minute, ReportGrace: 10 * time.Minute, PublishTimeout: 20 * time.Minute,
}}

// planLateReturn takes a collector away from just before the first round's end until shortly before its expiry. It also
// kills one relay, so that the tally cannot propose early because every relay has reported.
func (s *simulator) planLateReturn(absent *collector) {
	end := s.schedule.RoundDuration
	s.faultHorizon = end + s.schedule.ReportGrace + s.schedule.PublishTimeout
	s.runAt(end/2, func() { s.relays[0].host.stop(s.faultHorizon-s.now, false) })
	s.runAt(end-10*time.Second, func() { absent.nodes[0].stop(s.faultHorizon-s.schedule.ReportGrace*3/10-s.now, false) })
}

func TestLateCollectorExcludesNoRelay(t *testing.T) {
	for index := range lateReturnLayout.nodeCounts {
		t.Run(fmt.Sprint("collector ", index), func(t *testing.T) {
			plan := func(s *simulator) { s.planLateReturn(s.collectors[index]) }
			s := runSchedule(t, runOptions{isLogged: *isLogged, profile: &profile{name: "late return", layout: &lateReturnLayout, plan: plan}})
			round := s.observations.rounds[0]
			if s.violation != "" || convertTick(round.ID) != 0 || round.result == nil {
				t.Fatalf("the first round is %s, is published: %t, and has the violation %q", round, round.result != nil, s.violation)
			}
			for _, r := range s.relays[1:] {
				if inclusion := round.getInclusion(r); inclusion != protocol.Included {
					t.Errorf("%s is %s, expected included", r.name, inclusion)
				}
			}
		})
	}
}
