package simulation

import (
	"slices"
	"strings"
	"testing"
)

// regressionSeeds have found bugs. One more random draw in a role changes the rest of a schedule, so a seed need not
// reach its bug any more. The unit tests in revertedFixes do.
var regressionSeeds = []uint64{232, 258, 660, 1796, 3684, 6888, 8109, 100782, 103580, 200210, 1109185, 2000292, 2003304, 4014133, 4018127, 5054446, 5057355, 7006298, 7008072, 9504524, 10107853, 10110357, 12009058}

func TestRegressionSeeds(t *testing.T) {
	for _, seed := range regressionSeeds {
		if w := checkSeed(t, seed, fakeDefects{}); w.violation != "" {
			t.Errorf("seed %d: %s", seed, w.violation)
		}
	}
}

func TestSeedDeterminesSchedule(t *testing.T) {
	options := runOptions{seed: 3, isTraced: true}
	first, second := runSchedule(t, options), runSchedule(t, options)
	if len(first.trace) == 0 || first.sequence != second.sequence || !slices.Equal(first.trace, second.trace) {
		t.Errorf("two runs have %d and %d tasks and traces of %d and %d lines, expected equal runs", first.sequence, second.sequence, len(first.trace), len(second.trace))
	}
}

func TestFakeDefectsAreDetected(t *testing.T) {
	const seedCount = 200
	for _, test := range []struct {
		name    string
		defects fakeDefects
		rule    string
	}{
		{"disk answers before fsync", fakeDefects{skipsFsync: true}, ""},
		{"round key is not erased", fakeDefects{skipsErasure: true}, "erasure"},
	} {
		t.Run(test.name, func(t *testing.T) {
			for seed := range uint64(seedCount) {
				if w := checkSeed(t, seed, test.defects); w.violation != "" {
					t.Logf("seed %d: %s", seed, w.violation)
					if !strings.HasPrefix(w.violation, test.rule) {
						t.Errorf("expected a violation of %q", test.rule)
					}
					return
				}
			}
			t.Errorf("none of %d seeds has a violation", seedCount)
		})
	}
}
