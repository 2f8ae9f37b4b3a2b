package simulation

import (
	"errors"
	"testing"

	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestBrokenStreamHasTheSameTraceWithOtherEvents(t *testing.T) {
	previousName := *profileName
	t.Cleanup(func() { *profileName = previousName })
	*profileName = "relays"
	// Seed 1056 has overlapping runs of a daemon, and seed 1248 a corrupt frame.
	for _, seed := range []uint64{1056, 1248} {
		options := runOptions{seed: seed, isTraced: true}
		s := runSchedule(t, options)
		if s.violation != "" {
			t.Fatalf("seed %d: %s", seed, s.violation)
		}
		options.eventSeed = 1
		s.compareTraces(runSchedule(t, options))
		var violation error
		if s.violation != "" {
			violation = errors.New(s.violation)
		}
		knownissue.ExpectFailure(t, "broken-stream-shows-load", violation, "no side counts", "a round is not expected to count")
	}
}
