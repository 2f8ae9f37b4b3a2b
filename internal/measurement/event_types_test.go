package measurement

import (
	"fmt"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/roster"
)

func TestNewEventTypeNeedsANewRole(t *testing.T) {
	parseWithStatistic := func(eventType, role string) *Measurement {
		m, err := Parse("m.toml", fmt.Appendf(nil, "privacy = {epsilon = 1, delta = 1e-9}\n"+
			"statistic = [{name = 'a', event = 'old', role = 'bridge', user_bound = 1}, {name = 'b', event = %q, role = %q, user_bound = 1}]", eventType, role))
		assert.RequireNoError(t, err)
		return m
	}
	inUse := parseWithStatistic("lookup", "resolver")
	relays := &roster.Roster{Relays: []roster.Relay{{Roles: "exit resolver"}, {Roles: "guard bridge"}, {Roles: "guard cache"}}}
	for _, test := range []struct {
		eventType, role string
		isRefused       bool
	}{
		{"exit_stream", "", false}, {"new", "cache", false}, {"old", "bridge", false}, {"lookup", "exit", false},
		{"new", "", true}, {"new", "exit", true}, {"new", "bridge", true}, {"old", "guard", true}, {"lookup", "", true},
	} {
		if err := parseWithStatistic(test.eventType, test.role).CheckNewEventTypes(inUse, relays); (err != nil) != test.isRefused {
			t.Errorf("the type %q at the role %q has the error %v, expected a refusal: %t", test.eventType, test.role, err, test.isRefused)
		}
	}
}
