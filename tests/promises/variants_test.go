package promises

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"slices"

	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/promises/record"
)

// A variant keeps the faults and expectations of its scenario, and changes only the tally's limits, the time scale or
// the nodes' binaries.

const heldConnectionsKey = "max_held_connections"

func findScenario(name string) scenario {
	return scriptedScenarios[slices.IndexFunc(scriptedScenarios, func(s scenario) bool { return s.name == name })]
}

func (s scenario) suspendConnections() scenario {
	s.name, s.isSuspended = s.name+"_suspended", true
	return s
}

func (s scenario) doubleTimes() scenario {
	s.name, s.timeScale = s.name+"_doubled", 2
	return s
}

func (s scenario) mixReleases(suffix, olderNodePattern string) scenario {
	s.name, s.olderNodes = s.name+"_"+suffix, regexp.MustCompile(olderNodePattern)
	return s
}

// listSuspendedScenarios returns one scenario with a lost tally and one with partitioned relays, or if
// isComplete is set, every scripted scenario.
func listSuspendedScenarios(isComplete bool) []scenario {
	var scenarios []scenario
	for _, s := range scriptedScenarios {
		if isComplete || s.name == "tally_wiped" || s.name == "clean_restarts_and_replays" {
			scenarios = append(scenarios, s.suspendConnections())
		}
	}
	return scenarios
}

// newOpenFileLimitScenario gives the tally fewer file descriptors than it has relays. After each of
// its faults, all relays connect at once.
func newOpenFileLimitScenario(openFileLimit int) scenario {
	s := newScenario(fmt.Sprint("tally_open_file_limit_", openFileLimit), []expectation{published, expectExcluded(3), published},
		fault{5, "relay-1", record.Stop, 1}, fault{19, "relay-2", record.Partition, 4}, fault{33, "relay-3", record.Kill, 1},
		fault{43, "tally", record.Wipe, 1}, fault{59, "tally", record.Kill, 3},
	)
	s.relayCount, s.tallyOpenFileLimit = openFileLimit*5/4, openFileLimit
	return s
}

// listMixedScenarios returns the scenarios that need the older binary.
func listMixedScenarios() []scenario {
	const halfOfNodes = "keeper-[02]|relay-[0246]"
	var scenarios []scenario
	for _, name := range []string{"tally_wiped", "collectors_killed_at_the_vote", "clean_restarts_and_replays", "relay_crashes", "relay_old_disks", "set_changes_after_forecast"} {
		s := findScenario(name)
		scenarios = append(scenarios,
			s.mixReleases("older_relays", "relay"),
			s.mixReleases("older_collectors", "tally|keeper"),
			s.mixReleases("older_tally", "tally|relay-[1357]"),
			s.mixReleases("older_half", halfOfNodes).suspendConnections(),
		)
	}
	return append(scenarios,
		newUpgradeScenario("collectors_first", 22, 28, 34), newUpgradeScenario("relays_first", 34, 28, 22),
		newUpgradeScenario("while_reporting", 40.2, 39, 41.5), newUpgradeScenario("while_voting", 50.02, 47, 42),
		newUpgradeScenario("collectors_first", 22, 28, 34).suspendConnections(),
	)
}

// newUpgradeScenario upgrades every node on its state directory, each role from its own offset. Every
// relay must be included in every round, and the result of round 0 must be served to the end.
func newUpgradeScenario(order string, tallyOffset, keeperOffset, relayOffset float64) scenario {
	s := newScenario("rolling_upgrade", []expectation{published, published, published}, fault{tallyOffset, "tally", upgrade, 0})
	for index := range keeperCount {
		s.faults = append(s.faults, fault{keeperOffset + 1.5*float64(index), fmt.Sprint("keeper-", index), upgrade, 0})
	}
	for index := range defaultRelayCount {
		s.faults = append(s.faults, fault{relayOffset + 0.3*float64(index), record.FormatRelayName(index), upgrade, 0})
	}
	return s.mixReleases(order, ".")
}

func (s scenario) startsWithOlderBinary(node *harness.Node) bool {
	return s.olderNodes != nil && s.olderNodes.MatchString(node.Name)
}

func (s scenario) endsWithOlderBinary(node *harness.Node) bool {
	return s.startsWithOlderBinary(node) && !slices.ContainsFunc(s.faults, func(f fault) bool { return f.node == node.Name && f.action == upgrade })
}

func (r *run) configureNodes() {
	r.network.Tally.SetOpenFileLimit(r.scenario.tallyOpenFileLimit)
	for _, node := range r.network.ListNodes() {
		if r.scenario.startsWithOlderBinary(node) {
			node.SetBinary(*olderBinary)
		} else {
			requireNoError(r.t, r.installCurrentBinary(node))
		}
	}
	if r.scenario.isSuspended && r.scenario.startsWithOlderBinary(r.network.Tally) && r.canOlderBinarySuspend() {
		requireNoError(r.t, r.network.Tally.SetConfigValue(heldConnectionsKey, 1))
	}
}

// canOlderBinarySuspend reports whether the older release knows heldConnectionsKey, which came with suspension.
func (r *run) canOlderBinarySuspend() bool {
	content, err := os.ReadFile(*olderBinary)
	requireNoError(r.t, err)
	return bytes.Contains(content, []byte(heldConnectionsKey))
}

// installCurrentBinary also sets max_held_connections, which an older tally may reject as an unknown key.
func (r *run) installCurrentBinary(node *harness.Node) error {
	node.SetBinary(r.network.Binaries.Kalcount)
	if node == r.network.Tally && r.scenario.isSuspended {
		return node.SetConfigValue(heldConnectionsKey, 1)
	}
	return nil
}

// selectClientBinary returns the binary whose send, verify and results commands use node. In a mixed
// network it is of the other release than the one that node ends with.
func (r *run) selectClientBinary(node *harness.Node) string {
	if r.scenario.olderNodes != nil && !r.scenario.endsWithOlderBinary(node) {
		return *olderBinary
	}
	return r.network.Binaries.Kalcount
}

// checkResumptions checks that exactly the relays that should be suspended have resumed a connection,
// so that a variant cannot pass by holding every socket.
func (r *run) checkResumptions() {
	isSuspending := r.scenario.isSuspended || r.scenario.tallyOpenFileLimit > 0
	for _, relay := range r.network.Relays {
		isExpected := isSuspending && (!r.scenario.endsWithOlderBinary(relay) || r.canOlderBinarySuspend())
		if resumptionCount := relay.GetResumptionCount(); (resumptionCount > 0) != isExpected {
			r.writer.AppendFailure("suspended", "%s resumed %d connections, but its suspension is expected: %t", relay.Name, resumptionCount, isExpected)
		}
	}
}
