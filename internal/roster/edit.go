package roster

import (
	"slices"

	"github.com/kalvane/kalcount/internal/identity"
)

// relayFinder finds a relay by its key or, failing that, by its name.
type relayFinder struct {
	indexByKey  map[identity.PublicKey]int
	indexByName map[string]int
}

func newRelayFinder(relays []Relay) relayFinder {
	finder := relayFinder{(&Roster{Relays: relays}).IndexByKey(), map[string]int{}}
	for index := range relays {
		finder.indexByName[foldName(relays[index].Name)] = index
	}
	delete(finder.indexByKey, identity.PublicKey{})
	delete(finder.indexByName, "")
	return finder
}

func (f relayFinder) findRelay(relay *Relay) (index int, isFound bool) {
	if index, isFound = f.indexByKey[relay.PublicKey]; !isFound {
		index, isFound = f.indexByName[foldName(relay.Name)]
	}
	return index, isFound
}

// AddRelays returns r with the additions that it does not list already. Each gets the weights that it had outside the
// roster, or else the median ones. A conflicting name or key is left for Validate to refuse. A new role voids the record of
// the relays outside the roster, because their listing was not read for that role.
func (r *Roster) AddRelays(additions []Relay) *Roster {
	listCells := func(relay Relay) [4]string {
		return [...]string{relay.Name, string(relay.PublicKey[:]), relay.Operator, relay.Roles.String()}
	}
	isAdded := map[[4]string]bool{}
	extended := &Roster{Relays: append(make([]Relay, 0, len(r.Relays)+len(additions)), r.Relays...)}
	getMedianWeight := computeMedianWeights(r.Relays)
	finder := newRelayFinder(r.UnlistedRelays)
	isMoved := map[int]bool{}
	knownRoles := r.listWeightedRoles()
	isNewRole := func(role Role) bool { return !slices.Contains(knownRoles, role) }
	for _, relay := range additions {
		if index, isListed := r.FindName(relay.Name); isAdded[listCells(relay)] || isListed && listCells(r.Relays[index]) == listCells(relay) {
			continue
		}
		isAdded[listCells(relay)] = true
		index, isFound := finder.findRelay(&relay)
		relay.SetWeights(func(role Role) uint64 {
			if isFound && !isMoved[index] && r.UnlistedRelays[index].HasRole(role) {
				return r.UnlistedRelays[index].GetWeight(role)
			} else if isFound && !isMoved[index] && isNewRole(role) {
				return r.UnlistedRelays[index].Weight
			}
			return getMedianWeight(role)
		})
		isMoved[index] = isMoved[index] || isFound
		extended.Relays = append(extended.Relays, relay)
	}
	for index, relay := range r.UnlistedRelays {
		if !isMoved[index] {
			extended.UnlistedRelays = append(extended.UnlistedRelays, relay)
		}
	}
	extended.Sort()
	if slices.ContainsFunc(extended.CollectRoles().List(), isNewRole) {
		extended.UnlistedRelays = nil
	} else {
		extended.keepNetworkWeights(r)
	}
	extended.fitWeights()
	return extended
}

// RemoveRelays returns r without the relays that isRemoved selects. They may still carry traffic, so they become unlisted.
func (r *Roster) RemoveRelays(isRemoved func(identity.PublicKey) bool) *Roster {
	reduced := &Roster{Relays: make([]Relay, 0, len(r.Relays)), UnlistedRelays: slices.Clone(r.UnlistedRelays)}
	for _, relay := range r.Relays {
		if isRemoved(relay.PublicKey) {
			reduced.UnlistedRelays = append(reduced.UnlistedRelays, relay)
		} else {
			reduced.Relays = append(reduced.Relays, relay)
		}
	}
	reduced.keepNetworkWeights(r)
	return reduced
}

// keepNetworkWeights sets UnlistedWeights so that the network has the weight that it had in previous, if that is known.
func (r *Roster) keepNetworkWeights(previous *Roster) {
	if previous.UnlistedWeights != nil {
		r.UnlistedWeights = previous.subtractListedWeights(r)
	}
}

// subtractListedWeights returns the weights in and outside r, less those that part lists. None is negative.
func (r *Roster) subtractListedWeights(part *Roster) RoleWeights {
	return collectWeights(r.listWeightedRoles(), func(role Role) uint64 {
		listed, unlisted := r.SumWeights(role)
		partWeight, _ := part.SumWeights(role)
		return max(listed+unlisted, partWeight) - partWeight
	})
}

// fitWeights divides all weights by the least power of ten with which their totals are within MaxTotalWeight.
func (r *Roster) fitWeights() {
	divideWeight := func(weight uint64) uint64 { return (weight + 5) / 10 }
	for slices.ContainsFunc(r.listWeightedRoles(), r.exceedsWeightLimit) {
		for _, relays := range [][]Relay{r.Relays, r.UnlistedRelays} {
			for index, relay := range relays {
				relays[index].SetWeights(func(role Role) uint64 { return divideWeight(relay.GetWeight(role)) })
			}
		}
		if r.UnlistedWeights != nil {
			r.UnlistedWeights = collectWeights(r.listWeightedRoles(), func(role Role) uint64 {
				weight, _ := r.UnlistedWeights.FindWeight(role)
				return divideWeight(weight)
			})
		}
	}
}
