package plan

import (
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/kalvane/kalcount/internal/roster"
)

// BuildRoster returns relayCount relays of equal weight and different operators. The first roleCounts[role] of them have each of
// roles, or all if roleCounts lacks it.
func BuildRoster(relayCount int, roles []roster.Role, roleCounts map[string]int) (*roster.Roster, error) {
	if relayCount < 1 || relayCount > roster.MaxRelayCount {
		return nil, fmt.Errorf("--relays is %d, expected 1 to %d", relayCount, roster.MaxRelayCount)
	}
	for _, name := range slices.Sorted(maps.Keys(roleCounts)) {
		isKnownRole := name != "" && slices.Contains(roles, roster.Role(name))
		if !isKnownRole || roleCounts[name] < 0 || roleCounts[name] > relayCount {
			return nil, fmt.Errorf("--role is %s=%d, expected a role that the measurement names and at most %d relays", name, roleCounts[name], relayCount)
		}
	}
	r := &roster.Roster{Relays: make([]roster.Relay, relayCount)}
	for index := range r.Relays {
		heldRoles := slices.DeleteFunc(slices.Clone(roles), func(role roster.Role) bool {
			count, isLimited := roleCounts[string(role)]
			return isLimited && index >= count
		})
		r.Relays[index] = roster.Relay{Operator: strconv.Itoa(index), Roles: roster.NewRoleSet(heldRoles...), Weight: 1}
	}
	return r, nil
}
