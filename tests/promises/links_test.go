package promises

import (
	"slices"

	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/promises/record"
)

// stallSeconds bounds the wait for the rest of a record with the scenarios' schedule.
const stallSeconds = 5

var linkCorruptions = []record.Action{record.CorruptLengths, record.CorruptInboundLengths, record.CorruptResponseLengths, record.CorruptPayloads}

// stalledConnectionScenario leaves half of the relays without a fault in each round, so that the tally does not extend the deadline.
var stalledConnectionScenario = newScenario("link_stalled_connections", []expectation{published, published, published},
	// Corrupt payloads close each connection. The next stalls in the first response, or in the tally's or the relay's handshake.
	fault{9, "relay-1", record.CorruptPayloads, 3}, fault{12, "relay-1", record.CorruptResponseLengths, 2},
	fault{19, "relay-2", record.CorruptPayloads, 2}, fault{21, "relay-2", record.CorruptResponseLengths, 2},
	fault{19, "relay-3", record.CorruptPayloads, 2}, fault{21, "relay-3", record.CorruptInboundLengths, 2},
	fault{39, "relay-4", record.CorruptPayloads, 2}, fault{41, "relay-4", record.CorruptLengths, 2},
	// An established connection stalls in a descriptor, in an enrollment's confirmation, and in a report.
	fault{14, "relay-0", record.CorruptInboundLengths, 7}, fault{59, "relay-6", record.CorruptInboundLengths, 4}, fault{59, "relay-5", record.CorruptLengths, 2.2},
)

// listLinkScenarios returns scenarios with corrupt or slow links. No fault in them may cost a relay a round.
func listLinkScenarios() []scenario {
	return slices.Concat(listCorruptionScenarios(record.CorruptLengths), listCorruptionScenarios(record.CorruptPayloads), []scenario{
		// The timeouts follow the schedule.
		stalledConnectionScenario, stalledConnectionScenario.doubleTimes(),
		newScenario("link_slow", []expectation{published, published, published},
			// A report takes longer than the stall timeout, which must not cut it off.
			fault{2, "relay-1", record.SlowLink, 70}, fault{2, "relay-7", record.SlowLink, 70}, fault{19, "relay-2", record.SlowLink, 12},
		),
	})
}

// listCorruptionScenarios applies action to enrollments (at 10, 30 and 50), descriptors (15, 35 and 55), reports and votes.
// A fault on the relays' connections ends at least 7 s before the next report deadline.
func listCorruptionScenarios(action record.Action) []scenario {
	newLinkScenario := func(suffix string, faults ...fault) scenario {
		return newScenario("link_"+string(action)+"_"+suffix, []expectation{published, published, published}, faults...)
	}
	return []scenario{
		newLinkScenario("tally", fault{9, "tally", action, 7}, fault{39, "tally", action, 2.2}, fault{54, "tally", action, 9}),
		newLinkScenario("relays",
			fault{9, "relay-0", action, 3}, fault{14, "relay-1", action, 3}, fault{19, "relay-2", action, 2.2}, fault{9, "relay-3", action, 14},
			fault{39, "relay-4", action, 4}, fault{39, "relay-6", action, 4}, fault{49, "relay-7", action, 14},
		),
		newLinkScenario("keepers",
			fault{9, "keeper-0", action, 3}, fault{14, "keeper-1", action, 3}, fault{19, "keeper-2", action, 4},
			fault{49, "keeper-0", action, 3}, fault{69, "keeper-1", action, 3}, fault{69, "keeper-2", action, 3},
		),
		newLinkScenario("handshakes",
			// Each restart needs new connections, whose first records are corrupt.
			fault{3, "relay-1", record.Stop, 1}, fault{3, "relay-1", action, 3}, fault{17, "relay-2", record.Stop, 0}, fault{17, "relay-2", action, 5},
			fault{38, "tally", record.Kill, 1}, fault{38, "tally", action, 4},
			fault{57, "keeper-0", record.Kill, 1}, fault{57, "keeper-0", action, 4},
		),
	}
}

// checkFlippedBits checks that each node with a corrupt link has sent or received a corrupt record, so that a scripted scenario cannot pass without one.
func (r *run) checkFlippedBits() {
	for _, planned := range r.scenario.faults {
		if !r.scenario.isRandom() && slices.Contains(linkCorruptions, planned.action) && r.network.FindNode(planned.node).GetFlippedBitCount() == 0 {
			r.t.Errorf("%s of %s at %v s flipped no bit", planned.action, planned.node, planned.offset)
		}
	}
}

func (r *run) resetLinkRate(node *harness.Node) {
	switch {
	case !r.scenario.hasSlowLinks:
		node.SetLinkRate(0)
	case node.Role == "relay":
		node.SetLinkRate(slowRelayRate)
	default:
		node.SetLinkRate(slowCollectorRate)
	}
}
