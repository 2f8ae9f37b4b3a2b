package event

import (
	"maps"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/sketch"
	"github.com/kalvane/kalcount/internal/vector"
)

const segmentedTOML = `
statistic = [
  {name = "all_flows", event = "flow", user_bound = 1, group_by = "port", values = [80]},
  {name = "guard_circuits", event = "circuit", role = "guard", user_bound = 1},
  {name = "exit_bytes", event = "flow", role = "exit", user_bound = 1, sum = ["size"], group_by = "port", values = ["none"]},
]
distinct = [{name = "clients", event = "visit", role = "guard", field = "client", epsilon = 1, bits = 64, expected_total = 10}]
` + privacyTable

func TestEventCountsInEverySegmentOfTheRelay(t *testing.T) {
	m, err := measurement.Parse("m.toml", []byte(segmentedTOML))
	assert.RequireNoError(t, err)
	for _, test := range []struct {
		roles       roster.RoleSet
		line, cause string
		// counters has those of exit_bytes, guard_circuits, all_flows and rejected_events, as far as the relay has them.
		counters []uint64
	}{
		{measurement.AllRoles, `{"type":"flow","port":80,"size":7}`, "", []uint64{0, 7, 0, 1, 0, 0}},
		{roster.Exit, `{"type":"flow","port":"none","size":7}`, "", []uint64{7, 0, 0, 1, 0}},
		{roster.Guard, `{"type":"flow","port":80}`, "", []uint64{0, 1, 0, 0}},
		{roster.Guard, `{"type":"circuit"}`, "", []uint64{1, 0, 0, 0}},
		{"", `{"type":"flow","port":"none","size":"unread"}`, "", []uint64{0, 1, 0}},
		{"", `{"type":"circuit"}`, "circuit event: only guard relays count it", []uint64{0, 0, 1}},
		{roster.Exit, `{"type":"visit","client":"a"}`, "visit event: only guard relays count it", []uint64{0, 0, 0, 0, 0}},
	} {
		counts := vector.New(m.ComputeLayout(test.roles).Shape)
		classifier := NewClassifier(m, []sketch.Parameters{{SampleRate: sketch.FullSampleRate}}, test.roles)
		assert.RequireError(t, classifier.CountEvent([]byte(test.line), counts.GetCounters(), counts.GetSketch(), nil), test.cause)
		if !slices.Equal(counts.GetCounters(), test.counters) {
			t.Errorf("roles %q, %s: counters are %v, expected %v", test.roles, test.line, counts.GetCounters(), test.counters)
		}
	}
}

func TestStatisticsShareABinOnlyIfTheirFiltersAndGroupingsAreEqual(t *testing.T) {
	state := newTestState(parseMeasurement(t, `statistic = [
  {name = "count", event = "s", user_bound = 1, group_by = "p", values = [1, 2]},
  {name = "sum", event = "s", user_bound = 1, group_by = "p", values = [1, 2], sum = ["q"]},
  {name = "other_values", event = "s", user_bound = 1, group_by = "p", values = [2, 3]},
  {name = "other_field", event = "s", user_bound = 1, group_by = "q", values = [2, 3]},
  {name = "filtered", event = "s", user_bound = 1, group_by = "q", values = [2, 3], where.p = [9]},
  {name = "filtered_sum", event = "s", user_bound = 1, group_by = "q", values = [2, 3], where.p = [9], sum = ["q"]},
]
`+privacyTable))
	err := state.countEvent([]byte(`{"type":"s","p":2,"q":3}`))
	if expected := (totals{"count/2": 1, "sum/2": 3, "other_values/2": 1, "other_field/3": 1}); err != nil || !maps.Equal(state.getTotals(), expected) {
		t.Errorf("totals are %v with the error %v, expected %v", state.getTotals(), err, expected)
	}
}
