package promises

import (
	"github.com/kalvane/kalcount/tests/promises/record"
)

// collectorScenarios fail collectors that have one node each.
var collectorScenarios = []scenario{
	newScenario("all_collectors_killed", []expectation{published, published, published},
		// While counting, and then from the reports until one grace period before the expiry at 80.
		fault{3, "tally", record.Kill, 4}, fault{3, "keeper-0", record.Kill, 2}, fault{3, "keeper-1", record.Kill, 4}, fault{3, "keeper-2", record.Stop, 3},
		fault{39, "tally", record.Kill, 29}, fault{39, "keeper-0", record.Kill, 29}, fault{39, "keeper-1", record.Kill, 29}, fault{39, "keeper-2", record.Kill, 29},
	),
	newScenario("collectors_paused_and_partitioned", []expectation{published, published, published},
		fault{18, "keeper-0", record.Pause, 14}, fault{25, "keeper-1", record.Partition, 8},
		fault{39, "tally", record.Partition, 13}, fault{59, "tally", record.Pause, 6}, fault{68, "keeper-2", record.DropInbound, 6},
	),
	newScenario("collectors_killed_at_the_vote", []expectation{published, published, published},
		fault{30.01, "keeper-0", record.Kill, 2}, fault{50.02, "tally", record.Kill, 2}, fault{70.03, "keeper-2", record.Kill, 2}, fault{70.05, "tally", record.Kill, 1},
	),
	newScenario("tally_wiped", []expectation{published, published, published},
		// While enrolling, counting, reporting and voting, and after the last publication.
		fault{-4, "tally", record.Wipe, 1}, fault{6, "tally", record.Wipe, 1}, fault{23, "tally", record.Wipe, 1},
		fault{50.02, "tally", record.Wipe, 1}, fault{82, "tally", record.Wipe, 1},
	),
	newScenario("tally_rolled_back", []expectation{published, published, published},
		fault{5, "tally", saveSnapshot, 0}, fault{23, "tally", record.Rollback, 1},
		// The snapshot holds the reports of round 1 and returns after their result.
		fault{44, "tally", saveSnapshot, 0}, fault{64, "tally", record.Rollback, 1},
	),
	newScenario("keeper_wiped", []expectation{noResult, published, published}, fault{4, "keeper-1", record.Wipe, 2}),
	// The wipe costs the current round, and the next one's descriptor is revised shortly before its start.
	newScenario("late_revision", []expectation{noResult, published},
		fault{15, "keeper-2", record.Wipe, 1.2}, fault{13, "relay-4", record.Pause, 2.5}, fault{13, "relay-5", record.Pause, 2.5},
	),
	newScenario("keeper_gone", []expectation{published, noResult}, fault{36, "keeper-0", record.Kill, permanent}),
	newScenario("keeper_back_after_expiry", []expectation{noResult, published}, fault{17, "keeper-2", record.Kill, 45}),
	newScenario("keeper_rolled_back", []expectation{published, either, either},
		// The snapshot holds the key of round 0 and returns after its result.
		fault{8, "keeper-0", saveSnapshot, 0}, fault{46, "keeper-0", record.Rollback, 1}, fault{84, "keeper-1", record.Wipe, 1},
	),
	newScenario("two_tallies", []expectation{expectUndecided(0, 1, 2, 3, 4, 5, 6, 7), published, published},
		// Each tally gets enough reports of round 0 to propose it.
		fault{12, "tally", record.Duplicate, 22},
	),
	{
		// Each collector returns without its results, and reaches no other collector for 4 s.
		name: "catching_up", roundCount: 1, expected: []expectation{published}, minUnavailableCount: 3,
		faults: []fault{
			{39, "tally", record.Partition, 6}, {40, "tally", record.Wipe, 1},
			{51, "keeper-1", record.Partition, 6}, {52, "keeper-1", record.Wipe, 1},
			{63, "keeper-2", record.Partition, 6}, {64, "keeper-2", corruptAll, 1},
		},
	},
	newScenario("set_changes_after_forecast", []expectation{published, expectExcluded(2)},
		// The forecasts are at 28 and 48. The first set gains a relay,
		// and a keeper loses its prepared sum.
		fault{19, "relay-4", record.Pause, 7}, fault{28.5, "keeper-1", record.Kill, 0},
		// The second set loses a relay, whose report only the tally's disk held.
		fault{48, "relay-2", record.Kill, permanent}, fault{48.6, "tally", record.Wipe, 0},
	),
	newScenario("collectors_down_at_the_start", []expectation{published, published, published},
		// Through the whole enroll window of round 1, and then only over the start of round 2.
		fault{8, "tally", record.Kill, 15}, fault{8, "keeper-0", record.Kill, 15}, fault{8, "keeper-1", record.Stop, 15}, fault{8, "keeper-2", record.Kill, 15},
		fault{38, "tally", record.Kill, 6}, fault{38, "keeper-0", record.Kill, 6}, fault{38, "keeper-1", record.Kill, 6}, fault{38, "keeper-2", record.Kill, 6},
	),
}
