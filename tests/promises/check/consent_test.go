package check

import (
	"slices"
	"testing"

	"github.com/kalvane/kalcount/tests/promises/record"
)

// The quorum is 6 of 8 relays. Round 1 ends at 40 s, has its deadline at 50 s, and expires at 80 s.
func TestOnlyMissingConsentsExcuseARound(t *testing.T) {
	const reason = "expired; relays: 8 reported, 4 needed; consents: 1 missing"
	for name, test := range map[string]struct {
		// Relays 0 and 1 lose their disks at 45 s, and relay 2 has fault.
		fault record.Fault
		// reason is empty if the round is published at 51 s.
		reason   string
		expected []string
	}{
		"lost without a quorum":        {newFault("relay-2", record.Wipe, 45, 46), reason, nil},
		"lost for another reason":      {newFault("relay-2", record.Wipe, 45, 46), "expired; relays: 8 reported, 4 needed", []string{"published"}},
		"lost with a quorum":           {newFault("relay-2", record.Pause, 45, 46), reason, []string{"reason", "published"}},
		"lost after a relay's return":  {newFault("relay-2", record.Kill, 45, 75), reason, []string{"reason", "published"}},
		"relay returns too late":       {newFault("relay-2", record.Kill, 45, 76), reason, nil},
		"published with a quorum":      {newFault("relay-2", record.Stop, 45, 46), "", nil},
		"published before the consent": {newFault("relay-2", record.Stop, 45, 60), "", []string{"consent"}},
	} {
		t.Run(name, func(t *testing.T) {
			input := newValidRecord()
			input.Faults = []record.Fault{newFault("relay-0", record.Wipe, 45, 90), newFault("relay-1", record.Wipe, 45, 90), test.fault}
			input.Statements = []record.Statement{{Relay: "relay-2", Time: getTime(41), Round: getRoundID(1), IsCounted: true}}
			if test.reason != "" {
				withdrawSecondRound(input, "aborted", test.reason)
			}
			report := VerifyRecord(input)
			var promises []string
			for _, violation := range report.Violations {
				promises = append(promises, violation.Promise)
			}
			if !slices.Equal(slices.Compact(promises), test.expected) {
				t.Errorf("expected violations of exactly %q, got:\n%s", test.expected, report)
			}
		})
	}
}
