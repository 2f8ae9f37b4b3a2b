package relay

import (
	"cmp"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// drawDelayFraction returns a uniformly random number from 0 to 1.
func (r *Relay) drawDelayFraction() float64 { return float64(r.env.Random()) / (1 << 64) }

// applyAdmission spreads the requests that every relay sends at the start of a phase over the time that the tally's node
// announces, up to half of the phase. A burst that overflows the node's link or accept queue loses packets, and the last
// requests then wait for TCP's backoff. See journal/admission.md.
func (r *Relay) applyAdmission(l *link, announced *protocol.Admission) {
	l.Admission = *cmp.Or(announced, &protocol.Admission{})
	for _, round := range r.rounds {
		if round.Network.Tally.PublicKey == l.tally.PublicKey {
			schedule := round.Measurement.Schedule
			round.enrollDelay = round.computeDelay(l.Admission.Enrollment, schedule.EnrollWindow)
			round.reportDelay = round.computeDelay(l.Admission.Report, schedule.ReportGrace)
		}
	}
}

func (round *roundState) computeDelay(spread, phaseDuration time.Duration) time.Duration {
	return time.Duration(round.delayFraction * float64(min(max(spread, 0), phaseDuration/2)))
}

// isTimeReadingDue reports whether to read the collectors' time for the seal. A relay whose report is delayed reads it
// just before the seal, so that both requests use one socket and one of the node's upload slots.
func (round *roundState) isTimeReadingDue(alarm *node.Alarm) bool {
	if round.reportDelay == 0 {
		return alarm.IsDue(round.Times.EndTime())
	}
	return !round.sealAt.IsZero() && alarm.IsDue(round.sealAt)
}
