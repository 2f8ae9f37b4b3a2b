package privacy

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/roster"
)

// CheckOverlappingRoles fails if several roles count one type of event, and the thresholds admit an included set for which a
// combination of their totals may cover fewer than minHonestRelayCount honest relays. The users' guarantee holds regardless.
// See journal/withheld-roles.md.
func CheckOverlappingRoles(m *measurement.Measurement, r *roster.Roster) error {
	thresholds, err := ComputeThresholds(m, r)
	if err != nil {
		return err
	}
	relayCounts := countRoleSets(r, func(int) bool { return true })
	rolesByEvent := map[string][]roster.Role{}
	for _, statistic := range m.Statistics {
		rolesByEvent[statistic.Event] = append(rolesByEvent[statistic.Event], statistic.Role)
	}
	for _, distinct := range m.Distincts {
		rolesByEvent[distinct.Event] = append(rolesByEvent[distinct.Event], distinct.Role)
	}
	for _, event := range slices.Sorted(maps.Keys(rolesByEvent)) {
		remaining := slices.DeleteFunc(slices.Clone(thresholds), func(t Threshold) bool { return !slices.Contains(rolesByEvent[event], t.Role) })
		for len(remaining) > 1 {
			index := slices.IndexFunc(remaining, func(t Threshold) bool { return t.isSeparable(remaining, relayCounts) })
			if index < 0 {
				return fmt.Errorf("%q events are counted at %s and at %s, which overlap so much that a difference of their totals can be "+
					"one relay's count plus noise; give those statistics one role", event, remaining[0].DescribeGroup(), remaining[1].DescribeGroup())
			}
			remaining = slices.Delete(remaining, index, index+1)
		}
	}
	return nil
}

// isSeparable reports whether the total of t adds no small combination to those of the other thresholds: either it has the relays
// of one of them, or every included set gives it minHonestRelayCount honest relays that none of them has.
func (t Threshold) isSeparable(thresholds []Threshold, relayCounts map[roster.RoleSet]int) bool {
	sharedSets := map[roster.RoleSet]bool{}
	sharedCount := 0
	for _, other := range thresholds {
		if other.Role == t.Role {
			continue
		}
		commonCount := 0
		for roles, relayCount := range relayCounts {
			if roles.Has(t.Role) && roles.Has(other.Role) {
				commonCount += relayCount
				sharedSets[roles] = true
			}
		}
		if commonCount == t.ListedCount && commonCount == other.ListedCount {
			return true
		}
	}
	for roles := range sharedSets {
		sharedCount += relayCounts[roles]
	}
	return t.MinIncludedCount-sharedCount >= t.ColludingCount+minHonestRelayCount
}
