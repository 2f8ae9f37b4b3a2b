package simulation

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
)

var forgottenChainLayout = layout{relayCount: 10, nodeCounts: []int{1, 1, 1, 1}, schedule: measurement.Schedule{
	RoundDuration: 30 * time.Second, EnrollWindow: 8 * time.Second, ReportGrace: 8 * time.Second, PublishTimeout: 24 * time.Second,
}}

// planForgottenChain restarts two of three keepers without their part logs. While the third is paused, a
// copy of relay 0 runs with a daemon of its own, and dies. The original then reports.
func (s *simulator) planForgottenChain() {
	s.faultHorizon = s.schedule.RoundDuration + s.schedule.ReportGrace
	s.runAt(3*time.Second, func() {
		for _, keeper := range s.collectors[1:3] {
			h := keeper.nodes[0]
			h.stop(time.Second/2, false)
			image := maps.Clone(h.disk.image)
			maps.DeleteFunc(image, func(name string, _ file) bool { return strings.HasPrefix(name, partLogDirectory) })
			h.replaceDisk(image, stateReverted)
		}
	})
	s.runAt(10*time.Second, func() {
		s.collectors[3].nodes[0].pause(12 * time.Second)
		original := s.relays[0].host
		copied := s.addRelayHost(original.identity, "copy", original.settings)
		copied.disk.image = original.disk.image
		original.addInterval(stateLost, s.now, s.now+10*time.Second)
		copied.start()
		copied.startDaemons()
		s.runAfter(6*time.Second, func() {
			copied.areDaemonsRetired = true
			copied.stopDaemons(func() {})
		})
		s.runAfter(10*time.Second, func() { copied.powerOff(never) })
	})
}

func TestCopyIsFencedAlthoughMostKeepersHaveLostFiles(t *testing.T) {
	forgotten := &profile{name: "forgotten chain", layout: &forgottenChainLayout, plan: (*simulator).planForgottenChain}
	s := runSchedule(t, runOptions{isLogged: *isLogged, profile: forgotten})
	round := s.observations.rounds[0]
	if s.violation != "" || convertTick(round.ID) != 0 || round.result == nil {
		t.Fatalf("the first round is %s, is published: %t, and has the violation %q", round, round.result != nil, s.violation)
	}
	if inclusion := round.getInclusion(s.relays[0]); inclusion != protocol.Conflicted {
		t.Errorf("the copied relay is %s, expected %s", inclusion, protocol.Conflicted)
	}
}
