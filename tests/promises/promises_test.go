// Package promises checks the kalcount binary against its documented promises. See README.md.
package promises

import (
	"flag"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/promises/check"
	"github.com/kalvane/kalcount/tests/promises/record"
)

var (
	firstSeed        = flag.Uint64("first-seed", 1, "seed of the first random scenario")
	seedCount        = flag.Uint64("seeds", 2, "number of random scenarios")
	randomRoundCount = flag.Int("rounds", 3, "rounds in each random scenario")
	faultRate        = flag.Float64("fault-rate", 1, "multiplies the frequency of random faults")
	corruptsFiles    = flag.Bool("corrupt-files", false, "add corrupt state files to the random faults; off so that a seed keeps the faults recorded in journal/promise-check.md")
	corruptsLinks    = flag.Bool("corrupt-links", false, "add corrupt TLS records to the random faults; off for the same reason as -corrupt-files")
	isExtended       = flag.Bool("extended", false, "add the open file limit, daemon, diagnostic, link, late return, outage and history scenarios, and more with suspended connections; off because they take minutes on 2 cores")
	concurrency      = flag.Int("concurrency", min(35, 5*runtime.NumCPU()), "scenarios that run at once; each has 12 node processes")
)

func TestMain(m *testing.M) { os.Exit(harness.RunMain(m)) }

// TestPromises starts its subtests from goroutines instead of with t.Parallel: they mostly wait, so
// one core carries several.
func TestPromises(t *testing.T) {
	if testing.Short() {
		t.Skip("runs real rounds for over two minutes")
	}
	harness.GetBinaries(t)
	scenarios := listScenarios()
	reports := make([]check.Report, len(scenarios))
	semaphore := make(chan struct{}, *concurrency)
	var group sync.WaitGroup
	for index, s := range scenarios {
		semaphore <- struct{}{}
		group.Go(func() {
			defer func() { <-semaphore }()
			t.Run(s.name, func(t *testing.T) {
				reports[index] = runScenario(t, s)
				t.Log(reports[index])
				if len(reports[index].Violations) > 0 {
					t.Fail()
				}
				checkExpectations(t, s, reports[index])
			})
		})
	}
	group.Wait()

	total := check.Report{StatusCounts: map[bool]int{}}
	for _, report := range reports {
		total.Rounds = append(total.Rounds, report.Rounds...)
		total.FaultCount += report.FaultCount
		total.WrongTotalCount += report.WrongTotalCount
		total.UnavailableCount += report.UnavailableCount
		for willCount, statusCount := range report.StatusCounts {
			total.StatusCounts[willCount] += statusCount
		}
	}
	t.Logf("total: rounds=%d published=%d faults=%d wrong_totals=%d unavailable=%d statuses=%v",
		len(total.Rounds), total.CountPublished(), total.FaultCount, total.WrongTotalCount, total.UnavailableCount, total.StatusCounts)
}

// listScenarios returns the scenarios that the flags select. Each even seed runs a second time with
// suspended connections.
func listScenarios() []scenario {
	scenarios := slices.Concat(scriptedScenarios, listSuspendedScenarios(*isExtended), listLinkScenarios(*isExtended))
	if *isExtended {
		scenarios = append(scenarios, newOpenFileLimitScenario(64), newOpenFileLimitScenario(160), daemonScenario)
		scenarios = slices.Concat(scenarios, listDiagnosticScenarios(), listLateReturnScenarios(), listOutageScenarios(), listHistoryScenarios())
	}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		s := generateScenario(seed, *randomRoundCount, *faultRate, *corruptsFiles, *corruptsLinks)
		scenarios = append(scenarios, s)
		if seed%2 == 0 {
			scenarios = append(scenarios, s.suspendConnections())
		}
	}
	return scenarios
}

func checkExpectations(t *testing.T, s scenario, report check.Report) {
	// A reworded status would otherwise match nothing and disable its check.
	if s.comparesStatuses && (report.StatusCounts[true] == 0 || report.StatusCounts[false] == 0) {
		t.Errorf("the numbers of statuses compared with a result are %v, expected some of each prediction", report.StatusCounts)
	}
	if s.comparesStatuses && (report.StatementCounts[true] == 0 || report.StatementCounts[false] == 0) {
		t.Errorf("the numbers of statements compared with a result are %v, expected some of each kind", report.StatementCounts)
	}
	if report.UnavailableCount < s.minUnavailableCount {
		t.Errorf("readers got status 503 %d times, expected at least %d", report.UnavailableCount, s.minUnavailableCount)
	}
	for roundIndex, expected := range s.expected {
		round := report.Rounds[roundIndex]
		if expected.outcome == check.Either {
			continue
		}
		if isPublished := round.Totals != nil; isPublished != (expected.outcome == check.MustPublish) {
			t.Errorf("round %d (%s): published is %t, expected outcome %s", roundIndex, round.ID, isPublished, expected.outcome)
		}
		for relayIndex := range s.getRelayCount() {
			if round.Totals == nil || slices.Contains(expected.undecided, relayIndex) {
				continue
			}
			relay := record.FormatRelayName(relayIndex)
			if isIncluded := slices.Contains(round.Totals.Included, relay); isIncluded == slices.Contains(expected.excluded, relayIndex) {
				t.Errorf("round %d (%s): included is %t for %s, expected %t", roundIndex, round.ID, isIncluded, relay, !isIncluded)
			}
		}
	}
}
