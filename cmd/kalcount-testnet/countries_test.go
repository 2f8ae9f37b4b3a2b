package main

import (
	"flag"
	"math"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/testnet/oracle"
)

var runsCountries = flag.Bool("countries", false, "run the workloads of 2 million clients in 250 countries, for 22 minutes")

func TestAllocationFollowsACountrysSurge(t *testing.T) {
	t.Parallel()
	rounds := checkWorkload(t, "countries")
	before, surge, after := rounds[0].Distinct[3], rounds[1].Distinct[3], rounds[4].Distinct[3]
	if after.True < 29*before.True {
		t.Errorf("country 3 is %+v in round 1 and %+v in round 5, expected 30 times the clients", before, after)
	}
	// A round is described 1.5 s after the report deadline of the third round before it. A later result serves the next round.
	const describeDelaySeconds, roundSeconds = 1.5, 6
	isAllocatedBy := func(number, resultNumber int) bool {
		return *rounds[resultNumber-1].FinalizeSeconds < describeDelaySeconds+roundSeconds*float64(number-3-resultNumber)
	}
	first := slices.IndexFunc([]int{5, 6}, func(number int) bool { return isAllocatedBy(number, 2) })
	if first < 0 {
		t.Skipf("round 2 was published %.1f s after its deadline, too late for the allocation of any round", *rounds[1].FinalizeSeconds)
	}
	after = rounds[4+first].Distinct[3]
	// That round is allocated for the estimate of round 2, whose standard error is about 40%. From half the true count on, which 97% of the
	// estimates reach, a standard error of 10% is about 15 standard deviations away.
	isPrecise := after.StandardError > 0 && after.StandardError <= 0.1*after.True
	if surge.Estimate >= surge.True/2 && !isPrecise {
		t.Errorf("country 3 is %+v in round 2 and %+v in round %d, expected a standard error within 10%%", surge, after, 5+first)
	}
	// In a simulation, 6 in 10,000 estimates are below 30% of the true count. Only those, from about 20% down, can saturate the main level.
	if surge.Estimate >= 0.3*surge.True && (after.StandardError == 0 || after.StandardError > 0.2*after.True) {
		t.Errorf("country 3 is %+v in round 2 and %+v in round %d, expected a standard error within 20%%", surge, after, 5+first)
	}
	// Round 6 is allocated for the greater estimate of rounds 2 and 3. In a simulation, both are too low for this with probability 2e-8.
	if last := rounds[5].Distinct[3]; isAllocatedBy(6, 3) && (last.StandardError == 0 || last.StandardError > 0.2*last.True) {
		t.Errorf("country 3 is %+v in round 6, expected a standard error within 20%%", last)
	}
}

// runCountries returns the rounds of an example from the tenth on.
func runCountries(t *testing.T, name string) []oracle.RoundSummary {
	if !*runsCountries {
		t.Skip("needs -countries")
	}
	rounds := runExample(t, name)[9:]
	for _, round := range rounds {
		if len(round.Distinct) == 0 {
			t.Fatalf("round %d is %s, expected a result", round.Number, round.State)
		}
	}
	return rounds
}

// measureAccuracy is oracle.MeasureAccuracy for all estimates of rounds.
func measureAccuracy(t *testing.T, rounds []oracle.RoundSummary) (coverage, errorRatio float64) {
	var answers []oracle.DistinctAnswer
	for _, round := range rounds {
		answers = append(answers, round.Distinct...)
		t.Logf("round %d: %d relays, %d countries within 10%%, total %+v", round.Number, round.IncludedCount, round.PreciseGroupCount, round.Distinct[0])
	}
	coverage, errorRatio = oracle.MeasureAccuracy(answers)
	t.Logf("%.1f%% of %d intervals contain the truth; observed / declared error is %.3f", 100*coverage, len(answers), errorRatio)
	return coverage, errorRatio
}

func TestThirtyCountriesAreWithinTenPercent(t *testing.T) {
	rounds, shortfallCount := runCountries(t, "countries"), 0
	for _, round := range rounds {
		if round.PreciseGroupCount < 30 {
			shortfallCount++
		}
		if total := round.Distinct[0]; total.StandardError == 0 || total.StandardError > 0.01*total.True {
			t.Errorf("round %d: the total is %+v, expected a standard error within 1%%", round.Number, total)
		}
	}
	// A standard error follows from a noisy estimate, so about one round in 200 counts fewer.
	if shortfallCount > 1 {
		t.Errorf("%d of %d rounds have fewer than 30 countries within 10%%, expected at most 1", shortfallCount, len(rounds))
	}
	if coverage, errorRatio := measureAccuracy(t, rounds); !(math.Abs(coverage-0.95) <= 0.02 && math.Abs(errorRatio-1) <= 0.1) {
		t.Error("expected a coverage of 93 to 97%, and an error ratio of 0.9 to 1.1")
	}
}

func TestIntervalsContainTheTruthInAnOutageAndASurge(t *testing.T) {
	rounds := runCountries(t, "countries-shocks")
	for name, affected := range map[string][]oracle.RoundSummary{"outage": rounds[:3], "surge": rounds[4:]} {
		if coverage, _ := measureAccuracy(t, affected); coverage < 0.93 {
			t.Errorf("%s: coverage is %.3f, expected at least 0.93", name, coverage)
		}
	}
}
