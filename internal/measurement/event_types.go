package measurement

import (
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/roster"
)

// StandardEventTypes are those of the shipped measurement, which a daemon sends whatever a round measures.
var StandardEventTypes = []string{"exit_stream", "exit_circuit", "guard_circuit", "guard_connection"}

// eventUse is a statistic or a distinct count, with the type of event that it reads and the role that counts it.
type eventUse struct {
	name, eventType string
	role            roster.Role
}

func (m *Measurement) listEventUses() (uses []eventUse) {
	for _, statistic := range m.Statistics[:len(m.Statistics)-1] {
		uses = append(uses, eventUse{statistic.Name, statistic.Event, statistic.Role})
	}
	for _, distinct := range m.Distincts {
		uses = append(uses, eventUse{distinct.Name, distinct.Event, distinct.Role})
	}
	return uses
}

// CheckNewEventTypes returns an error if m, as the successor of inUse, would make a relay count a type of event that its daemon
// may not send. That would count as a true zero. A relay is known to send the standard types, those that it counts for inUse,
// and those of a role that inUse lacks, since its operator has asked for that role.
func (m *Measurement) CheckNewEventTypes(inUse *Measurement, relays *roster.Roster) error {
	countingRoles := map[string][]roster.Role{}
	oldRoles := map[roster.Role]bool{roster.Common: true, roster.Guard: true, roster.Exit: true}
	for _, use := range inUse.listEventUses() {
		countingRoles[use.eventType] = append(countingRoles[use.eventType], use.role)
		oldRoles[use.role] = true
	}
	relayCounts := map[roster.RoleSet]int{}
	for index := range relays.Relays {
		relayCounts[relays.Relays[index].Roles]++
	}
	for _, use := range m.listEventUses() {
		if slices.Contains(StandardEventTypes, use.eventType) || !oldRoles[use.role] {
			continue
		}
		unknownCount := 0
		for roles, relayCount := range relayCounts {
			if roles.Has(use.role) && !slices.ContainsFunc(countingRoles[use.eventType], roles.Has) {
				unknownCount += relayCount
			}
		}
		if unknownCount > 0 {
			return fmt.Errorf("%q reads %q events at %d relays that do not count that type yet, and a daemon that lacks it would count as zero: "+
				"give the statistic a new role, and give that role to the relays whose daemons send the type", use.name, use.eventType, unknownCount)
		}
	}
	return nil
}
