// Package network defines the pinned collectors of a network and how one set of them succeeds another.
package network

import (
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

// At returns the collector with address as its only one, which names one node in a call.
func (c Collector) At(address string) Collector {
	c.Address, c.OtherAddresses = address, nil
	return c
}

// Generation is one set of collectors. It is immutable once it is part of a chain.
type Generation struct {
	Name string `cbor:"name"`
	// Start is in Unix seconds. The generation runs the rounds that start from then until its successor's Start.
	Start int64 `cbor:"start"`
	// Previous is the digest of the preceding generation, and zero in the first.
	Previous codec.Digest `cbor:"previous"`
	Tally    Collector    `cbor:"tally"`
	Keepers  []Collector  `cbor:"keepers"`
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
	return slices.IndexFunc(g.ListCollectors(), func(collector Collector) bool { return collector.PublicKey == key })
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
	return append([]byte("kalcount/v1/successor\x00"), codec.Encode([]any{g.ComputeDigest(), g.ListCollectors()})...)
}

// Endorse returns the signature by which a collector of the preceding generation accepts g, addresses included.
func (g *Generation) Endorse(key identity.PrivateKey) []byte {
	return ed25519.Sign(key.Ed25519(), g.encodeEndorsedMessage())
}

// VerifyEndorsements checks that every collector of previous has endorsed g.
func (g *Generation) VerifyEndorsements(previous *Generation) error {
	message := g.encodeEndorsedMessage()
	for index, collector := range previous.ListCollectors() {
		if index >= len(g.Endorsements) || !ed25519.Verify(collector.PublicKey[:], message, g.Endorsements[index]) {
			return fmt.Errorf("successor lacks a valid endorsement by %s", collector.Name)
		}
	}
	return nil
}

// Chain lists the generations of a network, oldest first. It is never empty.
type Chain []*Generation

// At returns the generation that runs the round with the given start time.
func (c Chain) At(roundStart int64) *Generation {
	index := len(c) - 1
	for index > 0 && c[index].Start > roundStart {
		index--
	}
	return c[index]
}

// IsIncoming reports whether rounds do not need the collector with key yet: the first generation that lists it starts over two
// rounds after now, and so cannot be described.
func (c Chain) IsIncoming(key identity.PublicKey, now time.Time, roundDuration time.Duration) bool {
	index := slices.IndexFunc(c, func(generation *Generation) bool { return generation.HasCollector(key) })
	return index > 0 && c[index].Start > now.Add(2*roundDuration).Unix()
}

// FindCollector returns the entry of key that applies at a Unix time: that of the latest started generation that lists it,
// or else of the first one that does, or else the zero value.
func (c Chain) FindCollector(key identity.PublicKey, now int64) (collector Collector) {
	for _, generation := range c {
		if index := generation.FindCollector(key); index >= 0 && (generation.Start <= now || collector.Name == "") {
			collector = generation.ListCollectors()[index]
		}
	}
	return collector
}

// WithEndorsed returns the chain with each generation that is not fully endorsed replaced by its counterpart in other, if
// that is.
func (c Chain) WithEndorsed(other Chain) Chain {
	merged := c
	for index := 1; index < min(len(c), len(other)) && c[index].ComputeDigest() == other[index].ComputeDigest(); index++ {
		if c[index].VerifyEndorsements(c[index-1]) != nil && other[index].VerifyEndorsements(other[index-1]) == nil {
			merged = slices.Clone(merged)
			merged[index] = other[index]
		}
	}
	return merged
}

// GetLatest returns the last generation, which may not have started yet.
func (c Chain) GetLatest() *Generation { return c[len(c)-1] }

// Append returns a new chain that ends in successor. It does not check endorsements: a file that the operator
// installed needs none, and a successor received from a peer must pass VerifyEndorsements first.
func (c Chain) Append(successor *Generation) (Chain, error) {
	if err := successor.Validate(); err != nil {
		return nil, err
	}
	if successor.Previous != c.GetLatest().ComputeDigest() {
		return nil, errors.New("successor does not continue the latest generation")
	}
	if successor.Start <= c.GetLatest().Start {
		return nil, fmt.Errorf("successor starts at %d, not after its predecessor at %d", successor.Start, c.GetLatest().Start)
	}
	return append(slices.Clone(c), successor), nil
}

// Equal reports whether both have the same name, key and addresses.
func (c Collector) Equal(other Collector) bool {
	return c.Name == other.Name && c.PublicKey == other.PublicKey && slices.Equal(c.ListAddresses(), other.ListAddresses())
}
