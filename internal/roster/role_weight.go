package roster

import (
	"cmp"
	"slices"
	"strings"
)

// RoleWeight is a weight in one role, or among all relays if Role is Common.
type RoleWeight struct {
	Role   Role
	Weight uint64
}

// RoleWeights has at most one element per role, in ascending order of the role's name. Copies of a relay share it,
// so it is replaced and never changed.
type RoleWeights []RoleWeight

func compareRoleWeights(a, b RoleWeight) int { return cmp.Compare(a.Role, b.Role) }

// FindWeight returns the weight of role, or 0 if it has none.
func (w RoleWeights) FindWeight(role Role) (weight uint64, isFound bool) {
	for _, element := range w {
		if element.Role == role {
			return element.Weight, true
		}
	}
	return 0, false
}

func (w RoleWeights) isCanonical() bool {
	for index, element := range w {
		if element.Role.Validate() != nil || index > 0 && compareRoleWeights(w[index-1], element) >= 0 {
			return false
		}
	}
	return true
}

// sortWeightedRoles returns Common and roles in the order of RoleWeights, without repetitions.
func sortWeightedRoles(roles []Role) []Role {
	return slices.Compact(slices.Sorted(slices.Values(append([]Role{Common}, roles...))))
}

// listWeightedRoles returns Common and each role that has a weight in or outside the roster.
func (r *Roster) listWeightedRoles() []Role {
	roles := r.CollectRoles().List()
	for _, element := range r.UnlistedWeights {
		roles = append(roles, element.Role)
	}
	return sortWeightedRoles(roles)
}

// collectWeights returns the weight of all relays, and that of each of roles in which it is not 0.
func collectWeights(roles []Role, getWeight func(Role) uint64) (weights RoleWeights) {
	for _, role := range sortWeightedRoles(roles) {
		if weight := getWeight(role); weight > 0 || role == Common {
			weights = append(weights, RoleWeight{role, weight})
		}
	}
	return weights
}

// HasRole reports whether the relay has role. Every relay has the role Common.
func (r *Relay) HasRole(role Role) bool { return r.Roles.Has(role) }

// GetWeight returns the relay's weight among the relays of role. It is 0 if the relay lacks the role.
func (r *Relay) GetWeight(role Role) uint64 {
	if weight, isFound := r.RoleWeights.FindWeight(role); isFound || !r.HasRole(role) {
		return weight
	}
	return r.Weight
}

// SetWeights sets the relay's weight among all relays, and in each of its roles, to the result of getWeight.
func (r *Relay) SetWeights(getWeight func(Role) uint64) {
	weight := getWeight(Common)
	var overrides RoleWeights
	for name := range strings.FieldsSeq(string(r.Roles)) {
		if role := Role(name); getWeight(role) != weight {
			overrides = append(overrides, RoleWeight{role, getWeight(role)})
		}
	}
	slices.SortFunc(overrides, compareRoleWeights)
	r.Weight = weight
	r.RoleWeights = overrides
}

// SumWeights returns the weight of role in the roster, and outside it as far as that is known.
func (r *Roster) SumWeights(role Role) (listed, unlisted uint64) {
	for index := range r.Relays {
		listed += r.Relays[index].GetWeight(role)
	}
	unlisted, _ = r.UnlistedWeights.FindWeight(role)
	return listed, unlisted
}

// computeMedianWeights returns the weights for a relay whose traffic is unknown. Each is at least 1. A role has a median of
// its own only if some relay's weight differs in it, because it may then have another unit.
func computeMedianWeights(relays []Relay) func(Role) uint64 {
	medians := map[Role]uint64{Common: 1}
	for _, role := range (&Roster{Relays: relays}).listWeightedRoles() {
		var weights []uint64
		hasOwnWeights := role == Common
		for index := range relays {
			if relay := &relays[index]; relay.HasRole(role) {
				weights = append(weights, relay.GetWeight(role))
				hasOwnWeights = hasOwnWeights || relay.GetWeight(role) != relay.Weight
			}
		}
		if slices.Sort(weights); hasOwnWeights && len(weights) > 0 {
			medians[role] = max(weights[len(weights)/2], 1)
		}
	}
	return func(role Role) uint64 { return cmp.Or(medians[role], medians[Common]) }
}
