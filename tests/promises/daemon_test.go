package promises

import "github.com/kalvane/kalcount/tests/promises/record"

// daemonSeconds is the length of a run after which a source's relay reports no round without a source.
const daemonSeconds = 600

// daemonScenario leaves three relays without a source for all of round 1. Only relay-3, whose source ran briefly, reports zeros.
var daemonScenario = scenario{
	name: "daemon_ends", roundCount: 3, daemonRelays: []string{"relay-1", "relay-2", "relay-4", "relay-5"}, statusSeconds: 2,
	expected: []expectation{published, expectExcluded(1, 2), published},
	faults: []fault{
		{5, "relay-1", record.SourceStop, 40}, {5, "relay-3", record.SourceStop, 40},
		{5, "relay-2", record.SourceStop, 40}, {8, "relay-2", record.Stop, 1}, {33, "relay-2", record.Stop, 1},
		// This outage spans a round's start, but no whole round.
		{15, "relay-4", record.SourceStop, 20},
	},
}
