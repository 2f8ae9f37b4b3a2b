package simulation

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
)

// tracedSeedInterval is the distance between seeds that run twice, to check invariant 7.
const tracedSeedInterval = 32

var (
	seedRange  = flag.String("seeds", "0:60", "`first:end` range of seeds, end exclusive, or one seed")
	stopsEarly = flag.Bool("stop", false, "end at the first violation")
	isLogged   = flag.Bool("log", false, "print the faults, calls and node logs of each schedule")

	// These flags change each seed's schedule.
	profileName     = flag.String("profile", "", "`name` of the only profile: relays, minority, majority, writes, equivocation, expiry, restores, commands, blocks, adapters or collusion")
	faultNames      = flag.String("faults", "", "`regexp` that limits the kinds of fault, by name")
	tallyNodeCount  = flag.Int("tally-nodes", 0, "number of the tally's nodes, or 0 to draw it")
	keeperNodeCount = flag.Int("keeper-nodes", 0, "number of each keeper's nodes, or 0 to draw them")
)

// checkSeed runs the schedule of a seed, and returns it with its violation, if any.
func checkSeed(t *testing.T, seed uint64, defects fakeDefects) *simulator {
	options := runOptions{seed: seed, isTraced: seed%tracedSeedInterval == 0, isLogged: *isLogged, defects: defects}
	s := runSchedule(t, options)
	if options.isTraced && s.violation == "" {
		options.eventSeed = 1
		options.isLogged = false
		s.compareTraces(runSchedule(t, options))
	}
	return s
}

func parseSeedRange(t *testing.T, text string) (first, end uint64) {
	count, _ := fmt.Sscanf(text, "%d:%d", &first, &end)
	if count == 1 && !strings.Contains(text, ":") {
		end = first + 1
	}
	if first >= end {
		t.Fatalf("seed range is %q, expected one seed, or first:end with first < end", text)
	}
	return first, end
}

func TestSchedules(t *testing.T) {
	first, end := parseSeedRange(t, *seedRange)
	if *processCount > 1 {
		total, violations := runInParallel(t, os.Args[0], first, end, func(string) bool { return *stopsEarly }, listScheduleFlags()...)
		for _, violation := range violations {
			t.Error(violation)
		}
		total.writeLog(t)
		return
	}
	total := statistics{}
	for seed := first; seed < end && (!*stopsEarly || !t.Failed()); seed++ {
		s := checkSeed(t, seed, fakeDefects{})
		if s.violation != "" {
			total["violations"]++
			t.Errorf("seed %d: %s", seed, s.violation)
		}
		for name, count := range s.statistics {
			total[name] += count
		}
	}
	total.writeLog(t)
}

func (s statistics) writeLog(t *testing.T) {
	for _, name := range slices.Sorted(maps.Keys(s)) {
		t.Logf("%s = %d", name, s[name])
	}
	t.Logf("%d schedules, %d rounds, %d published, %d faults, %d wrong totals, %d violations",
		s["schedules"], s["rounds"], s["rounds published"], s["faults"], s["wrong totals"], s["violations"])
}

func TestSeedDeterminesSchedule(t *testing.T) {
	for _, profile := range profiles {
		options := runOptions{seed: 3, isTraced: true, profile: profile}
		first, second := runSchedule(t, options), runSchedule(t, options)
		if len(first.trace) == 0 || first.sequence != second.sequence || !slices.Equal(first.trace, second.trace) {
			t.Errorf("two runs of the profile %s have %d and %d tasks and traces of %d and %d lines, expected equal runs",
				profile.name, first.sequence, second.sequence, len(first.trace), len(second.trace))
		}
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
				if s := checkSeed(t, seed, test.defects); s.violation != "" {
					t.Logf("seed %d: %s", seed, s.violation)
					if !strings.HasPrefix(s.violation, test.rule) {
						t.Errorf("expected a violation of %q", test.rule)
					}
					return
				}
			}
			t.Errorf("none of %d seeds has a violation", seedCount)
		})
	}
}
