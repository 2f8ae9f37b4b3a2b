package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// countDifferentTraces starts a daemon's successor at 11.25 s in the same log, and applies end to the old daemon at 11.75 s. That has
// written no heartbeat meanwhile, but may have had an event. The next round starts at 12 s.
func countDifferentTraces(t *testing.T, eventSeedCount uint64, end func(*daemon)) (differenceCount uint64) {
	overlap := &profile{name: "overlap", layout: newSmallLayout(1, 1, 1), plan: func(s *simulator) {
		s.setHorizon(2)
		s.runAt(10*time.Second, func() {
			index := slices.IndexFunc(s.relays, func(r *relayIdentity) bool { return r.host.daemons[0].writesLog() })
			old := s.relays[index].host.daemons[0]
			old.overlapSuccessorFor(1750*time.Millisecond, func() { end(old) })
		})
	}}
	reference := runSchedule(t, runOptions{seed: 1, isLogged: *isLogged, isTraced: true, profile: overlap})
	if reference.violation != "" {
		t.Fatal(reference.violation)
	}
	for eventSeed := range eventSeedCount {
		reference.violation = ""
		reference.compareTraces(runSchedule(t, runOptions{seed: 1, eventSeed: 1 + eventSeed, isTraced: true, profile: overlap}))
		if strings.HasPrefix(reference.violation, "no side counts") {
			differenceCount++
		} else if reference.violation != "" {
			t.Fatal(reference.violation)
		}
	}
	return differenceCount
}

// Only an event of a killed daemon shows that it has written to its successor's frame, which is a proven limit in
// docs/threat-model.md. Every total must be exact in both cases.
func TestEventOfAKilledDaemonInItsSuccessorsLogChangesTheTrace(t *testing.T) {
	const eventSeedCount = 6
	if count := countDifferentTraces(t, eventSeedCount, (*daemon).kill); count == 0 || count == eventSeedCount {
		t.Errorf("after a kill, %d of %d traces differ, expected only those without the event", count, eventSeedCount)
	}
	if count := countDifferentTraces(t, eventSeedCount, (*daemon).stop); count > 0 {
		t.Errorf("after a clean stop, %d of %d traces differ, expected 0", count, eventSeedCount)
	}
}
