package promises

import (
	"slices"

	"github.com/kalvane/kalcount/tests/promises/record"
)

// historyFaults abort round 1 and round 4 by a lost key, and let round 2 expire with too few relays.
var historyFaults = []fault{
	{32.5, "keeper-1", record.Wipe, 1}, {92.5, "keeper-2", record.Wipe, 1},
	{46, "relay-1", record.Kill, 1}, {46, "relay-2", record.Kill, 1}, {46, "relay-3", record.Kill, 1}, {46, "relay-4", record.Kill, 1}, {46, "relay-5", record.Kill, 1},
}

var historyExpectations = []expectation{published, noResult, noResult, published, noResult, published, published}

// newHistoryScenario adds faults to a history of seven rounds. expected is for rounds 7 to 9. Round 7 ends
// at 160, has its report deadline at 170 and expires at 200.
func newHistoryScenario(name string, expected []expectation, faults ...fault) scenario {
	return newScenario("history_"+name, slices.Concat(historyExpectations, expected), slices.Concat(historyFaults, faults)...)
}

// listHistoryScenarios returns scenarios in which a collector fetches published and aborted rounds while another round closes.
func listHistoryScenarios() []scenario {
	return []scenario{
		newHistoryScenario("tally_wiped_in_the_reports", threePublished, fault{160.3, "tally", record.Wipe, 1}, fault{180.3, "tally", record.Wipe, 8}),
		newHistoryScenario("tally_wiped_at_the_vote", threePublished, fault{169.5, "tally", record.Wipe, 0.4}, fault{190.02, "tally", record.Wipe, 0}),
		newHistoryScenario("tally_wiped_until_the_last_grace_period", threePublished, fault{158, "tally", record.Wipe, 16}, fault{181, "tally", record.Wipe, 8.4}),
		newHistoryScenario("tally_killed_in_its_catch_up", threePublished,
			fault{162, "tally", record.Wipe, 1}, fault{163.1, "tally", record.Kill, 0}, fault{163.3, "tally", record.Kill, 0}, fault{163.6, "tally", record.Kill, 0}),
		newHistoryScenario("tally_wiped_without_one_keeper", threePublished, fault{161, "keeper-0", record.Partition, 8}, fault{162, "tally", record.Wipe, 1}),
		newHistoryScenario("tally_rolled_back", threePublished, fault{5, "tally", saveSnapshot, 0}, fault{168, "tally", record.Rollback, 1}),
		newHistoryScenario("keeper_wiped_in_the_reports", []expectation{noResult, noResult, published}, fault{163, "keeper-0", record.Wipe, 1}),
		newHistoryScenario("keeper_wiped_at_the_vote", []expectation{either, noResult, published}, fault{170.03, "keeper-1", record.Wipe, 1}),
		newHistoryScenario("keeper_and_tally_wiped", []expectation{published, noResult, published}, fault{172, "keeper-2", record.Wipe, 1}, fault{172, "tally", record.Wipe, 1}),
	}
}
