// Package roster defines the list of relays that take part in a measurement, and its CSV file.
package roster

import "github.com/kalvane/kalcount/internal/identity"

// Relay is one row of a roster.
type Relay struct {
	_         struct{} `cbor:",toarray"`
	Name      string
	PublicKey identity.PublicKey
	Operator  string
	Roles     RoleSet
	// Weight is the relay's share of traffic, relative to the other relays' weights.
	Weight uint64
	// RoleWeights overrides Weight for those of the relay's roles in which it differs. Use GetWeight and SetWeights.
	RoleWeights RoleWeights `cbor:"-"`
}

// Roster lists the relays in the order of CompareNames. Equivalent files give equal values.
type Roster struct {
	Relays []Relay `cbor:"relays"`
	// UnlistedWeights is the weight of the network's other relays: of all, and of each role that has any.
	// It is nil if that weight is unknown.
	UnlistedWeights RoleWeights `cbor:"-"`
	// UnlistedRelays holds the roles and weights of relays outside the roster, for later edits. Each may lack its name or
	// its key. They are in the file, but not in the encoding or the digest.
	UnlistedRelays []Relay `cbor:"-"`
}

// IndexByKey maps each public key to its index in Relays.
func (r *Roster) IndexByKey() map[identity.PublicKey]int {
	indexes := make(map[identity.PublicKey]int, len(r.Relays))
	for index := range r.Relays {
		indexes[r.Relays[index].PublicKey] = index
	}
	return indexes
}

// ListRelaysOf returns the relays of an operator, whose letter case and spaces it ignores.
func (r *Roster) ListRelaysOf(operator string) (relays []Relay) {
	operator = foldOperator(normalizeName(operator))
	for _, relay := range r.Relays {
		if foldOperator(relay.Operator) == operator {
			relays = append(relays, relay)
		}
	}
	return relays
}
