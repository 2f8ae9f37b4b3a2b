// Package promises checks the kalcount binary against its documented promises. See README.md.
package promises

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/harness/api"
	"github.com/kalvane/kalcount/tests/promises/check"
	"github.com/kalvane/kalcount/tests/promises/record"
)

var (
	firstSeed        = flag.Uint64("first-seed", 1, "seed of the first random scenario")
	seedCount        = flag.Uint64("seeds", 0, "number of random scenarios")
	changeSeedCount  = flag.Uint64("change-seeds", 0, "number of random scenarios with breakdowns and a change of files or collectors, also from -first-seed")
	randomRoundCount = flag.Int("rounds", 8, "rounds in each random scenario")
	faultRate        = flag.Float64("fault-rate", 1, "multiplies the frequency of random faults")
	isExtended       = flag.Bool("extended", false, "run every scripted scenario; off because they take two hours on 2 cores")
	scenarioPattern  = flag.String("scenarios", "", "regular expression for the names of scenarios; unlike -run, it applies before they are divided into shards")
	shardCount       = flag.Int("shard-count", 1, "number of processes that share the scenarios; each needs up to 170 file descriptors per unit of -concurrency")
	shardIndex       = flag.Int("shard-index", 0, "this process's share, from 0")
	concurrency      = flag.Int64("concurrency", int64(max(12, 5*runtime.NumCPU())), "scenarios that run at once; one with three nodes per collector counts three times")
)

// defaultScenarioNames selects scenarios that 2 cores can run at once.
var defaultScenarioNames = []string{
	"clean_restarts_and_replays", "relay_crashes", "daemons_miss_the_socket", "relays_move", "tally_wiped_suspended", "keeper_wiped",
	"nodes_fail_in_turn", "nodes_replaced_before_others_are_lost", "proposal_forgotten_by_wipe",
	"frames_are_damaged", "frames_are_repeated_logged", "sources_and_relays_fail_together_suspended",
}

// longScenarioNames adds to those with KALCOUNT_LONG_TESTS=1.
var longScenarioNames = []string{"breakdowns_withheld_and_blocked", "machines_reboot", "killed_batches_are_repeated"}

func TestMain(m *testing.M) { os.Exit(harness.RunMain(m)) }

// TestPromises starts its subtests from goroutines instead of with t.Parallel: they mostly wait, so
// one core carries several.
func TestPromises(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("runs real rounds for about two minutes")
	}
	harness.GetBinaries(t)
	scenarios := listScenarios()
	if slices.ContainsFunc(scenarios, scenario.hasClockFault) {
		_, err := harness.BuildClockBinary()
		requireNoError(t, err)
	}
	reports := make([]check.Report, len(scenarios))
	capacity := semaphore.NewWeighted(*concurrency)
	var group sync.WaitGroup
	var scenarioCount atomic.Int64
	stopMeasuring := measureStalls()
	for index, s := range scenarios {
		cost := min(s.computeCost(), *concurrency)
		requireNoError(t, capacity.Acquire(t.Context(), cost))
		group.Go(func() {
			defer capacity.Release(cost)
			t.Run(s.name, func(t *testing.T) {
				scenarioCount.Add(1)
				report := runScenario(t, s)
				for _, detail := range listUnmetExpectations(s, report) {
					report.Violations = append(report.Violations, record.Failure{Promise: "expected", Detail: detail})
				}
				reports[index] = report
				t.Log(report)
				if len(report.Violations) > 0 {
					t.Fail()
				}
			})
		})
	}
	group.Wait()

	total := check.Report{Counts: map[string]int{}}
	for _, report := range reports {
		total.Rounds = append(total.Rounds, report.Rounds...)
		total.Violations = append(total.Violations, report.Violations...)
		total.FaultCount += report.FaultCount
		total.WrongTotalCount += report.WrongTotalCount
		for name, count := range report.Counts {
			total.Counts[name] += count
		}
	}
	t.Logf("counts: %v", total.Counts)
	t.Logf("total: scenarios=%d rounds=%d published=%d faults=%d wrong_totals=%d violations=%d longest_stall=%.1fs failed=%t",
		scenarioCount.Load(), len(total.Rounds), total.CountPublished(), total.FaultCount, total.WrongTotalCount, len(total.Violations), stopMeasuring().Seconds(), t.Failed())
}

// measureStalls measures the longest delay of a timer in the test process, which holds the daemons and the links'
// proxies. It excuses no violation, and only shows whether the machine was overloaded.
func measureStalls() (stop func() time.Duration) {
	const interval = 100 * time.Millisecond
	results := make(chan time.Duration)
	go func() {
		for longest := time.Duration(0); ; {
			begin := time.Now()
			select {
			case results <- longest:
				return
			case <-time.After(interval):
				longest = max(longest, time.Since(begin)-interval)
			}
		}
	}()
	return func() time.Duration { return <-results }
}

// listScenarios returns the scenarios that the flags select, the longest first.
func listScenarios() []scenario {
	scenarios := slices.Concat(
		addSuspendedVariants(slices.Concat(relayScenarios, volunteerScenarios, collectorScenarios, listLinkScenarios(), listHistoryScenarios())),
		streamScenarios, rebootScenarios, replicaScenarios, consentScenarios, listPhaseScenarios(), listClockScenarios(), listDiagnosticScenarios(), listLateReturnScenarios(), listOutageScenarios(),
		runbookScenarios, listRejoinScenarios(), diskScenarios, listAlertScenarios(), listReplicatedVariants(), listForwardedVariants(), listChangeScenarios(),
		[]scenario{batchScenario, newOpenFileLimitScenario(64), newOpenFileLimitScenario(160)},
	)
	if !*isExtended {
		names := defaultScenarioNames
		if os.Getenv("KALCOUNT_LONG_TESTS") != "" {
			names = slices.Concat(names, longScenarioNames)
		}
		scenarios = slices.DeleteFunc(scenarios, func(s scenario) bool { return !slices.Contains(names, s.name) })
	}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		scenarios = append(scenarios, generateScenario(seed, *randomRoundCount, *faultRate))
	}
	for seed := *firstSeed; seed < *firstSeed+*changeSeedCount; seed++ {
		scenarios = append(scenarios, generateChangeScenario(seed, *randomRoundCount, *faultRate))
	}
	pattern := regexp.MustCompile(*scenarioPattern)
	scenarios = slices.DeleteFunc(scenarios, func(s scenario) bool { return !pattern.MatchString(s.name) })
	slices.SortStableFunc(scenarios, func(a, b scenario) int { return cmp.Compare(b.estimateDuration(), a.estimateDuration()) })
	// Each scenario goes to the shard with the least load so far.
	loads := make([]int64, *shardCount)
	return slices.DeleteFunc(scenarios, func(s scenario) bool {
		index := slices.Index(loads, slices.Min(loads))
		loads[index] += s.estimateDuration() * s.computeCost()
		return index != *shardIndex
	})
}

func listUnmetExpectations(s scenario, report check.Report) (details []string) {
	addDetail := func(format string, arguments ...any) { details = append(details, fmt.Sprintf(format, arguments...)) }
	// A reworded status would otherwise match nothing and disable its check.
	if s.comparesStatuses && (report.StatusCounts[true] == 0 || report.StatusCounts[false] == 0) {
		addDetail("the numbers of statuses compared with a result are %v, expected some of each prediction", report.StatusCounts)
	}
	if s.comparesStatuses && (report.StatementCounts[true] == 0 || report.StatementCounts[false] == 0) {
		addDetail("the numbers of statements compared with a result are %v, expected some of each kind", report.StatementCounts)
	}
	if report.UnavailableCount < s.minUnavailableCount {
		addDetail("readers got status 503 %d times, expected at least %d", report.UnavailableCount, s.minUnavailableCount)
	}
	for name, minCount := range s.minCounts {
		if report.Counts[name] < minCount {
			addDetail("the count of %s is %d, expected at least %d", name, report.Counts[name], minCount)
		}
	}
	for _, clause := range s.reasonClauses {
		reasons := report.Rounds[0].Reasons
		if len(reasons) == 0 || slices.ContainsFunc(reasons, func(reason string) bool { return !strings.Contains(reason, clause) }) {
			addDetail("round 0 has the final reasons %q, expected %q in each", reasons, clause)
		}
	}
	for roundIndex, expected := range s.expected {
		round := report.Rounds[roundIndex]
		if expected.outcome == check.Either {
			continue
		}
		if isPublished := round.Totals != nil; isPublished != (expected.outcome == check.MustPublish) {
			addDetail("round %d (%s): published is %t, expected outcome %s", roundIndex, round.ID, isPublished, expected.outcome)
		}
		for relayIndex := range s.getRelayCount() {
			if round.Totals == nil || slices.Contains(expected.undecided, relayIndex) {
				continue
			}
			relay := record.FormatRelayName(relayIndex)
			if relay == round.UnlistedRelay {
				continue
			}
			if slices.Contains(expected.includedOrConflicted, relayIndex) && slices.Contains(round.Totals.Excluded, api.Exclusion{Relay: relay, Reason: "conflict"}) {
				continue
			}
			if isIncluded := slices.Contains(round.Totals.Included, relay); isIncluded == slices.Contains(expected.excluded, relayIndex) {
				addDetail("round %d (%s): included is %t for %s, expected %t", roundIndex, round.ID, isIncluded, relay, !isIncluded)
			}
		}
	}
	if s.keeperNodeCount > 1 && slices.ContainsFunc(s.faults, func(f fault) bool { return f.duration == permanent && clockOffsets[f.action] == 0 }) && report.LostNodeCheckCount == 0 {
		addDetail("no answer of /healthz or /metrics had to show a lost node")
	}
	return details
}
