package simulation

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// Relay 0 is cut off from before the round's description until its grace period, so it cannot rule out a copy.
func TestRelayThatIsOnlyCutOffIsNotListedAsAConflict(t *testing.T) {
	size := newSmallLayout(3, 1, 1)
	size.relayCount = 10
	s := runSchedule(t, runOptions{isLogged: *isLogged, profile: &profile{name: "missed round", layout: size, plan: func(s *simulator) {
		s.setHorizon(1)
		s.runFaultStep(0, func() { s.relays[0].host.isolate(s.schedule.RoundDuration + time.Second/2 - s.now) })
	}}})
	round, relay := s.observations.rounds[0], s.relays[0]
	if s.violation != "" || convertTick(round.ID) != 0 || round.result == nil || round.confirmed[relay] != protocol.Conflicted {
		t.Fatalf("the first round is %s, is published: %t, has confirmed the relay as %s, and has the violation %q",
			round, round.result != nil, round.confirmed[relay], s.violation)
	}
	if inclusion := round.getInclusion(relay); inclusion != protocol.NotEnrolled {
		t.Errorf("the relay is %s, expected %s", inclusion, protocol.NotEnrolled)
	}
}
