package simulation

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// requireAllIncluded requires that the round with the given start includes every relay.
func (s *simulator) requireAllIncluded(start time.Duration) {
	s.t.Helper()
	round := s.observations.findRound(protocol.RoundID(firstStart.Add(start).Unix()))
	if round == nil || round.result == nil || s.violation != "" {
		s.t.Fatalf("the round at %s is missing or has no result, or the schedule has the violation %q", start, s.violation)
	}
	for _, r := range s.relays {
		if inclusion := round.getInclusion(r); inclusion != protocol.Included {
			s.t.Errorf("%s has %s as %s, expected included", round, r.name, inclusion)
		}
	}
}

// One node of the tally is off, and the others restart in the second round. They then commit no report of it until their
// partial join, which follows the start of the fourth.
func TestFailingCommitsWithholdNoDescriptor(t *testing.T) {
	size := newSmallLayout(3, 1, 1)
	size.schedule.RoundDuration = 8 * time.Second
	s := runSchedule(t, runOptions{isLogged: *isLogged, profile: &profile{name: "failing commits", layout: size, plan: func(s *simulator) {
		s.setHorizon(5)
		nodes := s.collectors[0].nodes
		s.runAt(time.Second, func() { nodes[0].powerOff(45 * time.Second) })
		s.runAt(9*time.Second, func() {
			nodes[1].stop(time.Second/2, false)
			nodes[2].stop(time.Second/2, false)
		})
	}}})
	s.requireAllIncluded(3 * size.schedule.RoundDuration)
}

// All collectors lose the first two rounds with their disks. Each node of the tally refuses the relays' requests for them, so the
// relays keep changing their node until those rounds expire.
func TestLostRoundDelaysNoLaterReportUntilItsExpiry(t *testing.T) {
	size := newSmallLayout(3, 1, 1)
	size.schedule.PublishTimeout = 5 * size.schedule.RoundDuration
	s := runSchedule(t, runOptions{isLogged: *isLogged, profile: &profile{name: "lost round", layout: size, plan: func(s *simulator) {
		s.setHorizon(3)
		s.runAt(time.Second, func() {
			for _, c := range s.collectors {
				c.restoreBackup(diskImage{}, time.Second)
			}
			for _, round := range s.observations.rounds {
				round.isLost = true
			}
		})
	}}})
	start := 2 * size.schedule.RoundDuration
	s.requireAllIncluded(start)
	round := s.observations.findRound(protocol.RoundID(firstStart.Add(start).Unix()))
	if limit := start + size.schedule.RoundDuration + size.schedule.ReportGrace + time.Second; round.publishedAt > limit {
		t.Errorf("%s is published at %s, expected at most %s", round, round.publishedAt, limit)
	}
}
