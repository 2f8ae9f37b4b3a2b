// Package network defines the pinned collectors of a network and how one set of them succeeds another.
package network

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
)

// Limits on the number of keepers in one generation.
const (
	MinKeeperCount = 2
	MaxKeeperCount = 32
)

// Collector is the tally or a keeper.
type Collector struct {
	Name string `cbor:"name"`
	// Address is the host and port of the collector's TLS listener.
	Address   string             `cbor:"address"`
	PublicKey identity.PublicKey `cbor:"public_key"`
	// OtherAddresses holds those of the nodes from slot 1 on. Address is that of slot 0.
	OtherAddresses []string `cbor:"other_addresses,omitempty"`
}

// ListAddresses returns the address of each of the collector's nodes, by slot.
func (c Collector) ListAddresses() []string { return append([]string{c.Address}, c.OtherAddresses...) }

// WithAddress returns the collector with address as its only one, which names one node in a call.
func (c Collector) WithAddress(address string) Collector {
	c.Address = address
	c.OtherAddresses = nil
	return c
}

// ListEndpoints returns the result of At for each node, by slot.
func (c Collector) ListEndpoints() (endpoints []Collector) {
	for _, address := range c.ListAddresses() {
		endpoints = append(endpoints, c.WithAddress(address))
	}
	return endpoints
}

// Generation is one set of collectors. It is immutable once it is part of a generation list.
type Generation struct {
	Name string `cbor:"name"`
	// Start is in Unix seconds. The generation runs the rounds that start from then until its successor's Start.
	Start int64 `cbor:"start"`
	// Previous is the digest of the preceding generation, and zero in the first.
	Previous codec.Digest `cbor:"previous"`
	Tally    Collector    `cbor:"tally"`
	Keepers  []Collector  `cbor:"keepers"`
	// Moved lists the keys whose addresses this generation changes. Their earlier memberships end at Start.
	Moved []identity.PublicKey `cbor:"moved,omitempty"`
	// Endorsements holds the signatures of the preceding generation's collectors, in the order of its
	// ListCollectors. An element is empty until that collector has signed.
	Endorsements [][]byte `cbor:"endorsements"`
}

// ListCollectors returns the tally followed by the keepers.
func (g *Generation) ListCollectors() []Collector {
	return append([]Collector{g.Tally}, g.Keepers...)
}

// FindKeeper returns the index of the keeper with the given key, or -1.
func (g *Generation) FindKeeper(key identity.PublicKey) int {
	return slices.IndexFunc(g.Keepers, func(keeper Collector) bool { return keeper.PublicKey == key })
}

// FindCollector returns the index in ListCollectors of the collector with the given key, or -1.
func (g *Generation) FindCollector(key identity.PublicKey) int {
	if g.Tally.PublicKey == key {
		return 0
	}
	if index := g.FindKeeper(key); index >= 0 {
		return 1 + index
	}
	return -1
}

// HasCollector reports whether key belongs to the tally or to a keeper.
func (g *Generation) HasCollector(key identity.PublicKey) bool {
	return g.Tally.PublicKey == key || g.FindKeeper(key) >= 0
}

// GetMajority returns the least number of keepers that is more than half of them.
func (g *Generation) GetMajority() int { return len(g.Keepers)/2 + 1 }

// ComputeDigest identifies the generation in every signature. It omits addresses, so that a collector can move.
func (g *Generation) ComputeDigest() codec.Digest {
	var keys []identity.PublicKey
	for _, collector := range g.ListCollectors() {
		keys = append(keys, collector.PublicKey)
	}
	return codec.HashValue([]any{g.Name, g.Start, g.Previous, keys})
}

// ComputeDigestWithMoves also tells apart two proposals that differ only in whom they move, or where to. It equals ComputeDigest
// for a generation without moves.
func (g *Generation) ComputeDigestWithMoves() codec.Digest {
	digest := g.ComputeDigest()
	for _, collector := range g.ListCollectors() {
		if slices.Contains(g.Moved, collector.PublicKey) {
			digest = codec.HashValue([]any{digest, collector.PublicKey, collector.ListAddresses()})
		}
	}
	return digest
}

// Validate checks the number of keepers, and that collectors have distinct names and keys.
func (g *Generation) Validate() error {
	if g.Name == "" {
		return errors.New("name is empty")
	}
	if count := len(g.Keepers); count < MinKeeperCount || count > MaxKeeperCount {
		return fmt.Errorf("network has %d keepers, expected %d to %d", count, MinKeeperCount, MaxKeeperCount)
	}
	collectors := g.ListCollectors()
	for index, collector := range collectors {
		if collector.Name == "" || collector.Address == "" || collector.PublicKey == (identity.PublicKey{}) {
			return fmt.Errorf("collector %d (%q) needs a name, an address and a public_key", index, collector.Name)
		}
		for _, earlier := range collectors[:index] {
			if earlier.Name == collector.Name || earlier.PublicKey == collector.PublicKey {
				return fmt.Errorf("collectors %q and %q have the same name or public_key", earlier.Name, collector.Name)
			}
		}
	}
	return nil
}

func (g *Generation) encodeEndorsedMessage() []byte {
	content := []any{g.ComputeDigest(), g.ListCollectors()}
	if len(g.Moved) > 0 {
		content = append(content, g.Moved)
	}
	return append([]byte("kalcount/v1/successor\x00"), codec.Encode(content)...)
}

// IsSameProposal reports whether an endorsement of g is also one of other. Either may be nil.
func (g *Generation) IsSameProposal(other *Generation) bool {
	return g != nil && other != nil && bytes.Equal(g.encodeEndorsedMessage(), other.encodeEndorsedMessage())
}

// Endorse returns the signature by which a collector of the preceding generation accepts g, addresses included.
func (g *Generation) Endorse(key identity.PrivateKey) []byte {
	return ed25519.Sign(key.Ed25519(), g.encodeEndorsedMessage())
}

// HasEndorsement reports whether the collector at index of previous.ListCollectors has endorsed g.
func (g *Generation) HasEndorsement(previous *Generation, index int) bool {
	key := previous.ListCollectors()[index].PublicKey
	return index < len(g.Endorsements) && ed25519.Verify(key[:], g.encodeEndorsedMessage(), g.Endorsements[index])
}

// VerifyEndorsements checks that every collector of previous has endorsed g.
func (g *Generation) VerifyEndorsements(previous *Generation) error {
	for index, collector := range previous.ListCollectors() {
		if !g.HasEndorsement(previous, index) {
			return fmt.Errorf("successor lacks a valid endorsement by %s", collector.Name)
		}
	}
	return nil
}

// FormatStart returns Start in RFC 3339 form.
func (g *Generation) FormatStart() string { return time.Unix(g.Start, 0).UTC().Format(time.RFC3339) }

// Equal reports whether both have the same name, key and addresses.
func (c Collector) Equal(other Collector) bool {
	return c.Name == other.Name && c.PublicKey == other.PublicKey && slices.Equal(c.ListAddresses(), other.ListAddresses())
}
