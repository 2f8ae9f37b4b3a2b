package network

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
)

// Limits on the nodes of one collector.
const (
	// ReplicaCount is the number of nodes that store a replicated value, and the most that a keeper has.
	ReplicaCount      = 3
	MaxTallyNodeCount = 16

	maxAddressBytes = 300
)

// Membership lists a collector's nodes. The collector signs it alone, because it changes no party of any round.
type Membership struct {
	// Version is 0 for the addresses in the collector's own network file, and grows with each change.
	Version uint64 `cbor:"version"`
	// Generation is the digest of the generation whose entry the record amends. The zero value stands for the first.
	Generation codec.Digest `cbor:"generation,omitzero"`
	// Addresses is indexed by slot.
	Addresses []string `cbor:"addresses"`
	Signature []byte   `cbor:"signature"`
}

// SignMembership returns a record of the collector that has key, which amends the first generation.
func SignMembership(key identity.PrivateKey, version uint64, addresses []string) *Membership {
	return new(Generation).SignMembership(key, version, addresses)
}

// SignMembership returns a record that amends the entry of key in g.
func (g *Generation) SignMembership(key identity.PrivateKey, version uint64, addresses []string) *Membership {
	membership := &Membership{Version: version, Addresses: addresses}
	if g.Previous != (codec.Digest{}) {
		membership.Generation = g.ComputeDigest()
	}
	membership.Signature = ed25519.Sign(key.Ed25519(), membership.encodeSignedMessage())
	return membership
}

func (m *Membership) encodeSignedMessage() []byte {
	content := []any{m.Version, m.Addresses}
	if m.Generation != (codec.Digest{}) {
		content = append(content, m.Generation)
	}
	return append([]byte("kalcount/v2/membership\x00"), codec.Encode(content)...)
}

// Verify checks the addresses, and the signature of the collector that has key.
func (m *Membership) Verify(key identity.PublicKey) error {
	if err := ValidateAddresses(m.Addresses); err != nil {
		return fmt.Errorf("membership %d: %w", m.Version, err)
	}
	if !ed25519.Verify(key[:], m.encodeSignedMessage(), m.Signature) {
		return fmt.Errorf("membership %d lacks a valid signature of %s", m.Version, key)
	}
	return nil
}

// Supersedes orders the records of one collector totally. Either may be nil, which precedes every record.
func (m *Membership) Supersedes(other *Membership) bool {
	switch {
	case m == nil || other == nil:
		return m != nil
	case m.Version != other.Version:
		return m.Version > other.Version
	case len(m.Addresses) != len(other.Addresses):
		return len(m.Addresses) > len(other.Addresses)
	}
	return bytes.Compare(m.Signature, other.Signature) > 0
}

// ValidateAddresses checks the number of a collector's addresses, and that they differ.
func ValidateAddresses(addresses []string) error {
	if len(addresses) < 1 || len(addresses) > MaxTallyNodeCount {
		return fmt.Errorf("list has %d addresses, expected 1 to %d", len(addresses), MaxTallyNodeCount)
	}
	for index, address := range addresses {
		if address == "" || len(address) > maxAddressBytes {
			return errors.New("an address is empty or too long")
		}
		if slices.Contains(addresses[:index], address) {
			return fmt.Errorf("address %q is listed twice", address)
		}
	}
	return nil
}

// WithMembership returns the collector with the addresses in force, given its latest verified record or nil. Version 0
// only completes a shorter list, so that an operator can still edit the addresses in the network file.
func (c Collector) WithMembership(m *Membership) Collector {
	if m != nil && (m.Version > 0 || len(m.Addresses) > 1+len(c.OtherAddresses)) {
		c.Address = m.Addresses[0]
		c.OtherAddresses = m.Addresses[1:]
	}
	return c
}

// CountUsableNodes returns how many of nodeCount slots a new round uses. Two nodes would both have to survive.
func CountUsableNodes(nodeCount int) int {
	if nodeCount < ReplicaCount {
		return 1
	}
	return nodeCount
}

// listAmendableGenerations returns the generations that a membership of key may name at a Unix time: those from the latest
// that has moved key, or else from the first, to the result of FindEntryGeneration.
func (c Generations) listAmendableGenerations(key identity.PublicKey, now int64) Generations {
	generations := c[:slices.Index(c, c.FindEntryGeneration(key, now))+1]
	for index, generation := range slices.Backward(generations) {
		if slices.Contains(generation.Moved, key) {
			return generations[index:]
		}
	}
	return generations
}

// FindAmendedGeneration returns the generation that has added or last moved key as of a Unix time, or nil. A command's record
// names it, and so outlives the withdrawal of a later generation.
func (c Generations) FindAmendedGeneration(key identity.PublicKey, now int64) *Generation {
	return c.listAmendableGenerations(key, now).FindEntryGeneration(key, math.MinInt64)
}

// Memberships holds verified records of one collector: the latest for each generation.
type Memberships []*Membership

// Accepts reports whether received, which may be nil, supersedes the record of its generation.
func (m Memberships) Accepts(received *Membership) bool {
	return received != nil && !slices.ContainsFunc(m, func(known *Membership) bool {
		return known.Generation == received.Generation && !received.Supersedes(known)
	})
}

// Merge returns m with the received records that it accepts, and that key has signed. It does not modify m.
func (m Memberships) Merge(key identity.PublicKey, received ...*Membership) Memberships {
	for _, record := range received {
		if m.Accepts(record) && record.Verify(key) == nil {
			m = slices.DeleteFunc(slices.Clone(m), func(known *Membership) bool { return known.Generation == record.Generation })
			m = append(m, record)
		}
	}
	return m
}

// SelectMembership returns the latest of the records of key that apply at a Unix time, or nil. A record may be nil.
func (c Generations) SelectMembership(key identity.PublicKey, now int64, records ...*Membership) (selected *Membership) {
	for _, record := range records {
		isNamed := func(generation *Generation) bool {
			if record.Generation == (codec.Digest{}) {
				return generation == c[0]
			}
			return generation.ComputeDigest() == record.Generation
		}
		if record.Supersedes(selected) && slices.ContainsFunc(c.listAmendableGenerations(key, now), isNamed) {
			selected = record
		}
	}
	return selected
}

// ResolveCollector returns the entry of key with the addresses in force at a Unix time, given its verified records.
func (c Generations) ResolveCollector(key identity.PublicKey, now int64, records Memberships) Collector {
	return c.FindCollector(key, now).WithMembership(c.SelectMembership(key, now, records...))
}

// HasKeeper reports whether key is that of a keeper in any generation.
func (c Generations) HasKeeper(key identity.PublicKey) bool {
	return slices.ContainsFunc(c, func(generation *Generation) bool { return generation.FindKeeper(key) >= 0 })
}
