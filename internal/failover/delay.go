package failover

import (
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// ComputeDelays spreads the requests that every relay sends at the start of a phase over the time that the tally's node
// announces, up to half of the phase. fraction is the relay's share of that time, from 0 to 1. A burst that overflows the
// node's accept queue loses packets, and the last requests then wait for TCP's backoff. See journal/admission.md.
func (s *Selector) ComputeDelays(round *protocol.Round, fraction float64) (enrollDelay, reportDelay time.Duration) {
	computeDelay := func(spread, phaseDuration time.Duration) time.Duration {
		return time.Duration(fraction * float64(min(max(spread, 0), phaseDuration/2)))
	}
	schedule := round.Measurement.Schedule
	return computeDelay(s.Admission.Enrollment, schedule.EnrollWindow), computeDelay(s.Admission.Report, schedule.ReportGrace)
}
