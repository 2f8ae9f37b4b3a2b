package simulation

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/audit"
)

// runRetentionSchedule injects a fault once the first round has its audit records, and requires that every node ends with one.
func runRetentionSchedule(t *testing.T, nodeCounts []int, inject func(*simulator)) {
	s := runSchedule(t, runOptions{isLogged: *isLogged, profile: newAuditProfile(nodeCounts, true, func(s *simulator) {
		s.setHorizon(2)
		s.runAt(s.schedule.RoundDuration+s.schedule.ReportGrace+4*time.Second, func() { inject(s) })
	})})
	if s.violation != "" {
		t.Fatal(s.violation)
	}
	round := s.observations.rounds[0]
	for _, c := range s.collectors {
		s.checkAuditRecords(t, round, c)
		for _, h := range c.nodes {
			if content := h.disk.image[audit.FormatRecordName(round.ID)]; content == nil || content[0] == nil {
				t.Errorf("%s lacks the audit record of %s", h.name, round)
			}
		}
	}
}

func TestStartWithAWrongClockCostsNoAuditRecord(t *testing.T) {
	for collectorIndex := range 2 {
		runRetentionSchedule(t, []int{1, 1, 1}, func(s *simulator) {
			h := s.collectors[collectorIndex].nodes[0]
			h.stop(time.Second, false)
			h.stepClock(time.Hour, 3*time.Second)
		})
	}
}

func TestWipedNodesCopyTheAuditRecordFromTheirSiblings(t *testing.T) {
	runRetentionSchedule(t, []int{3, 3, 3}, func(s *simulator) {
		for _, c := range s.collectors {
			c.nodes[1].wipeDisk(time.Second)
		}
	})
}

func TestCorruptAuditRecordIsCopiedAgain(t *testing.T) {
	runRetentionSchedule(t, []int{3, 3, 3}, func(s *simulator) {
		name := audit.FormatRecordName(s.observations.rounds[0].ID)
		for _, c := range s.collectors {
			c.nodes[1].disk.setFile(name, file{nil})
		}
	})
}
