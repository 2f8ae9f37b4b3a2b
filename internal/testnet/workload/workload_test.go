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
		if count := len(slices.DeleteFunc(slices.Clone(first.Relays), func(r roster.Relay) bool { return !r.HasRole(role) })); count != expectedCount {
			t.Errorf("%d relays have the role %s, expected %d", count, role, expectedCount)
		}
	}
}

func TestBridgesHaveNoOtherRoleAndLeaveTheOtherRolesTheirShares(t *testing.T) {
	relayCounts := map[roster.RoleSet]int{}
	for _, relay := range parsePlan(t, header+"bridge_fraction = 0.13").Relays {
		relayCounts[relay.Roles]++
	}
	bothCount := relayCounts[roster.GuardAndExit]
	if relayCounts[BridgeRole] != 26 || relayCounts[roster.Guard]+bothCount != 100 || relayCounts[roster.Exit]+bothCount != 50 {
		t.Errorf("the relays by roles are %v, expected 26 bridges, 100 guards and 50 exits", relayCounts)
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

func TestFaultSelectsNodesOfEachCollector(t *testing.T) {
	plan := parsePlan(t, header+"tally_nodes = 3\nkeeper_nodes = 3\n"+formatFault(1, "keeper", "kill", "indexes = [0, 2]\nnodes = [1]")+formatFault(1, "tally", "kill", ""))
	for index, expected := range [][]Node{{{1, 1}, {3, 1}}, {{0, 0}, {0, 1}, {0, 2}}} {
		if actual := plan.Faults[index].SelectedNodes; !slices.Equal(actual, expected) {
			t.Errorf("fault %d selects %v, expected %v", index+1, actual, expected)
		}
	}
}

func TestEachNodeGetsAMachineWhileMachinesRemain(t *testing.T) {
	plan := parsePlan(t, header+"keepers = 2\ntally_nodes = 4\nkeeper_nodes = 3\n")
	for _, test := range []struct {
		hostIndex, hostCount, groupCount int
		nodes                            []Node
	}{
		{3, 12, 0, []Node{{0, 3}}}, {4, 12, 0, []Node{{1, 0}}}, {9, 12, 0, []Node{{2, 2}}}, {10, 12, 10, nil},
		{1, 4, 5, []Node{{0, 1}, {1, 1}, {2, 2}}},
	} {
		if nodes, groups := plan.ListShare(test.hostIndex, test.hostCount); !slices.Equal(nodes, test.nodes) || len(groups) != test.groupCount {
			t.Errorf("%+v: the host has the nodes %v and %d groups", test, nodes, len(groups))
		}
	}
}

func TestMeasurementFollowsPrivacyAndGapKeys(t *testing.T) {
	for text, expected := range map[string]string{
		header: "0.85 2s ",
		"max_source_gap = \"3s\"\n" + header + "[privacy]\nmin_included_fraction = 0.6\nnoise_fraction = 'auto'\n": "0.6 3s auto",
		header + "[privacy]\nnoise_fraction = 1\n": "0.85 2s 1",
	} {
		m := parsePlan(t, text).Measurement
		if actual := fmt.Sprint(m.Privacy.MinIncludedFraction, " ", m.Schedule.GetMaxSourceGap(), " ", m.Privacy.NoiseFraction); actual != expected {
			t.Errorf("min_included_fraction, max_source_gap and noise_fraction are %s, expected %s", actual, expected)
		}
	}
}

func TestMeasurementHasRequestedCounterCount(t *testing.T) {
	for _, count := range append(ListIndexes(40)[2:], 2000, 65536, 131072) {
		if actual := parsePlan(t, fmt.Sprintf("%scounters = %d\n", header, count)).Measurement.GetCounterCount(); actual != count {
			t.Errorf("measurement has %d counters, expected %d", actual, count)
		}
	}
}

func TestErrorsNameLineAndCause(t *testing.T) {
	for suffix, expected := range map[string]string{
		"keepers = 1\n":                                                       "w.toml:11: keepers is 1, expected 2 to 32",
		"keeper_nodes = 2\n":                                                  "w.toml:11: keeper_nodes is 2, expected 1 or 3",
		"tally_nodes = 17\n":                                                  "w.toml:11: tally_nodes is 17, expected 1, or 3 to 16",
		"checkpoint_interval = \"2s\"\n":                                      "checkpoint_interval",
		"[privacy]\nmin_included_fraction = 2\n":                              "w.toml:12: min_included_fraction is 2",
		formatFault(1, "tally", "kill", "nodes = [1]"):                        "w.toml:16: nodes is 1, expected 0 to 0",
		formatFault(1, "relay", "kill", "indexes = [1]\nnodes = [0]"):         "nodes is set",
		formatFault(1, "tally", "kill", "direction = \"inbound\""):            "direction is set",
		"countries = 251\n":                                                   "w.toml:11: countries is 251, expected 0 to 250",
		"[privacy]\nnoise_fraction = 'automatic'\n":                           "w.toml:12: noise_fraction \"automatic\" is neither",
		"countries = 5\n[surge]\nround = 1\ncountry = 6\n":                    "w.toml:14: country is 6, expected 1 to 5",
		"keeprs = 3\n":                                                        "keeprs",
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
