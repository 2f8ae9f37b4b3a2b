package privacy

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/roster"
)

// RoleSetCounts holds the number of relays that have exactly each set of roles.
type RoleSetCounts map[roster.RoleSet]int

// CountRoleSets counts the included relays.
func CountRoleSets(r *roster.Roster, isIncluded func(relayIndex int) bool) RoleSetCounts {
	relayCounts := RoleSetCounts{}
	for index := range r.Relays {
		if isIncluded(index) {
			relayCounts[r.Relays[index].Roles]++
		}
	}
	return relayCounts
}

// CountByRole returns the number of relays of each role.
func (c RoleSetCounts) CountByRole() SliceCounts {
	counts := SliceCounts{}
	for roles, count := range c {
		for _, role := range append(roles.List(), roster.Common) {
			counts[role] += count
		}
	}
	return counts
}

// ListSharedEvents returns, for each type of event that m counts in several roles, those roles.
func ListSharedEvents(m *measurement.Measurement) (eventRoles [][]roster.Role) {
	rolesByEvent := map[string][]roster.Role{}
	for _, statistic := range m.Statistics {
		rolesByEvent[statistic.Event] = append(rolesByEvent[statistic.Event], statistic.Role)
	}
	for _, distinct := range m.Distincts {
		rolesByEvent[distinct.Event] = append(rolesByEvent[distinct.Event], distinct.Role)
	}
	for _, roles := range rolesByEvent {
		slices.Sort(roles)
		if roles = slices.Compact(roles); len(roles) > 1 && !slices.ContainsFunc(eventRoles, func(other []roster.Role) bool { return slices.Equal(roles, other) }) {
			eventRoles = append(eventRoles, roles)
		}
	}
	return eventRoles
}

// summands are the included relays of one segment's total.
type summands struct {
	Threshold
	// relayCounts has one element per set of roles, which is 0 if the set lacks the segment's role.
	relayCounts []int
}

// selectOverlappingRoles takes the thresholds of the segments that have enough included relays, in the order of ComputeThresholds.
// It returns each role whose total, with those of the earlier roles that it does not return, would not be separable.
// See journal/withheld-roles.md.
func selectOverlappingRoles(m *measurement.Measurement, thresholds []Threshold, included RoleSetCounts) (overlapping []roster.Role) {
	eventRoles := ListSharedEvents(m)
	roleSets := slices.Collect(maps.Keys(included))
	var published []summands
	for _, threshold := range thresholds {
		candidate := summands{threshold, make([]int, len(roleSets))}
		for index, roles := range roleSets {
			if roles.Has(threshold.Role) {
				candidate.relayCounts[index] = included[roles]
			}
		}
		exposesRelay := func(roles []roster.Role) bool {
			others := slices.DeleteFunc(slices.Clone(published), func(s summands) bool { return !slices.Contains(roles, s.Role) })
			return slices.Contains(roles, candidate.Role) && !areSeparable(append(others, candidate))
		}
		if slices.ContainsFunc(eventRoles, exposesRelay) {
			overlapping = append(overlapping, threshold.Role)
		} else {
			published = append(published, candidate)
		}
	}
	return overlapping
}

// areSeparable reports whether the totals have an order in which each but the last has the relays of a later one, or
// minHonestRelayCount honest relays that no later one has. Every linear combination of them then covers no relay, or at
// least that many honest ones. It overwrites totals.
func areSeparable(totals []summands) bool {
	for len(totals) > 1 {
		// coveredCounts equals a total's relayCounts for the sets of roles that no other total has.
		coveredCounts := make([]int, len(totals[0].relayCounts))
		for _, total := range totals {
			for index, count := range total.relayCounts {
				coveredCounts[index] += count
			}
		}
		firstIndex := slices.IndexFunc(totals, func(total summands) bool {
			exclusiveCount := 0
			for index, count := range total.relayCounts {
				if count == coveredCounts[index] {
					exclusiveCount += count
				}
			}
			hasSameRelays := func(other summands) bool {
				return other.Role != total.Role && slices.Equal(other.relayCounts, total.relayCounts)
			}
			return exclusiveCount >= total.ColludingCount+minHonestRelayCount || slices.ContainsFunc(totals, hasSameRelays)
		})
		if firstIndex < 0 {
			return false
		}
		totals = slices.Delete(totals, firstIndex, firstIndex+1)
	}
	return true
}

// CheckOverlappingRoles fails if a round withholds a role even though it includes every relay.
func CheckOverlappingRoles(m *measurement.Measurement, r *roster.Roster) error {
	if len(ListSharedEvents(m)) == 0 {
		return nil
	}
	thresholds, err := ComputeThresholds(m, r)
	if roles := selectOverlappingRoles(m, thresholds, CountRoleSets(r, func(int) bool { return true })); len(roles) > 0 {
		return fmt.Errorf("even if every relay reports, a round withholds the statistics of: %s. Another role counts their type of event at "+
			"nearly the same relays, so a difference of totals could be one relay's count plus noise; give that event one role", roster.NewRoleSet(roles...))
	}
	return err
}
