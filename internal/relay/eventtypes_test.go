package relay_test

import (
	"strings"
	"testing"
)

func (f *fixture) declareEventTypes(eventTypes ...string) {
	f.options.Declaration.EventTypes = eventTypes
	f.restartCleanly()
}

func TestRoundThatMeasuresAnUndeclaredTypeExcludesTheRelay(t *testing.T) {
	f := newDescribedFixture(t, batchOnly)
	f.sendBatch(0)
	f.declareEventTypes("kalvane.exit_stream")
	f.advanceTo(1)
	f.sendBatch(1).requireRefusal("the event_types of config.toml lack")
	f.requireCounts(noReport, noReport)
}

// No user_bound limits the events of an unmeasured type, so neither a counter nor the inclusion may depend on them.
func TestOnlyTheSourceLearnsOfAnEventOfAnUndeclaredType(t *testing.T) {
	custom := []string{"exit_stream", "guard_connection", "kalvane.cell"}
	for _, test := range []struct {
		declared   []string
		eventType  string
		hasWarning bool
	}{
		{nil, "kalvane.exit_stream", true}, {nil, "guard_circuit", false}, {custom, "guard_circuit", true}, {custom, "kalvane.cell", false},
	} {
		f := newDescribedFixture(t, batchOnly)
		f.declareEventTypes(test.declared...)
		f.advanceTo(1)
		const hello = `["hello",{"version":2,"batch":true,"warnings":true}]` + "\n"
		output := readOutput(f.connectSource(hello + `{"type":"` + test.eventType + `"}` + "\n" + commitLine))
		f.requireCounts(0)
		if rejectedCount := f.readReport(0).GetCounters()[1]; rejectedCount != 0 || strings.Contains(output, "neither measured nor") != test.hasWarning {
			t.Errorf("%+v: rejected_events is %d, and the replies are %s", test, rejectedCount, output)
		}
	}
}
