package oracle

import (
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/vector"
)

// requireViolation requires a violation that contains expected, or none if expected is empty.
func requireViolation(t *testing.T, violations []string, expected string) {
	t.Helper()
	if (len(violations) == 0) != (expected == "") || !strings.Contains(strings.Join(violations, "\n"), expected) {
		t.Errorf("violations are %q, expected %q", violations, expected)
	}
}

func TestOracleCatchesWrongTotals(t *testing.T) {
	f := newFixture(t)
	for _, test := range []struct {
		name, expected string
		isExact        bool
		corrupt        func(total vector.Vector)
	}{
		{"correct total", "", true, func(vector.Vector) {}},
		{"report added twice", "counters are wrong", false, func(total vector.Vector) {
			total.Add(f.counts[9])
			total.Add(f.noise[9])
			total.Add(f.masks[9])
		}},
		{"report added twice with its masks removed twice", "counters are wrong", false, func(total vector.Vector) {
			total.Add(f.counts[9])
			total.Add(f.noise[9])
		}},
		{"mask of a departed relay left in a sum", "counters are wrong", false, func(total vector.Vector) { total.Subtract(f.masks[killedRelay]) }},
		{"missing noise slice", "counters are wrong", false, func(total vector.Vector) { total.Subtract(f.noise[0]) }},
		{"missing top-up of the tally", "true count", false, func(total vector.Vector) { total.Subtract(f.topUps[0]) }},
		{"missing top-up of a keeper", "true count", false, func(total vector.Vector) { total.Subtract(f.topUps[fixtureKeeperCount]) }},
		{"one event too many", "exit_circuits", false, func(total vector.Vector) { total.GetCounters()[0]++ }},
		{"sketch without noise", "guard_clients", true, func(total vector.Vector) { clear(total.GetSketch()) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			var summary RoundSummary
			f.oracle.violations = nil
			f.oracle.checkTotals(&summary, f.round, f.buildResult(test.corrupt))
			requireViolation(t, f.oracle.violations, test.expected)
			if *summary.Exact != test.isExact {
				t.Errorf("exact is %t, expected %t", *summary.Exact, test.isExact)
			}
		})
	}
}

func TestOracleCatchesWrongSets(t *testing.T) {
	f := newFixture(t)
	for expected, change := range map[string]func([]protocol.Inclusion){
		"": func([]protocol.Inclusion) {},
		`no fault explains it: ["relay-5: no_report"]`: func(inclusions []protocol.Inclusion) { inclusions[5] = protocol.NoReport },
		`cannot account for the round: ["relay-3"]`:    func(inclusions []protocol.Inclusion) { inclusions[killedRelay] = protocol.Included },
	} {
		inclusions := f.buildResult(func(vector.Vector) {}).Proposal.Inclusions
		change(inclusions)
		f.oracle.violations = nil
		f.oracle.checkInclusions(new(RoundSummary), inclusions, f.oracle.classifyRelays(f.getTimes(), nil))
		requireViolation(t, f.oracle.violations, expected)
	}
}

func TestOracleChecksOutcomes(t *testing.T) {
	for expected, round := range map[string]record.Round{
		"state is aborted": {State: record.StateAborted},
		"not a result":     {State: record.StatePublished, Result: []byte("x")},
	} {
		f := newFixture(t)
		f.oracle.record.Rounds = []record.Round{round}
		f.oracle.record.Faults[0] = record.FaultSpan{}
		summary, err := Check(f.oracle.plan, f.oracle.record)
		if err != nil {
			t.Fatal(err)
		}
		requireViolation(t, summary.Violations, expected)
		requireViolation(t, summary.Violations, "fault 1 did not fire")
	}
}
