package promises

import "github.com/kalvane/kalcount/tests/promises/record"

// listLinkScenarios returns scenarios with corrupt or slow links, each with held and with suspended
// connections: the first, or if isComplete is set, all. No fault in them may cost a relay a round.
func listLinkScenarios(isComplete bool) (scenarios []scenario) {
	held := append(listCorruptionScenarios(record.CorruptLengths), listCorruptionScenarios(record.CorruptPayloads)...)
	held = append(held, newScenario("link_slow", []expectation{published, published, published},
		// A report takes over 3 s in one record, so a limit on stalled records must measure progress.
		fault{2, "relay-1", record.SlowLink, 70}, fault{2, "relay-7", record.SlowLink, 70}, fault{19, "relay-2", record.SlowLink, 12},
	))
	if !isComplete {
		held = held[:1]
	}
	for _, s := range held {
		scenarios = append(scenarios, s, s.suspendConnections())
	}
	return scenarios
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

// checkFlippedBits checks that each node with a corrupt link has sent a corrupt record, so that a scenario cannot pass without one.
func (r *run) checkFlippedBits() {
	for _, planned := range r.scenario.faults {
		isCorruption := planned.action == record.CorruptLengths || planned.action == record.CorruptPayloads
		if isCorruption && r.network.FindNode(planned.node).GetFlippedBitCount() == 0 {
			r.t.Errorf("%s of %s at %v s flipped no bit", planned.action, planned.node, planned.offset)
		}
	}
}
