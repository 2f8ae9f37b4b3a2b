package oracle

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// never is an end time, in seconds, after every round of the tests.
const never = 1000

// testFault is the keys of a fault without its time, and its span in seconds from the start of the round.
type testFault struct {
	keys         string
	began, ended float64
}

func getTestTime(seconds float64) time.Time {
	return fixtureRound.Time().Add(time.Duration(seconds * float64(time.Second)))
}

var testTimes = roundTimes{getTestTime(-10), getTestTime(0), getTestTime(20), getTestTime(32), getTestTime(33)}

// newFaultOracle returns the oracle of a round with testTimes, in which relay 0 has enrolled 9 s before the start.
func newFaultOracle(t *testing.T, networkKeys string, faults ...testFault) *oracle {
	t.Helper()
	text := fmt.Sprintf("round_duration = '20s'\nreport_grace = '12s'\npublish_timeout = '5s'\nnetwork = { relays = 10 %s }\nfaults = [\n", networkKeys)
	observed := &record.Record{FirstRound: fixtureRound, HostCount: 1}
	observed.Confirmations = []record.Confirmation{{Round: fixtureRound, Time: getTestTime(-9)}}
	for _, fault := range faults {
		text += "{ round = 1, phase = 'counting', " + fault.keys + " },\n"
		observed.Faults = append(observed.Faults, record.FaultSpan{Began: getTestTime(fault.began), Ended: getTestTime(fault.ended)})
	}
	plan, err := workload.Parse("w.toml", []byte(text+"]"))
	assert.RequireNoError(t, err)
	observed.Workload = codec.HashBytes(plan.Text)
	return newOracle(plan, observed)
}

func TestVerdicts(t *testing.T) {
	on := func(target, action string, began, ended float64) testFault {
		return testFault{fmt.Sprintf("target = %q, indexes = [0], action = %q", target, action), began, ended}
	}
	for expected, cases := range map[verdict][][]testFault{
		mustBeIncluded: {
			{on("relay", "kill", -14, -2)}, {on("relay", "kill", 34, never)}, {on("relay", "replay", 2, 2)},
			{on("relay", "stop", 2, 28)}, {on("relay", "stop", -4, 4)}, {on("relay", "pause", 2, 28)}, {on("relay", "duplicate", -15, 5)},
			{on("source", "stop", 2, 3.9)}, {on("source", "stop", -5, 1)}, {on("source", "pause", 19, 30)}, {on("source", "kill", -5, -3)},
			{on("relay", "pause", 19, 30)}, {on("source", "tear_frames", 18, 22)}, {on("source", "duplicate", -8, -3)},
			{testFault{"target = 'tally', action = 'skew', amount = '5s'", 18, 30}},
		},
		mayBeIncluded: {
			{on("relay", "kill", -4, -2)}, {on("relay", "kill", 21, 22)}, {on("relay", "stop", 2, 32)}, {on("relay", "stop", -12, 4)},
			{on("relay", "pause", 19, 31.5)}, {on("relay", "disk_full", 2, 3)}, {on("relay", "duplicate", 2, 3)},
			{on("relay", "stop", 2, 6), on("relay", "kill", 3, 4)}, {on("source", "stop", 2, 3.5), on("source", "stop", 8, 9.5)},
		},
		mustBeExcluded: {
			{on("relay", "kill", 2, 3)}, {on("relay", "wipe", 2, 3)}, {on("relay", "rollback", 2, 3)}, {on("relay", "kill", -20, never)},
			{on("relay", "partition", 2, never)}, {on("relay", "stop", 2, never)}, {on("source", "kill", 2, 2.1)},
			{on("source", "drop_frames", 2, 4)}, {on("source", "duplicate", 2, 4)}, {on("source", "rollback", 2, 2.1)},
		},
	} {
		for _, faults := range cases {
			o := newFaultOracle(t, "", faults...)
			if actual := o.classifyRelays(testTimes, o.listUnmaskedFaults(testTimes))[0]; actual != expected {
				t.Errorf("%v: verdict is %d, expected %d", faults, actual, expected)
			}
		}
	}
}

func TestRoundMustPublishWithOneFaultyNodePerCollector(t *testing.T) {
	const replicated = ", tally_nodes = 3, keeper_nodes = 3"
	wipe := func(target string, node int, began, ended float64) testFault {
		return testFault{fmt.Sprintf("target = %q, fraction = 1, nodes = [%d], action = 'wipe'", target, node), began, ended}
	}
	for _, test := range []struct {
		networkKeys string
		faults      []testFault
		mustPublish bool
	}{
		{replicated, []testFault{wipe("tally", 0, 2, never), wipe("keeper", 1, 2, never)}, true},
		{replicated, []testFault{wipe("keeper", 0, 2, 3), wipe("keeper", 1, 10, never)}, true},
		{replicated, []testFault{wipe("keeper", 0, 2, 3), wipe("keeper", 1, 4, 5)}, false},
		{replicated, []testFault{{"target = 'tally', action = 'kill'", 2, 3}}, false},
		{"", []testFault{wipe("keeper", 0, 2, 3)}, false},
		{"", []testFault{wipe("keeper", 0, -50, -49)}, true},
		{"", []testFault{{"target = 'relay', indexes = [0], action = 'kill'", 2, never}}, true},
		{"", []testFault{{"target = 'relay', indexes = [0, 1], action = 'kill'", 2, never}}, false},
	} {
		o := newFaultOracle(t, test.networkKeys, test.faults...)
		o.record.Rounds = []record.Round{{State: record.StateAborted, ClosedAt: testTimes.closed}}
		if o.checkRound(1); strings.Contains(fmt.Sprint(o.violations), "expected published") != test.mustPublish {
			t.Errorf("%+v: violations are %q", test, o.violations)
		}
	}
}

func TestMaxSourceGapIsTheOnlyTolerance(t *testing.T) {
	const id, next = fixtureRound, fixtureRound + 20
	displace := func(relay int, actual, filed protocol.RoundID, seconds time.Duration) record.Displacement {
		return record.Displacement{Relay: relay, Actual: actual, Crossing: record.Crossing{Filed: filed}, Duration: seconds * time.Second}
	}
	inclusions := append(slices.Repeat([]protocol.Inclusion{protocol.Included}, 9), protocol.NoReport)
	for expected, displacements := range map[string][]record.Displacement{
		"": {displace(0, id, 0, 2), displace(1, next, 0, 20), displace(9, id, 0, 20)},
		`lack more traffic than max_source_gap 2s: ["relay-0: 3s"]`: {displace(0, id, 0, 2), displace(0, id, next, 1)},
		`of other rounds than max_source_gap 2s: ["relay-1: 3s"]`:   {displace(1, next, id, 3)},
	} {
		o := newFaultOracle(t, "")
		o.record.Displacements = displacements
		o.checkCoverage(new(RoundSummary), id, inclusions)
		requireViolation(t, o.violations, expected)
	}
}

func TestOracleCatchesUsableKeys(t *testing.T) {
	first := workload.Node{Collector: 1}
	second := workload.Node{Collector: 1, Index: 2}
	other := workload.Node{Collector: 2, Index: 1}
	for _, test := range []struct {
		networkKeys, expected string
		holders               []workload.Node
	}{
		{"", `["keeper-0"] hold`, []workload.Node{first}},
		{", keeper_nodes = 3", "", []workload.Node{first, other}},
		{", keeper_nodes = 3", `["keeper-0" "keeper-0-node-2"] hold`, []workload.Node{first, other, second}},
	} {
		o := newFaultOracle(t, test.networkKeys)
		o.checkErasure(new(RoundSummary), fixtureRound, &record.Round{KeyHolders: test.holders})
		requireViolation(t, o.violations, test.expected)
	}
}
