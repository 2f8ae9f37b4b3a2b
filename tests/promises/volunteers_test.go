package promises

import (
	"slices"
	"testing"

	"github.com/kalvane/kalcount/tests/promises/check"
	"github.com/kalvane/kalcount/tests/promises/record"
)

// volunteerScenarios repeat the mistakes of operators that gave wrong totals with v0.1.0.
var volunteerScenarios = []scenario{
	{
		name: "daemons_miss_the_socket", roundCount: 3,
		expected: []expectation{expectExcluded(0, 1, 2, 3), expectExcluded(0, 1, 4, 6), expectExcluded(0, 1, 4, 6)},
		daemons: map[int]daemonPlan{
			0: {count: 1, isMisconfigured: true, sendsBatches: true}, 2: {count: 1, isMisconfigured: true}, 4: {count: 2},
		},
		faults: []fault{
			// Only smoke tests with `kalcount send` ever reach the relay.
			{-1, "relay-0", record.WrongSocket, permanent},
			// A clean restart with a wrong path, and a first connection late in a round.
			{4, "relay-1", record.WrongSocket, permanent}, {-1, "relay-2", record.WrongSocket, 15},
			// After a reboot, a whole run of the daemon precedes the relay's start.
			{3, "relay-3", record.WrongSocket, 8}, {4, "relay-3", record.Stop, 8},
			// One of two daemons returns without reaching the socket.
			{26, "relay-4", crashToWrongSocket, permanent}, {26, "relay-6", crashToWrongSocket, permanent},
			// These events are missing, within the allowance.
			{6, "relay-5", record.WrongSocket, 2.5}, {38, "relay-5", record.WrongSocket, 4},
		},
	},
	newScenario("gaps_around_the_allowance", []expectation{expectExcluded(1, 2, 3), expectExcluded(4, 5, 6), expectExcluded(4, 6)},
		// Gaps just beyond the allowance: one, several, and while the relay is down.
		fault{4.5, "relay-1", record.WrongSocket, 4.6},
		fault{2.2, "relay-2", record.WrongSocket, 1.6}, fault{7.2, "relay-2", record.WrongSocket, 1.6}, fault{12.2, "relay-2", record.WrongSocket, 1.6},
		fault{3.05, "relay-3", record.WrongSocket, 6.9}, fault{4, "relay-3", record.Stop, 8},
		// A daemon ends for good, also one of two, and across a restart of its relay.
		fault{25, "relay-4", record.SourceStop, permanent}, fault{44, "relay-4", record.Stop, 1},
		fault{25, "relay-6", record.WrongSocket, permanent},
		fault{34.5, "relay-5", record.WrongSocket, 8},
	),
	newScenario("relays_move", []expectation{expectExcluded(1, 2, 3), expectExcluded(2, 3, 4), expectExcluded(3)},
		// The old relay keeps running. A move in the enroll window costs the next round too.
		fault{4, "relay-1", move, permanent}, fault{15, "relay-2", move, permanent},
		fault{4, "relay-3", moveWithTraffic, permanent},
		// The operator changes their mind.
		fault{24, "relay-4", move, 3},
	),
	newScenario("relays_move_their_directories", []expectation{expectExcluded(4), expectUndecided(5), published},
		// While counting, in an enroll window, with a sealed report, and beyond the allowance.
		fault{4, "relay-1", moveDirectory, 2}, fault{13, "relay-2", moveDirectory, 2}, fault{20.5, "relay-3", moveDirectory, 2}, fault{3, "relay-4", moveDirectory, 6},
		// The old machine boots again without its daemon.
		fault{24, "relay-5", moveDirectory, 2}, fault{27, "relay-5", record.Kill, 0},
	),
	{
		// Each relay declares two daemons, and one is retired.
		name: "daemons_are_retired", roundCount: 3, daemons: map[int]daemonPlan{1: {count: 2}, 2: {count: 2}},
		expected: []expectation{published, {outcome: check.MustPublish, excluded: []int{1}, undecided: []int{2}}, expectExcluded(1)},
		faults:   []fault{{23, "relay-1", record.SourceStop, permanent}, {23, "relay-2", record.SourceStop, permanent}, {25, "relay-2", resetSources, 0}, {45, "relay-2", record.Stop, 1}},
	},
	newScenario("disk_reverted_after_a_run_without_the_tally", []expectation{expectExcluded(1, 2, 3), published},
		// Each machine is shut down for a snapshot, runs while the tally is down, and is reverted with its daemon.
		fault{1, "relay-1", record.SourceStop, 2}, fault{2, "relay-1", record.Stop, 0.8}, fault{8, "relay-1", record.SourceCrash, 1}, fault{8, "relay-1", record.Rollback, 0.5},
		fault{1, "relay-2", record.SourceStop, 2}, fault{2, "relay-2", record.Stop, 0.8}, fault{8, "relay-2", record.SourceCrash, 1}, fault{8, "relay-2", record.Rollback, 0.5},
		fault{2.2, "tally", record.Kill, 9},
		// This daemon outlives the revert, but has erased the frames that the run in between had received.
		fault{3, "relay-3", record.Stop, 0.5}, fault{8, "relay-3", record.Rollback, 0.5},
	),
}

// listClockScenarios applies each relay's clock fault to two relays.
func listClockScenarios() (scenarios []scenario) {
	newClockScenario := func(name string, expected []expectation, faults ...fault) {
		s := newScenario("clock_"+name, expected)
		for _, planned := range faults {
			for _, relay := range []string{"relay-1", "relay-2"} {
				planned.node = relay
				s.faults = append(s.faults, planned)
			}
		}
		scenarios = append(scenarios, s)
	}
	excluded := expectExcluded(1, 2)
	// A clock that is right again before the round's end moves no cut.
	newClockScenario("behind_after_a_reboot", threePublished,
		fault{2, "", record.SourceStop, 2}, fault{3, "", record.Stop, 0.8}, fault{3.4, "", "clock_3h_behind", 6})
	newClockScenario("stays_ahead", []expectation{excluded, excluded, excluded}, fault{5, "", "clock_7s_ahead", permanent})
	newClockScenario("stays_behind", []expectation{excluded, excluded, excluded}, fault{5, "", "clock_7s_behind", permanent})
	newClockScenario("ahead_over_the_end", []expectation{excluded, excluded, published}, fault{11, "", "clock_7s_ahead", 11})
	newClockScenario("corrected_while_stopped", []expectation{excluded, excluded, published},
		fault{5, "", "clock_7s_ahead", 17}, fault{9, "", record.Stop, 14})
	newClockScenario("a_day_ahead_and_back", slices.Repeat([]expectation{published}, 5), fault{5, "", "clock_1d_ahead", 2})
	newClockScenario("a_day_ahead_and_daemon_ends", []expectation{excluded, excluded, excluded, excluded, excluded},
		fault{5, "", "clock_1d_ahead", 2}, fault{12, "", record.WrongSocket, permanent})
	newClockScenario("within_the_allowance", []expectation{published, published, published}, fault{5, "", "clock_1s_ahead", 20}, fault{48, "", "clock_1s_behind", permanent})

	// Only the heartbeats' uptimes can tell a relay of two steps that both fall in its downtime.
	scenarios = append(scenarios, newScenario("clock_ahead_only_while_down", []expectation{expectExcluded(2, 4), expectExcluded(2, 4), published},
		fault{9, "relay-2", record.Stop, 14}, fault{10, "relay-2", "clock_7s_ahead", 12}, fault{9, "relay-4", record.Pause, 14}, fault{10, "relay-4", "clock_7s_ahead", 12}))
	for _, node := range []string{"tally", "keeper-0", "keeper-2"} {
		scenarios = append(scenarios,
			newScenario("clock_of_"+node+"_jumps", threePublished, fault{5, node, "clock_34d_ahead", 1}, fault{29.5, node, "clock_34d_ahead", 1}, fault{39, node, "clock_3h_behind", 3}),
			newScenario("clock_of_"+node+"_stays_ahead", threePublished, fault{5, node, "clock_1d_ahead", permanent}, fault{24, node, record.Kill, 1}),
			newScenario("clock_of_"+node+"_stays_behind", threePublished, fault{5, node, "clock_7s_behind", permanent}, fault{24, node, record.Stop, 1}),
		)
	}
	return append(scenarios,
		newReplicatedScenario("clock_of_nodes_jumps", threePublished,
			failEachCollector(5, 0, "clock_34d_ahead", 1), failEachCollector(29.5, 1, "clock_34d_ahead", 1), failEachCollector(39, 2, "clock_3h_behind", 3)),
		newReplicatedScenario("clock_of_nodes_stays_ahead", threePublished, failEachCollector(5, 0, "clock_1d_ahead", permanent), failEachCollector(24, 0, record.Kill, 1)),
		newReplicatedScenario("clock_of_nodes_stays_behind", threePublished, failEachCollector(5, 0, "clock_3h_behind", permanent), failEachCollector(24, 0, record.Wipe, 1)),
		newReplicatedScenario("clock_of_a_replicated_keeper", threePublished,
			failNodes(5, "keeper-0", "clock_1d_ahead", permanent, 0, 1, 2), failEachCollector(24, 0, record.Kill, permanent)),
	)
}

// TestCheckFindsWrongTotal is the control. No party can know of an undeclared daemon that has a wrong socket path, so
// it gives a wrong total.
func TestCheckFindsWrongTotal(t *testing.T) {
	t.Parallel()
	if !*isExtended {
		t.Skip("runs a real round, with -extended")
	}
	s := newScenario("control", []expectation{published}, fault{-1, "relay-1", record.WrongSocket, permanent})
	s.daemons = map[int]daemonPlan{1: {count: 2, declaredCount: 1, isMisconfigured: true}}
	if report := runScenario(t, s); report.WrongTotalCount != 1 || len(report.Violations) != 1 {
		t.Errorf("expected one wrong total and no other violation, got:\n%s", report)
	}
}
