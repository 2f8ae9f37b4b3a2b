package network

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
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
	// Addresses is indexed by slot.
	Addresses []string `cbor:"addresses"`
	Signature []byte   `cbor:"signature"`
}

// SignMembership returns the record of the collector that has key.
func SignMembership(key identity.PrivateKey, version uint64, addresses []string) *Membership {
	membership := &Membership{Version: version, Addresses: addresses}
	membership.Signature = ed25519.Sign(key.Ed25519(), membership.encodeSignedMessage())
	return membership
}

func (m *Membership) encodeSignedMessage() []byte {
	return append([]byte("kalcount/v2/membership\x00"), codec.Encode([]any{m.Version, m.Addresses})...)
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
		c.Address, c.OtherAddresses = m.Addresses[0], m.Addresses[1:]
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
