package promises

import "github.com/kalvane/kalcount/tests/promises/record"

// listDiagnosticScenarios returns diagnosticScenarios with frequent runs of `kalcount status`.
func listDiagnosticScenarios() (scenarios []scenario) {
	for _, s := range diagnosticScenarios {
		s.statusSeconds = 2
		scenarios = append(scenarios, s)
	}
	return scenarios
}

// diagnosticScenarios stress what a relay's log and status, and the reason of a lost round, tell an operator.
var diagnosticScenarios = []scenario{
	newScenario("relay_fails_after_its_report", []expectation{published, expectExcluded(1, 2, 3, 4)},
		// The tally holds each report of round 0, and each relay returns before or after the deadline.
		fault{24, "relay-1", record.Kill, 1}, fault{24, "relay-2", record.Wipe, 1}, fault{24, "relay-3", record.Kill, 8},
		fault{8, "relay-4", saveSnapshot, 0}, fault{24, "relay-4", record.Rollback, 1},
		fault{24, "relay-5", record.Stop, 1}, fault{27, "relay-6", record.Stop, 5},
	),
	newScenario("relay_misses_its_confirmation", []expectation{published, expectExcluded(3)},
		// Each relay has read the collectors' time, and seals once its source is back. Its report can reach the tally, and no answer returns before the result.
		fault{19.5, "relay-1", record.SourceStop, 1.7}, fault{20.6, "relay-1", dropConfirmations, 3},
		fault{19.5, "relay-2", record.SourceStop, 1.7}, fault{20.6, "relay-2", dropConfirmations, 13},
		fault{19.5, "relay-3", record.SourceStop, 1.7}, fault{20.6, "relay-3", dropConfirmations, 13}, fault{26, "relay-3", record.Kill, 1},
	),
	newScenario("relay_repeats_its_report_after_the_vote", []expectation{published, published},
		// The relays reach a tally that has lost their reports only after the set is fixed.
		fault{30.02, "tally", record.Wipe, 1}, fault{26, "relay-1", record.Partition, 8}, fault{26, "relay-2", record.Pause, 8},
		fault{26, "relay-3", record.Stop, 8}, fault{26, "relay-6", record.DropOutbound, 8},
	),
	newScenario("tally_restarts_during_the_vote", []expectation{published, published},
		// A keeper's outage keeps each round open with its set fixed, while the relays meet a new run of the tally.
		fault{29.5, "keeper-2", record.Kill, 9}, fault{32, "tally", record.Kill, 1},
		fault{49.5, "keeper-2", record.Pause, 9}, fault{52, "tally", record.Wipe, 1}, fault{51, "relay-1", record.Stop, 4},
	),
	newScenario("tally_wiped_after_its_proposal", []expectation{published, published},
		// The relays repeat their confirmed reports to a tally that learns the fixed set from the keepers.
		fault{29.5, "keeper-2", record.Pause, 6}, fault{31, "tally", record.Wipe, 3},
		fault{50.03, "tally", record.Wipe, 4},
	),
	newScenario("relay_resumes_old_checkpoint_after_its_report", []expectation{expectExcluded(1), expectExcluded(1, 2, 3, 4)},
		// Each snapshot holds a checkpoint of round 0, and returns before, at or after the report deadline. The first is in time for a
		// conflict: it cannot tell its own report from a copy's. The last holds the report, so it can.
		fault{8, "relay-1", record.Stop, 1}, fault{24, "relay-1", record.Rollback, 1},
		fault{8, "relay-2", record.Stop, 1}, fault{29, "relay-2", record.Rollback, 1},
		fault{8, "relay-3", record.Stop, 1}, fault{33, "relay-3", record.Rollback, 1},
		fault{22, "relay-4", record.Stop, 1}, fault{25, "relay-4", record.Rollback, 1},
	),
	newScenario("first_keeper_partitioned_past_expiry", []expectation{noResult}, fault{17, "keeper-0", record.Partition, 50}),
	newScenario("last_keeper_partitioned_past_expiry", []expectation{noResult}, fault{17, "keeper-2", record.Partition, 50}),
	newScenario("keeper_receives_nothing_past_expiry", []expectation{noResult}, fault{17, "keeper-1", record.DropInbound, 50}),
	newScenario("keeper_paused_past_expiry", []expectation{noResult}, fault{17, "keeper-1", record.Pause, 50}),
	newScenario("two_keepers_back_after_expiry", []expectation{noResult}, fault{17, "keeper-0", record.Kill, 52}, fault{17, "keeper-2", record.Kill, 52}),
	newScenario("two_keepers_partitioned_past_expiry", []expectation{noResult}, fault{17, "keeper-0", record.Partition, 50}, fault{17, "keeper-2", record.Partition, 50}),
	newScenario("two_keepers_paused_past_expiry", []expectation{noResult}, fault{17, "keeper-0", record.Pause, 50}, fault{17, "keeper-1", record.Pause, 52}),
	newScenario("keeper_and_tally_partitioned_past_expiry", []expectation{noResult}, fault{17, "keeper-1", record.Partition, 50}, fault{17, "tally", record.Partition, 54}),
	newScenario("keeper_in_time_and_tally_after_expiry", []expectation{noResult}, fault{17, "keeper-1", record.Kill, 31}, fault{40, "tally", record.Kill, 27}),
	newScenario("one_keeper_in_time_and_one_after_expiry", []expectation{noResult}, fault{17, "keeper-2", record.Partition, 31}, fault{17, "keeper-0", record.Pause, 50}),
	newScenario("tally_back_after_expiry", []expectation{noResult}, fault{17, "tally", record.Kill, 50}),
	newScenario("tally_partitioned_past_expiry", []expectation{noResult}, fault{17, "tally", record.Partition, 50}),
}
