package promises

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/tests/promises/record"
)

// A variant keeps the faults and expectations of its scenario, and changes only the network, the sources or the time scale.

const heldConnectionsKey = "max_held_connections"

func (s scenario) suspendConnections() scenario {
	s.name = s.name + "_suspended"
	s.isSuspended = true
	return s
}

func (s scenario) doubleTimes() scenario {
	s.name = s.name + "_doubled"
	s.timeScale = 2
	return s
}

// addSuspendedVariants returns each of scenarios with held and with suspended connections.
func addSuspendedVariants(scenarios []scenario) (variants []scenario) {
	for _, s := range scenarios {
		variants = append(variants, s, s.suspendConnections())
	}
	return variants
}

// selectScenarios returns the scenarios whose names begin with one of prefixes.
func selectScenarios(scenarios []scenario, prefixes ...string) []scenario {
	return slices.DeleteFunc(slices.Clone(scenarios), func(s scenario) bool {
		return !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(s.name, prefix) })
	})
}

// listReplicatedVariants returns scenarios of relays with three nodes per collector, of which one is destroyed in round 0.
func listReplicatedVariants() (variants []scenario) {
	for index, s := range selectScenarios(slices.Concat(relayScenarios, volunteerScenarios), "clean_restarts", "relay_crashes", "relay_copies", "relays_move", "sources_and_relays", "relay_enrolls") {
		s.name = s.name + "_replicated"
		s.tallyNodeCount = replicaCount
		s.keeperNodeCount = replicaCount
		s.faults = slices.Concat(s.faults, failEachCollector(5.5, index, record.Wipe, permanent))
		variants = append(variants, s)
	}
	return variants
}

// listForwardedVariants returns scenarios of relays whose daemons use `kalcount send`.
func listForwardedVariants() (variants []scenario) {
	scenarios := slices.Concat(relayScenarios, volunteerScenarios, collectorScenarios, listClockScenarios())
	for _, s := range slices.Concat(
		selectScenarios(scenarios, "clean_restarts", "relay_crashes", "relay_old_disks", "relay_restarts", "source", "daemons_miss", "gaps", "relays_move", "disk_reverted", "collectors_down"),
		streamScenarios,
		slices.DeleteFunc(selectScenarios(scenarios, "clock_"), func(s scenario) bool { return strings.HasPrefix(s.name, "clock_of_") }),
	) {
		for _, mode := range []forwardingMode{throughPipe, throughChild, throughLog} {
			if variant := s; mode == throughLog || !s.hasAction(missingFrame, revertMemory) {
				variant.name = s.name + "_" + string(mode)
				variant.forwarding = mode
				variants = append(variants, variant)
			}
		}
	}
	return variants
}

// newOpenFileLimitScenario gives the tally fewer file descriptors than it has relays. After each of
// its faults, all relays connect at once.
func newOpenFileLimitScenario(openFileLimit int) scenario {
	s := newScenario(fmt.Sprint("tally_open_file_limit_", openFileLimit), []expectation{published, expectExcluded(3), published},
		fault{5, "relay-1", record.Stop, 1}, fault{19, "relay-2", record.Partition, 4}, fault{28, "relay-3", record.Kill, 1},
		fault{43, "tally", record.Wipe, 1}, fault{59, "tally", record.Kill, 3},
	)
	s.relayCount, s.tallyOpenFileLimit = openFileLimit*5/4, openFileLimit
	return s
}

// checkResumptions checks that exactly the relays that should be suspended have resumed a connection,
// so that a variant cannot pass by holding every socket.
func (r *run) checkResumptions() {
	isSuspending := r.scenario.isSuspended || r.scenario.tallyOpenFileLimit > 0
	for _, relay := range r.network.Relays {
		// Only proxies count resumptions, and an unlisted relay may have none.
		if r.scenario.changesAddresses() || r.scenario.hasBreakdowns && relay.Name == rosters[r.scenario.firstVersion].Unlisted {
			continue
		}
		if resumptionCount := relay.GetResumptionCount(); (resumptionCount > 0) != isSuspending {
			r.writer.AppendFailure("suspended", "%s resumed %d connections, but its suspension is expected: %t", relay.Name, resumptionCount, isSuspending)
		}
	}
}
