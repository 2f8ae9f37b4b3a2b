package simulation

import (
	"slices"
	"strings"
	"testing"
)

// regressions lists the seeds that have found bugs. An edit puts its bug back, so that TestMutations shows
// whether the seed still reaches it: a change in the number of random draws changes every later step of a schedule.
var regressions = []mutation{
	{"tick opened before a backward clock step", "660:661", "exact", edit{"relay/relay.go", "maxWaitedStep = 60", "maxWaitedStep = 0"}},
	{"keeper returns after expiry", "232:233", "liveness", edit{"keeper/decide.go", "= cause, k.unreachableAtExpiry[entry.ID]", "= cause, 0"}},
	{"successor describes its first round early", "258:259", "liveness", edit{"tally/schedule.go",
		"if len(described) == 0 && approvals.Chain.At(int64(id)) == approvals.Chain.At(from.Unix()) {",
		"if count := len(described); count > 0 && int64(id) < described[count-1].End { found = false } else if count == 0 {"}},
	{"checkpoint lists a returning source as gone", "3684:3685", "exact", edit{"relay/checkpoint.go", "from.Cursor, from.DisconnectedAt != 0", "from.Cursor, false"}},
	{"later source disconnects before the seal", "1796:1797", "liveness", edit{"relay/source.go", "return from.CoveredFrom <", "return from.Start <"}},
	{"source killed with its open tick ahead", "8109:8110", "exact", edit{"relay/source.go", "max(from.DisconnectedAt, from.Cursor+1) <", "from.DisconnectedAt <"}},
	{"relay wiped with its clock before the start", "100782:100783", "exact", edit{"tally/report.go", "case e.isLate:", "case false:"}},
	{name: "checkpoint restored with the clock behind its epoch", seeds: "103580:103581"},
	{name: "clean restart before the start, then an old tally disk", seeds: "200210:200211"},
	{name: "welcome into a sealed round", seeds: "6888:6889"},
}

func TestRegressions(t *testing.T) {
	for _, regression := range regressions {
		t.Run(regression.name, func(t *testing.T) {
			seed, _ := parseSeedRange(t, regression.seeds)
			if w := checkSeed(t, seed, fakeDefects{}); w.violation != "" {
				t.Errorf("seed %d: %s", seed, w.violation)
			}
		})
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
					if t.Logf("seed %d: %s", seed, w.violation); !strings.HasPrefix(w.violation, test.rule) {
						t.Errorf("expected a violation of %q", test.rule)
					}
					return
				}
			}
			t.Errorf("none of %d seeds has a violation", seedCount)
		})
	}
}
