package promises

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/kalvane/kalcount/tests/promises/record"
)

// changeMode is what operators change while rounds run.
type changeMode string

const approvedFiles, followedRosters, rekeying changeMode = "approved_files", "followed_rosters", "rekeying"

const (
	// The rates of hasSlowLinks, in bytes per second. That of a collector is 1 Mbit/s.
	slowCollectorRate, slowRelayRate = 125_000, 16_000

	// auditedRelayCount is the least for an audit, and the relay that the roster omits.
	auditedRelayCount = 129
	liarIndex         = 20
)

// addBreakdowns gives the scenario the statistics of record.FormatBreakdowns, five bridges, every form of batch, and the search for relays' counts.
func (s scenario) addBreakdowns(minCounts map[string]int) scenario {
	s.hasBreakdowns = true
	s.firstVersion = withBridges
	s.relayCount = max(s.relayCount, breakdownRelayCount)
	s.minCounts = minCounts
	return s
}

func (s scenario) setChange(mode changeMode, rekeyedCollector string) scenario {
	s.change = mode
	switch mode {
	case approvedFiles:
		s.firstVersion = withoutBridges
	case rekeying:
		s.rekeyedCollector = rekeyedCollector
	}
	return s
}

// listProcedures returns what operators do beside the faults.
func (r *run) listProcedures() (procedures []func() error) {
	if r.scenario.hasBreakdowns {
		procedures = append(procedures, r.saveExports)
	}
	if r.scenario.hasLiar {
		procedures = append(procedures, r.auditRounds)
	}
	if change := map[changeMode]func() error{approvedFiles: r.approveVersions, followedRosters: r.signVersions, rekeying: r.rekeyCollector}[r.scenario.change]; change != nil {
		procedures = append(procedures, change)
	}
	return procedures
}

func listChangeScenarios() (scenarios []scenario) {
	repeatPublished := func(roundCount int) []expectation { return slices.Repeat([]expectation{published}, roundCount) }
	// With one bridge excluded the other four have a total, and with two it is withheld.
	withheld := newScenario("breakdowns_withheld_and_blocked", []expectation{expectExcluded(1), expectExcluded(2, 3), published},
		fault{3, "relay-1", record.Kill, 1}, fault{7, "relay-4", record.Stop, 1}, fault{12, "relay-6", record.Replay, 0}, fault{23, "relay-2", record.Kill, 1},
		// The block outlasts the extended deadline at 60 s. A shorter one lets the relay save its role.
		fault{29, "relay-3", record.Blocked, 36},
	).addBreakdowns(map[string]int{"role_totals": 2, "roles_below_threshold": 1, "blocked_relays": 1, "exact_intervals": 1})
	withheld.expected[2] = expectUndecided(3)

	// Beside the bridges' total, that of all relays needs five other relays. Round 0 has four, and round 1 the least of both kinds.
	overlapping := newScenario("breakdowns_overlapping_roles", []expectation{expectExcluded(6, 9, 10), expectExcluded(1, 11, 12), published},
		fault{3, "relay-6", record.Kill, 1}, fault{3, "relay-9", record.Wipe, 1}, fault{3, "relay-10", record.SourceCrash, 1},
		fault{23, "relay-1", record.Kill, 1}, fault{23, "relay-11", record.Kill, 1}, fault{23, "relay-12", undatedBatch, 0},
	).addBreakdowns(map[string]int{"role_totals": 2, "overlapping_roles": 1})
	overlappingReplicated := overlapping
	overlappingReplicated.name += "_replicated"
	overlappingReplicated.tallyNodeCount = replicaCount
	overlappingReplicated.keeperNodeCount = replicaCount
	overlappingReplicated.faults = slices.Concat(overlapping.faults, failEachCollector(29.9, 0, record.Wipe, 3), failEachCollector(50, 1, record.Kill, 3))

	slow := newScenario("breakdowns_slow_links", repeatPublished(3), fault{19, "tally", throttle, 22}, fault{48, "keeper-0", throttle, 30}).addBreakdowns(nil)
	slowReplicated := newReplicatedScenario("breakdowns_slow_links_replicated", repeatPublished(4), failEachCollector(45, 0, record.Wipe, 3)).addBreakdowns(nil)
	slow.hasSlowLinks, slowReplicated.hasSlowLinks = true, true
	// At both rates the reports of one round outlast the grace period.
	throttled := slow
	throttled.name = "breakdowns_throttled_links"
	throttled.throttledRate = 14_000
	slow.throttledRate = 5_000
	scenarios = append(scenarios, withheld, overlapping, overlappingReplicated, slow, throttled, slowReplicated)

	for _, nodeCount := range []int{1, replicaCount} {
		for _, s := range []scenario{
			newScenario("change_approved_files", repeatPublished(8)).addBreakdowns(map[string]int{"adopted_files": 4}).setChange(approvedFiles, ""),
			newScenario("change_followed_rosters", repeatPublished(7)).addBreakdowns(map[string]int{"adopted_files": 2}).setChange(followedRosters, ""),
			newScenario("change_keeper_key", repeatPublished(6)).addBreakdowns(nil).setChange(rekeying, "keeper-2"),
			newScenario("change_tally_key", repeatPublished(6)).addBreakdowns(nil).setChange(rekeying, "tally"),
		} {
			if nodeCount > 1 {
				s.name = s.name + "_replicated"
				s.tallyNodeCount = nodeCount
				s.keeperNodeCount = nodeCount
				s.faults = slices.Concat(failEachCollector(1, 0, record.Wipe, 4), failEachCollector(41, 1, record.Kill, 12), failEachCollector(83, 2, record.Wipe, 10))
			}
			scenarios = append(scenarios, s.removeSuccessorConflicts())
		}
	}

	// Each round has a failed node of every collector: while it counts, during its vote, and during its audit.
	audited := newReplicatedScenario("audit_names_a_liar", []expectation{published, expectExcluded(3), expectExcluded(liarIndex)},
		failEachCollector(8, 0, record.Wipe, 3), failEachCollector(49, 1, record.Kill, 3),
		[]fault{{25, "relay-3", record.Kill, 1}, {47, record.FormatRelayName(liarIndex), record.Blocked, 30}},
	)
	audited.relayCount = auditedRelayCount
	audited.hasLiar = true
	return append(scenarios, audited.addBreakdowns(map[string]int{"complete_audits": 2, "blocked_relays": 1}))
}

// generateChangeScenario is generateScenario with breakdowns, and a change during the rounds. The seed also selects slow links and a blocked relay.
func generateChangeScenario(seed uint64, roundCount int, faultRate float64) scenario {
	random := rand.New(rand.NewPCG(seed, 1))
	mode := []changeMode{approvedFiles, followedRosters, rekeying}[random.IntN(3)]
	base := scenario{name: fmt.Sprint("seed_", seed, "_", mode)}.addBreakdowns(nil).setChange(mode, []string{"tally", "keeper-2"}[random.IntN(2)])
	s := drawFaults(base, seed, max(roundCount, 6), faultRate).removeSuccessorConflicts()
	if !s.changesAddresses() && random.IntN(2) == 0 {
		s.name = s.name + "_slow"
		s.hasSlowLinks = true
	}
	if random.IntN(2) == 0 && !s.hasAction(replace, replaceElsewhere) {
		relay := record.FormatRelayName(random.IntN(4))
		s.faults = append(s.faults, fault{endorsedSeconds + random.Float64()*3*roundSeconds, relay, record.Blocked, random.Float64() * 3 * roundSeconds})
	}
	return s
}
