package workload

import (
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/roster"
)

const header = `rounds = 2
round_duration = "10s"
report_grace = "2s"
publish_timeout = "5s"
[network]
relays = 200
operators = 50
guard_fraction = 0.5
exit_fraction = 0.25
relays_per_process = 10
`

func parsePlan(t *testing.T, text string) *Plan {
	t.Helper()
	plan, err := Parse("w.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func formatFault(round int, target, action, rest string) string {
	return fmt.Sprintf("[[faults]]\nround = %d\nphase = \"counting\"\ntarget = %q\naction = %q\n%s\n", round, target, action, rest)
}

func TestExampleWorkloadsLoad(t *testing.T) {
	paths, _ := filepath.Glob("../../../examples/workloads/*.toml")
	if len(paths) == 0 {
		t.Fatal("found no example workload")
	}
	for _, path := range paths {
		if _, err := Load(path); err != nil {
			t.Error(err)
		}
	}
}

func TestPlanFollowsFromSeed(t *testing.T) {
	text := header + formatFault(1, "relay", "kill", "fraction = 0.1")
	first, second, reseeded := parsePlan(t, text), parsePlan(t, text), parsePlan(t, "seed = 2\n"+text)
	if !reflect.DeepEqual(first, second) {
		t.Error("one workload gave two plans")
	}
	if slices.Equal(first.Faults[0].Selected, reseeded.Faults[0].Selected) {
		t.Error("another seed selected the same relays")
	}
	for role, expectedCount := range map[roster.Role]int{roster.Guard: 100, roster.Exit: 50} {
		if count := len(slices.DeleteFunc(slices.Clone(first.Relays), func(r roster.Relay) bool { return r.Roles&role == 0 })); count != expectedCount {
			t.Errorf("%d relays have the role %s, expected %d", count, role, expectedCount)
		}
	}
}

func TestFractionDrawsFromRunningRelays(t *testing.T) {
	plan := parsePlan(t, header+formatFault(2, "relay", "kill", "fraction = 0.5")+formatFault(1, "relay", "kill", "fraction = 0.5"))
	if selected := slices.Sorted(slices.Values(slices.Concat(plan.Faults[0].Selected, plan.Faults[1].Selected))); !slices.Equal(selected, ListIndexes(200)) {
		t.Errorf("the two faults selected %v, expected each relay once", selected)
	}
}

func TestGroupsSeparateFaults(t *testing.T) {
	plan := parsePlan(t, header+formatFault(1, "relay", "pause", "fraction = 0.11\nduration = \"1s\"")+formatFault(2, "operator", "kill", "indexes = [3]"))
	for _, relayIndex := range plan.Faults[1].Selected {
		if operator := plan.Relays[relayIndex].Operator; operator != "operator-3" || len(plan.Faults[1].Selected) != 4 {
			t.Errorf("selected relay %d of %s, expected the 4 relays of operator-3", relayIndex, operator)
		}
	}
	for _, group := range plan.Groups {
		hasOtherFaults := func(index int) bool { return !slices.Equal(plan.RelayFaults[index], plan.RelayFaults[group[0]]) }
		if len(group) > 10 || slices.ContainsFunc(group, hasOtherFaults) {
			t.Errorf("group %v is too large or mixes faults", group)
		}
	}
	if grouped := slices.Sorted(slices.Values(slices.Concat(plan.Groups...))); !slices.Equal(grouped, ListIndexes(200)) {
		t.Errorf("the groups hold %v, expected each relay once", grouped)
	}
}

func TestMeasurementHasRequestedCounterCount(t *testing.T) {
	for _, count := range append(ListIndexes(40)[2:], 2000, 65536, 131072) {
		if actual := parsePlan(t, fmt.Sprintf("%scounters = %d\n", header, count)).Measurement.CounterCount(); actual != count {
			t.Errorf("measurement has %d counters, expected %d", actual, count)
		}
	}
}

func TestErrorsNameLineAndCause(t *testing.T) {
	for suffix, expected := range map[string]string{
		"keepers = 1\n": "w.toml:11: keepers is 1, expected 2 to 32",
		"keeprs = 3\n":  "keeprs",
		formatFault(3, "relay", "kill", "fraction = 0.1"):                     "w.toml:12: round is 3",
		formatFault(1, "relay", "explode", "fraction = 0.1"):                  "w.toml:15: action is \"explode\"",
		formatFault(1, "relay", "kill", "fraction = nan"):                     "fraction is NaN",
		formatFault(1, "relay", "kill", ""):                                   "needs fraction or indexes",
		formatFault(1, "keeper", "kill", "indexes = [3]"):                     "indexes is 3, expected 0 to 2",
		formatFault(1, "tally", "skew", ""):                                   "amount must be set",
		formatFault(1, "source", "wipe", "indexes = [0]"):                     "action is \"wipe\"",
		formatFault(1, "relay", "replay", "indexes = [0]\nduration = \"1s\""): "duration is set",
	} {
		if _, err := Parse("w.toml", []byte(header+suffix)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error is %v, expected %q in it", suffix, err, expected)
		}
	}
}
