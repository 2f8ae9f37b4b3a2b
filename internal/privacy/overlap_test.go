package privacy

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/roster"
)

// Each roster has 100 relays, of which 63 must be included and 25 may collude.
func TestOverlappingRolesAreFoundIfTheirTotalsCanIsolateARelay(t *testing.T) {
	for name, test := range map[string]struct {
		measuredRoles []string
		relayCounts   map[roster.RoleSet]int
		cause         string
	}{
		"one role":        {[]string{"guard", "guard"}, map[roster.RoleSet]int{"guard": 99, "": 1}, ""},
		"disjoint roles":  {[]string{"guard", "exit"}, map[roster.RoleSet]int{"guard": 96, "exit": 4}, ""},
		"equal roles":     {[]string{"", "guard", "exit"}, map[roster.RoleSet]int{"guard exit": 100}, ""},
		"small role":      {[]string{"", "exit"}, map[roster.RoleSet]int{"exit": 35, "": 65}, ""},
		"large role":      {[]string{"", "exit"}, map[roster.RoleSet]int{"exit": 36, "": 64}, "at relays and at exit relays"},
		"one relay apart": {[]string{"guard", "exit"}, map[roster.RoleSet]int{"guard exit": 99, "guard": 1}, "at guard relays and at exit relays"},
		"two small roles": {[]string{"", "guard", "exit"}, map[roster.RoleSet]int{"guard": 30, "exit": 30, "": 40}, `"e" events`},
	} {
		t.Run(name, func(t *testing.T) {
			text := "privacy = {epsilon = 0.3, delta = 1e-11, min_included_fraction = 0.63}\n"
			for index, role := range test.measuredRoles {
				text += fmt.Sprintf("[[statistic]]\nname = 's%d'\nevent = 'e'\nrole = %q\nuser_bound = 1\n", index, role)
			}
			m, err := measurement.Parse("m.toml", []byte(text))
			assert.RequireNoError(t, err)
			r := new(roster.Roster)
			for roles, relayCount := range test.relayCounts {
				for range relayCount {
					r.Relays = append(r.Relays, roster.Relay{Operator: strconv.Itoa(len(r.Relays)), Roles: roles, Weight: 1})
				}
			}
			assert.RequireError(t, CheckOverlappingRoles(m, r), test.cause)
		})
	}
}

func TestShippedMeasurementCountsEachEventInOneRole(t *testing.T) {
	assert.RequireNoError(t, CheckOverlappingRoles(measurement.Default(), newRoster(100, 99)))
}
