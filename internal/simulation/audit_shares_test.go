package simulation

import (
	"testing"
	"time"
)

// runAfterReports calls inject once delay has passed since the first round has had confirmedCount confirmed reports.
func (s *simulator) runAfterReports(confirmedCount int, delay time.Duration, inject func()) {
	if rounds := s.observations.rounds; len(rounds) > 0 && len(rounds[0].confirmed) >= confirmedCount {
		s.runAfter(delay, inject)
	} else {
		s.runAfter(10*time.Millisecond, func() { s.runAfterReports(confirmedCount, delay, inject) })
	}
}

// One relay is down, so that the round waits for its deadline.
func TestAuditOfAWideTallySurvivesTheLossOfAnyNode(t *testing.T) {
	const nodeCount = 7
	for _, slot := range []int{1, nodeCount - 1} {
		completeCounts := runAuditSchedule(t, 0, newAuditProfile([]int{nodeCount, 1, 1}, true, func(s *simulator) {
			s.setHorizon(1)
			s.runAt(time.Second, func() { s.relays[auditRelayCount-1].host.powerOff(s.faultHorizon) })
			s.runAfterReports(auditRelayCount-1, 2*time.Second, func() { s.collectors[0].nodes[slot].powerOff(s.schedule.ReportGrace) })
		}))
		if len(completeCounts) == 0 || completeCounts[0] < nodeCount-1 {
			t.Errorf("after the loss of node %d, %v nodes have a complete record, expected at least %d of the tally", slot, completeCounts, nodeCount-1)
		}
	}
}

// The result is due at about 16.3 s, and the partition ends in the second half of the following grace period.
func TestTallyNodeWithoutItsSiblingsStoresNoPartialAuditRecord(t *testing.T) {
	const duration = 10500 * time.Millisecond
	completeCounts := runAuditSchedule(t, 0, newAuditProfile([]int{3, 1, 1}, true, func(s *simulator) {
		s.setHorizon(1)
		tally := s.collectors[0]
		// The last relay reports after the partition has begun, and the others' shares have been copied before it.
		late := s.relays[auditRelayCount-1].host
		s.runAt(s.schedule.RoundDuration-time.Second, func() {
			s.addPartition(5*time.Second, func(caller, _ *host, _ bool) bool { return caller == late })
			late.addInterval(unavailable, s.now, s.now+5*time.Second)
		})
		s.runAt(s.schedule.RoundDuration+3500*time.Millisecond, func() {
			s.addPartition(duration, func(caller, callee *host, _ bool) bool {
				return caller.collector == tally && callee.collector == tally && (caller == tally.nodes[2]) != (callee == tally.nodes[2])
			})
			tally.nodes[2].addInterval(unavailable, s.now, s.now+duration)
		})
		s.runFaultStep(s.schedule.RoundDuration+3*s.schedule.ReportGrace-s.now, func() {})
	}))
	if len(completeCounts) == 0 || completeCounts[0] != 3 {
		t.Errorf("%v nodes have a complete record, expected 3 of the tally", completeCounts)
	}
}
