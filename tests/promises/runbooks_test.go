package promises

import (
	"slices"

	"github.com/kalvane/kalcount/tests/promises/record"
)

var (
	fourPublished = slices.Repeat([]expectation{published}, 4)
	fivePublished = slices.Repeat([]expectation{published}, 5)
)

// addToEachCollector adds node nodeIndex to every collector at offset.
func addToEachCollector(offset float64, nodeIndex int) (faults []fault) {
	for _, collector := range collectorNames {
		faults = append(faults, failNodes(offset, collector, record.Unlisted, 0, nodeIndex)...)
	}
	return faults
}

// failFirstNodes fails node 0 of every collector.
func failFirstNodes(offset float64, action record.Action, duration float64) (faults []fault) {
	for _, collector := range collectorNames {
		faults = append(faults, fault{offset, collector, action, duration})
	}
	return faults
}

// runbookScenarios follow docs/collector-operators.md under load. A round is described 25 s before its start, and
// a collector that has grown loses node 0 only once the rounds that were described before have closed.
var runbookScenarios = []scenario{
	newReplicatedScenario("runbook_add_nodes", fourPublished,
		addToEachCollector(2, 1), addToEachCollector(5, 2), failFirstNodes(55, record.Wipe, permanent),
		// The network file of these relays lists only the destroyed node. One misses the announcement, and one restarts.
		[]fault{{1, "relay-1", record.Stop, 11}, {57, "relay-2", record.Stop, 1}, {53, "relay-3", record.Stop, 4}},
	),
	newReplicatedScenario("runbook_add_nodes_in_the_reports_and_the_vote", fivePublished,
		addToEachCollector(20.05, 1), addToEachCollector(29.95, 2), failFirstNodes(80.2, record.Wipe, permanent),
	),
	newReplicatedScenario("runbook_add_nodes_while_the_first_restarts", fivePublished,
		addToEachCollector(2, 1), failFirstNodes(4, record.Kill, 2), addToEachCollector(14.9, 2), failFirstNodes(22, record.Stop, 1), failFirstNodes(75, record.Wipe, permanent),
	),
	{
		name: "runbook_add_tally_nodes_four_and_five", roundCount: 4, tallyNodeCount: 5, expected: fourPublished,
		faults: []fault{
			{3, "tally-node-3", record.Unlisted, 0}, {6, "tally-node-1", record.Kill, 6}, {20.05, "tally-node-4", record.Unlisted, 0},
			{40.1, "tally", record.Wipe, 2}, {80.15, "tally-node-3", record.Wipe, permanent},
		},
	},
	newReplicatedScenario("runbook_replace_every_node_elsewhere", fourPublished,
		failEachCollector(2, 0, replaceElsewhere, 1), failEachCollector(18, 1, replaceElsewhere, 2.1), failEachCollector(35, 2, replaceElsewhere, 1),
		failEachCollector(60.1, 0, record.Wipe, permanent), []fault{{45, "relay-1", record.Stop, 1}, {1, "relay-2", record.Stop, 12}, {62, "relay-3", record.Stop, 1}},
	),
	newReplicatedScenario("runbook_replace_twice_at_one_address", threePublished,
		failEachCollector(2, 0, replace, 1), failEachCollector(11, 0, replace, 9.1), failEachCollector(29.99, 1, record.Wipe, permanent),
	),
	newReplicatedScenario("runbook_replace_after_a_wrong_address", threePublished,
		failEachCollector(2, 0, replaceAfterTypo, 2), failEachCollector(25, 1, record.Wipe, permanent),
	),
	newReplicatedScenario("runbook_restore_backups_with_old_addresses", []expectation{noResult, either, published, published},
		// Each backup precedes the replacement of node 0. Then all nodes are lost.
		failNodes(-3, "tally", saveBackup, 0, 1), failNodes(-2, "tally", replaceElsewhere, 1, 0), failNodes(-3, "keeper-1", saveBackup, 0, 1), failNodes(-2, "keeper-1", replaceElsewhere, 1, 0),
		failNodes(8, "tally", restore, 1, 1), failNodes(8, "tally", replaceElsewhere, 4, 0), failNodes(8, "tally", replaceElsewhere, 6, 2),
		failNodes(8, "keeper-1", restore, 1, 1), failNodes(8, "keeper-1", replaceElsewhere, 4, 0), failNodes(8, "keeper-1", replaceElsewhere, 6, 2),
		failFirstNodes(55, record.Wipe, permanent),
	),
	newReplicatedScenario("runbook_replaced_nodes_resume", threePublished,
		failEachCollector(1, 0, replacePaused, 4), failEachCollector(40.15, 1, record.Wipe, permanent),
	),
	newReplicatedScenario("runbook_replaced_nodes_resume_in_the_reports", threePublished,
		failEachCollector(11, 1, replacePaused, 8), failEachCollector(49.99, 2, record.Wipe, permanent),
	),
	newReplicatedScenario("runbook_restore_one_node", threePublished,
		failEachCollector(-2, 0, saveBackup, 0), failEachCollector(23, 0, restore, 1), failEachCollector(40.1, 1, record.Wipe, permanent),
	),
	newScenario("runbook_restore_the_tally", threePublished,
		fault{-2, "tally", saveBackup, 0}, fault{23, "tally", restore, 14}, fault{50.02, "tally", restore, 3},
	),
	newScenario("runbook_restore_a_keeper", []expectation{published, noResult, noResult, published},
		fault{-2, "keeper-1", saveBackup, 0}, fault{34, "keeper-1", restore, 9},
	),
	newReplicatedScenario("runbook_restore_a_replicated_tally", fourPublished,
		failNodes(-2, "tally", saveBackup, 0, 1), failNodes(23, "tally", restore, 2, 1), failNodes(23, "tally", replace, 4, 0), failNodes(23, "tally", replaceElsewhere, 6, 2),
		failNodes(60.1, "tally", record.Wipe, permanent, 1),
	),
	newReplicatedScenario("runbook_restore_a_replicated_keeper", []expectation{noResult, published, published, published},
		failNodes(-2, "keeper-1", saveBackup, 0, 0), failNodes(2, "keeper-1", restore, 2, 0), failNodes(2, "keeper-1", replace, 4, 1), failNodes(2, "keeper-1", replaceElsewhere, 6, 2),
		failNodes(45, "keeper-1", record.Wipe, permanent, 0),
	),
	newScenario("runbook_start_nodes_twice", []expectation{published, published},
		fault{4, "tally", startTwice, 0}, fault{4, "keeper-0", startTwice, 0}, fault{4, "relay-0", startTwice, 0}, fault{19.9, "relay-7", startTwice, 0},
		fault{7, "relay-0", record.SourceStop, 0}, fault{24, "tally", startTwice, 0},
	),
}

// listRejoinScenarios returns, for each way to rejoin, scenarios that destroy another node of each collector as soon
// as `kalcount status` shows no problem: at the node that has rejoined, or at the one that is destroyed.
func listRejoinScenarios() (scenarios []scenario) {
	for actionIndex, action := range []record.Action{record.Wipe, replace, replaceElsewhere} {
		for phaseIndex, phase := range []struct {
			name         string
			returnOffset float64
		}{{"enrollment", 10}, {"report", 20}, {"vote", 29.8}} {
			s := newReplicatedScenario("rejoin_after_"+string(action)+"_in_"+phase.name, threePublished,
				failEachCollector(phase.returnOffset-8, actionIndex, action, 8),
				failEachCollector(phase.returnOffset, actionIndex+(actionIndex+phaseIndex)%2, awaitStatus, 0),
				failEachCollector(phase.returnOffset, actionIndex+1, record.Wipe, permanent),
			)
			scenarios = append(scenarios, s)
		}
	}
	return scenarios
}

// diskScenarios fill disks, and give nodes a part of a disk or an old one.
var diskScenarios = []scenario{
	newScenario("full_disks_of_relays", []expectation{expectUndecided(4), expectUndecided(4, 5), expectUndecided(5)},
		// Over an enrollment, a report and a descriptor, and with a daemon's restart and a batch source.
		fault{-2, "relay-0", record.DiskFull, 70}, fault{8, "relay-1", record.DiskFull, 16}, fault{18, "relay-1", record.SourceStop, 1},
		fault{-2, "relay-6", record.DiskFull, 45}, fault{-2, "relay-7", record.DiskFull, 70},
		fault{6, "relay-4", restartOnFullDisk, 6}, fault{24, "relay-5", record.Stop, 1}, fault{33, "relay-5", restartOnFullDisk, 3},
	),
	newScenario("full_disks_of_collectors", threePublished,
		fault{9, "keeper-0", record.DiskFull, 3}, fault{19, "tally", record.DiskFull, 5}, fault{29, "keeper-1", record.DiskFull, 4},
		fault{49, "tally", record.DiskFull, 4}, fault{66, "keeper-0", record.DiskFull, 7}, fault{66, "keeper-2", record.DiskFull, 9},
	),
	newScenario("full_disk_of_a_keeper_past_expiry", []expectation{noResult}, fault{17, "keeper-1", record.DiskFull, 50}),
	newReplicatedScenario("full_disks_of_nodes", fourPublished,
		failEachCollector(3, 0, record.DiskFull, 30), failEachCollector(45, 1, record.DiskFull, 27), failEachCollector(85, 2, record.DiskFull, 7),
	),
	newReplicatedScenario("nodes_lose_one_directory", fourPublished,
		failEachCollector(3, 0, loseRoundKeys, 1), failEachCollector(14, 1, loseState, 1), failEachCollector(30.01, 2, loseState, 1),
		failEachCollector(50.01, 0, loseRoundKeys, 1), failEachCollector(60.1, 1, record.Wipe, permanent),
	),
	newReplicatedScenario("nodes_with_corrupt_files", fourPublished,
		failEachCollector(12, 0, corruptAll, 1), failEachCollector(23, 1, corruptSome, 1), failEachCollector(43, 2, corruptSome, 1), failEachCollector(60.1, 0, record.Wipe, permanent),
	),
	newReplicatedScenario("nodes_with_state_of_earlier_rounds", fourPublished,
		failEachCollector(-2, 0, saveSnapshot, 0), failEachCollector(23, 1, saveSnapshot, 0),
		failEachCollector(52, 0, record.OldState, 1), failEachCollector(63, 1, record.OldState, 1), failEachCollector(75, 2, record.Wipe, permanent),
	),
	newReplicatedScenario("nodes_reverted_with_their_round_keys", threePublished,
		failEachCollector(4, 0, saveSnapshot, 0), failEachCollector(30.05, 0, record.Rollback, 0.5), failEachCollector(45, 1, record.Wipe, permanent),
	),
}
