package results_test

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/roster"
)

func TestRatioOfTheIncludedRelaysExtrapolatesNoOperand(t *testing.T) {
	for _, role := range []string{"guard", "exit"} {
		view := buildMeasuredView(t, fmt.Sprintf(`statistic = [{ name = "connections", event = "a", role = %q, user_bound = 1 }]
distinct = [{ name = "clients", event = "b", role = "guard", field = "client", epsilon = 4, expected_total = 50_000 }]
ratio = [{ name = "ratio", numerator = "connections", denominator = "clients" }]`, role),
			protocoltest.Outcome{Counts: map[string][]int64{"connections": {200_000}}, DistinctCounts: map[string]float64{"clients": 50_000}},
			func(r *roster.Roster) {
				r.UnlistedWeights = roster.RoleWeights{{Weight: 900}, {Role: roster.Exit, Weight: 900}, {Role: roster.Guard, Weight: 900}}
			})
		if ratio := view.FindStatistic("ratio").GetValue(0); !ratio.IsPartial || math.Abs(ratio.Estimate-4) > 0.01 || ratio.High > 4.2 {
			t.Errorf("%s: the ratio is %+v, expected 4 of the included relays", role, ratio)
		}
	}
}

func TestDefinitionChangesWithTheMembersOfABin(t *testing.T) {
	const first, second = `["192.0.2.0/25"]`, `["192.0.2.128/25"]`
	defineBin := func(keys string) string {
		statistic := buildMeasuredView(t, "[[statistic]]\nname = 'a'\nevent = 'a'\nuser_bound = 1\ngroup_by = 'b'\n"+keys, protocoltest.Outcome{}, nil).FindStatistic("a")
		return statistic.GetDefinition(statistic.FindBin("de", 0))
	}
	for _, test := range []struct {
		before, after string
		isChanged     bool
	}{
		{"match = 'cidr'\nclasses = {de = " + first + ", fr = " + second + "}", "match = 'cidr'\nclasses = {at = " + first + ", de = " + second + "}", true},
		{"match = 'cidr'\nclasses = {de = " + first + ", fr = " + second + "}", "match = 'cidr'\nclasses = {de = " + first + ", it = " + second + "}", false},
		{"values = ['de']", "values = ['de', 'DE']", true},
		{"classes = {de = ['de'], fr = ['DE']}", "classes = {de = ['de'], at = ['DE']}", true},
		{"values = ['de']", "values = ['de', 'fr', 'FR']", false},
	} {
		if isChanged := defineBin(test.before) != defineBin(test.after); isChanged != test.isChanged {
			t.Errorf("from %q to %q, the definition of de changes: %t, expected %t", test.before, test.after, isChanged, test.isChanged)
		}
	}
}

func TestQuantileStatesItsUnitAndItsWeights(t *testing.T) {
	for keys, expected := range map[string]string{
		"group_by = 'bytes_read'":               "quantile 0.5 1.50 kB 1.00 to 2.00 kB",
		"group_by = 'kilobytes'":                "quantile 0.5 1,500 1,000 to 2,000",
		"group_by = 'seconds'\nsum = ['bytes']": "quantile 0.5, weighted by bytes 1,500 ",
	} {
		view := buildMeasuredView(t, "[[statistic]]\nname = 'a'\nevent = 'a'\nuser_bound = 1\nedges = [0, 1000, 2000]\nquantiles = [0.5]\n"+keys,
			protocoltest.Outcome{Counts: map[string][]int64{"a": {0, 0, 1e6, 0}}}, nil)
		if table := strings.Join(strings.Fields(formatView(t, view, results.FormatTable)), " "); !strings.Contains(table, expected) {
			t.Errorf("with %q the table lacks %q: %s", keys, expected, table)
		}
		if weights := view.BuildDocument().Derived[0].WeightedBy; (len(weights) > 0) != strings.Contains(keys, "sum") {
			t.Errorf("with %q, weighted_by is %q", keys, weights)
		}
	}
}

func TestDefinitionOfARatioChangesWithItsScope(t *testing.T) {
	defineRatio := func(excluded map[int]protocol.Inclusion) (definition string, isPartial bool) {
		ratio := buildMeasuredView(t, `statistic = [{ name = "streams", event = "a", role = "exit", user_bound = 1 }]
distinct = [{ name = "clients", event = "b", role = "guard", field = "client", epsilon = 4, expected_total = 50_000 }]
ratio = [{ name = "ratio", numerator = "streams", denominator = "clients" }]`,
			protocoltest.Outcome{Counts: map[string][]int64{"streams": {200_000}}, DistinctCounts: map[string]float64{"clients": 50_000}, Excluded: excluded},
			func(r *roster.Roster) {
				r.Relays[0].Weight++
				r.UnlistedWeights = roster.RoleWeights{{Weight: 900}, {Role: roster.Exit, Weight: 900}, {Role: roster.Guard}}
			}).FindStatistic("ratio")
		return ratio.GetDefinition(0), ratio.GetValue(0).IsPartial
	}
	whole, isWholePartial := defineRatio(nil)
	partial, isPartial := defineRatio(map[int]protocol.Inclusion{1: protocol.NoReport})
	if whole == partial || isWholePartial || !isPartial {
		t.Errorf("the definitions are %s and %s, with IsPartial %t and %t, expected only the second to be partial", whole, partial, isWholePartial, isPartial)
	}
}
