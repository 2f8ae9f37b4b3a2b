package promises

import (
	"fmt"

	"github.com/kalvane/kalcount/tests/promises/record"
)

// A variant keeps the faults and expectations of its scenario, and changes only the tally's limits or the time scale.

const heldConnectionsKey = "max_held_connections"

func (s scenario) suspendConnections() scenario {
	s.name, s.isSuspended = s.name+"_suspended", true
	return s
}

func (s scenario) doubleTimes() scenario {
	s.name, s.timeScale = s.name+"_doubled", 2
	return s
}

// addSuspendedVariants returns each of scenarios with held and with suspended connections.
func addSuspendedVariants(scenarios []scenario) (variants []scenario) {
	for _, s := range scenarios {
		variants = append(variants, s, s.suspendConnections())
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
		if resumptionCount := relay.GetResumptionCount(); (resumptionCount > 0) != isSuspending {
			r.writer.AppendFailure("suspended", "%s resumed %d connections, but its suspension is expected: %t", relay.Name, resumptionCount, isSuspending)
		}
	}
}
