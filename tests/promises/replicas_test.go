package promises

import (
	"fmt"
	"regexp"
	"slices"

	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/promises/record"
)

const replicaCount = 3

var collectorNames = (&record.Setup{KeeperCount: keeperCount}).ListCollectors()

func newReplicatedScenario(name string, expected []expectation, faults ...[]fault) scenario {
	s := newScenario(name, expected, slices.Concat(faults...)...)
	s.tallyNodeCount, s.keeperNodeCount = replicaCount, replicaCount
	return s
}

func (s scenario) setTallyNodeCount(nodeCount int) scenario {
	s.tallyNodeCount = nodeCount
	return s
}

// failEachCollector fails one node of every collector: node nodeIndex of the tally, and the following ones of the keepers.
func failEachCollector(offset float64, nodeIndex int, action record.Action, duration float64) (faults []fault) {
	for collectorIndex, collector := range collectorNames {
		faults = append(faults, fault{offset, record.FormatNodeName(collector, (nodeIndex+collectorIndex)%replicaCount), action, duration})
	}
	return faults
}

// failNodes fails the given nodes of one collector.
func failNodes(offset float64, collector string, action record.Action, duration float64, nodeIndexes ...int) (faults []fault) {
	for _, nodeIndex := range nodeIndexes {
		faults = append(faults, fault{offset, record.FormatNodeName(collector, nodeIndex), action, duration})
	}
	return faults
}

var threePublished = []expectation{published, published, published}

// replicaScenarios have three nodes per collector.
var replicaScenarios = []scenario{
	newReplicatedScenario("nodes_fail_in_turn", threePublished,
		failEachCollector(-2, 0, saveSnapshot, 0), failEachCollector(9.98, 0, record.Kill, 2), failEachCollector(20.03, 1, record.Pause, 12),
		failEachCollector(39.9, 0, record.OldState, 1), failEachCollector(50.01, 2, record.Wipe, 1), failEachCollector(59.5, 1, record.Partition, 12),
	),
	newReplicatedScenario("nodes_replaced_before_others_are_lost", threePublished,
		failEachCollector(3, 0, replace, 2), failEachCollector(14, 1, record.Kill, permanent),
	),
	newReplicatedScenario("all_nodes_replaced_within_a_round", threePublished,
		failEachCollector(1, 0, record.Wipe, 0.5), failEachCollector(8, 1, record.Wipe, 0.5), failEachCollector(15, 2, record.Wipe, 0.5), failEachCollector(22, 0, record.Kill, permanent),
	),
	newReplicatedScenario("relays_restart_while_nodes_are_down", []expectation{published, expectExcluded(3), expectExcluded(4)},
		// Each chain grows while another node lacks it, and a crashed relay's new chain then reaches that node.
		failEachCollector(2, 0, record.Kill, 4), failEachCollector(21, 1, record.Kill, 4), failEachCollector(31, 2, record.Partition, 10), failEachCollector(47, 0, record.Kill, permanent),
		[]fault{{3, "relay-1", record.Stop, 1}, {22, "relay-1", record.Stop, 1}, {33, "relay-1", record.Stop, 1}, {22, "relay-3", record.Stop, 0.5}, {27, "relay-3", record.Rollback, 0.5}, {48, "relay-4", record.Kill, 0.5}},
	),
	newReplicatedScenario("all_nodes_killed", threePublished,
		failEachCollector(4, 0, record.Kill, 3), failEachCollector(4, 1, record.Kill, 1), failEachCollector(4, 2, record.Kill, 2),
		failEachCollector(30.01, 0, record.Kill, 3), failEachCollector(30.01, 1, record.Kill, 3), failEachCollector(30.01, 2, record.Kill, 3),
		// One node of each collector does not return.
		failEachCollector(63, 0, record.Kill, permanent), failEachCollector(63, 1, record.Kill, 3), failEachCollector(63, 2, record.Kill, 3),
	),
	newReplicatedScenario("majority_back_in_time", threePublished,
		failNodes(18, "tally", record.Kill, 14, 0, 1), failNodes(18, "keeper-1", record.Partition, 14, 1, 2),
		failNodes(58, "tally", record.Pause, 14, 1, 2), failNodes(69.9, "keeper-0", record.Kill, 6, 0, 2),
	),
	newReplicatedScenario("majority_of_tally_wiped", threePublished,
		failNodes(23, "tally", record.Wipe, 1, 0, 1), failNodes(43, "tally", record.Wipe, 1, 0, 1, 2), failNodes(70.02, "tally", record.Wipe, 1, 1, 2),
	),
	newReplicatedScenario("majority_of_tally_past_expiry", []expectation{noResult, published, either, either, published}, failNodes(17, "tally", record.Kill, 45, 1, 2)),
	newReplicatedScenario("majority_of_keeper_past_expiry", []expectation{noResult, published, either, either, published}, failNodes(17, "keeper-1", record.Kill, 45, 0, 2)),
	newReplicatedScenario("majority_of_keeper_wiped", []expectation{either, published, published}, failNodes(4, "keeper-2", record.Wipe, 1, 0, 1)),
	newReplicatedScenario("all_nodes_of_keeper_wiped", []expectation{noResult, published, published}, failNodes(4, "keeper-0", record.Wipe, 1, 0, 1, 2)),
	{
		name: "five_tally_nodes", roundCount: 3, tallyNodeCount: 5, expected: threePublished,
		faults: []fault{{3, "tally-node-3", record.Wipe, 1}, {20.02, "tally-node-4", record.Pause, 12}, {40.02, "tally", record.Wipe, 1}, {59, "tally-node-2", record.Kill, permanent}},
	},
	newReplicatedScenario("two_tallies_ask_replicated_keepers", []expectation{expectUndecided(0, 1, 2, 3, 4, 5, 6, 7), published, published},
		// Each tally proposes round 0 while the keepers' nodes fail in the vote.
		[]fault{{12, "tally", record.Duplicate, 22}}, failEachCollector(29.99, 2, record.Pause, 3)[1:],
	).setTallyNodeCount(1),
	newReportBurstScenario(0, 20.15), newReportBurstScenario(1, 20.25), newReportBurstScenario(2, 20.35),
	newConfirmedReportScenario(0), newConfirmedReportScenario(1), newConfirmedReportScenario(2),
	newDestroyedRelaysScenario(0), newDestroyedRelaysScenario(1), newDestroyedRelaysScenario(2),
}

// newConfirmedReportScenario destroys a node of the tally once the reports are confirmed. No relay can repeat its report: two
// are destroyed, which the quorum allows, and the others are cut off until the set is fixed.
func newConfirmedReportScenario(nodeIndex int) scenario {
	s := newScenario(fmt.Sprint("confirmed_reports_outlive_node_", nodeIndex), []expectation{published}, failNodes(25, "tally", record.Wipe, permanent, nodeIndex)...)
	for index := range defaultRelayCount {
		if index/2 == nodeIndex {
			s.faults = append(s.faults, fault{25, record.FormatRelayName(index), record.Wipe, permanent})
		} else {
			s.faults = append(s.faults, fault{25, record.FormatRelayName(index), record.Partition, 24})
		}
	}
	s.tallyLogCounts = map[string]int{extensionMessage: 0}
	s.consentLimitSeconds = 25 + 24
	return s.setTallyNodeCount(replicaCount)
}

// newDestroyedRelaysScenario destroys a node of the tally, and every relay, once their reports are confirmed. The round
// lacks all consents, and its reason must show that the pending proposal has every report.
func newDestroyedRelaysScenario(nodeIndex int) scenario {
	s := newScenario(fmt.Sprint("confirmed_reports_outlive_every_relay_and_node_", nodeIndex), []expectation{noResult},
		failNodes(25, "tally", record.Wipe, permanent, nodeIndex)...)
	for index := range defaultRelayCount {
		s.faults = append(s.faults, fault{25, record.FormatRelayName(index), record.Wipe, permanent})
	}
	s.tallyLogCounts = map[string]int{extensionMessage: 0, proposalMessage: 0}
	s.reasonClauses = []string{fmt.Sprintf("relays: %d reported", defaultRelayCount), "consents: 5 missing"}
	return s.setTallyNodeCount(replicaCount)
}

// newReportBurstScenario destroys a node of the tally while reports are being confirmed. Half of the relays cannot repeat
// theirs: two are destroyed, and two are cut off until the set is fixed.
func newReportBurstScenario(nodeIndex int, offset float64) scenario {
	s := newScenario(fmt.Sprint("confirmed_reports_in_the_burst_outlive_node_", nodeIndex), []expectation{expectUndecided(1, 2, 3, 4)},
		failNodes(offset, "tally", record.Wipe, permanent, nodeIndex)...)
	s.faults = append(s.faults,
		fault{offset, "relay-1", record.Wipe, permanent}, fault{offset, "relay-2", record.Wipe, permanent},
		fault{offset, "relay-3", record.Partition, 28}, fault{offset, "relay-4", record.Partition, 28},
	)
	s.tallyLogCounts = map[string]int{extensionMessage: 0}
	s.consentLimitSeconds = offset + 28
	return s.setTallyNodeCount(replicaCount)
}

// listPhaseScenarios returns each fault of one node of every collector in each phase. It recurs in each round
// at the next node, unless it is permanent.
func listPhaseScenarios() (scenarios []scenario) {
	phases := []struct {
		name   string
		offset float64
	}{{"counting", 4}, {"enrollment", 10.005}, {"description", 15.005}, {"report", 20.11}, {"vote", 30.005}, {"release", 30.03}}
	kinds := []struct {
		name     string
		action   record.Action
		duration float64
	}{
		{"killed", record.Kill, 6}, {"paused", record.Pause, 13}, {"cut_off", record.Partition, 13}, {"receive_nothing", record.DropInbound, 13},
		{"send_nothing", record.DropOutbound, 13}, {"wiped", record.Wipe, 1}, {"given_old_state", record.OldState, 1}, {"destroyed", record.Wipe, permanent},
	}
	for phaseIndex, phase := range phases {
		for _, kind := range kinds {
			s := newReplicatedScenario("nodes_"+kind.name+"_in_"+phase.name, threePublished)
			for roundIndex := range 3 {
				offset := phase.offset + float64(roundIndex*roundSeconds)
				nodeIndex := phaseIndex + roundIndex
				if kind.action == record.OldState {
					s.faults = append(s.faults, failEachCollector(offset-8, nodeIndex, saveSnapshot, 0)...)
				}
				if roundIndex == 0 || kind.duration != permanent {
					s.faults = append(s.faults, failEachCollector(offset, nodeIndex, kind.action, kind.duration)...)
				}
			}
			scenarios = append(scenarios, s)
		}
	}
	return scenarios
}

// checkCollectorStatuses checks that `kalcount status` fails at each sibling of a destroyed node, and names that node.
func (r *run) checkCollectorStatuses() {
	for _, planned := range r.scenario.faults {
		lost := r.network.FindNode(planned.node)
		kind := "redundancy_lost"
		if slices.ContainsFunc(lost.Siblings, func(other *harness.Node) bool { return other != lost && other.GetProcessID() == 0 }) {
			kind = "collector_unreachable"
		}
		for _, sibling := range lost.Siblings {
			if planned.duration != permanent || lost.GetProcessID() != 0 || sibling.GetProcessID() == 0 {
				continue
			}
			output, err := sibling.RunCommand("status")
			expected := regexp.MustCompile(fmt.Sprintf(`\(%s\): (.*; )?%s node %d `, kind, record.GetCollectorName(lost.Name), slices.Index(lost.Siblings, lost)))
			if err == nil || !expected.MatchString(output) {
				r.writer.AppendFailure("redundancy", "kalcount status at %s: failed is %t, expected a failure and %q in:\n%s", sibling.Name, err != nil, expected, output)
			}
		}
	}
}
