package simulation

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
)

// tracedSeedInterval is the distance between seeds that run twice, to check invariant 7.
const tracedSeedInterval = 16

const defaultSeedRange = "0:48"

var (
	seedRange  = flag.String("seeds", defaultSeedRange, "`first:end` range of seeds that TestSchedules and TestReasons run, end exclusive")
	stopsEarly = flag.Bool("stop", false, "end TestSchedules at the first violation")
	faultNames = flag.String("faults", "", "`regexp` that limits the kinds of fault, by name; it changes each seed's schedule")
	isLogged   = flag.Bool("log", false, "print the faults, calls and node logs of each schedule")
)

// checkSeed runs the schedule of a seed, and returns it with its violation, if any.
func checkSeed(t *testing.T, seed uint64, defects fakeDefects) *world {
	options := runOptions{seed: seed, isTraced: seed%tracedSeedInterval == 0, isLogged: *isLogged, defects: defects}
	w := runSchedule(t, options)
	if options.isTraced && w.violation == "" {
		options.eventSeed, options.isLogged = 1, false
		w.compareTraces(runSchedule(t, options))
	}
	return w
}

func parseSeedRange(t *testing.T, text string) (first, end uint64) {
	if _, err := fmt.Sscanf(text, "%d:%d", &first, &end); err != nil || first >= end {
		t.Fatalf("seed range is %q, expected first:end with first < end", text)
	}
	return first, end
}

func TestSchedules(t *testing.T) {
	first, end := parseSeedRange(t, *seedRange)
	total := statistics{"wrong totals": 0, "violations": 0}
	for seed := first; seed < end && (!*stopsEarly || !t.Failed()); seed++ {
		total.addSchedule(t, checkSeed(t, seed, fakeDefects{}))
	}
	total.writeLog(t)
}

// addSchedule adds the statistics of w, and fails t if w has a violation.
func (s statistics) addSchedule(t *testing.T, w *world) {
	if w.violation != "" {
		s["violations"]++
		t.Errorf("seed %d: %s", w.seed, w.violation)
	}
	for name, count := range w.statistics {
		s[name] += count
	}
}

func (s statistics) writeLog(t *testing.T) {
	for _, name := range slices.Sorted(maps.Keys(s)) {
		t.Logf("%s = %d", name, s[name])
	}
}
