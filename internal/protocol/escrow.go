package protocol

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keyshare"
)

// EscrowKey is a public key to which a node's siblings seal its share of a round key, in case it misses the offer.
type EscrowKey struct {
	_ struct{} `cbor:",toarray"`
	// FirstRound is the earliest round for which the key may be used. The node erases the secret when it discards its
	// share of that round or a later one.
	FirstRound RoundID
	PublicKey  []byte
}

// EscrowKeySet holds the escrow keys of one round key directory.
type EscrowKeySet struct {
	_ struct{} `cbor:",toarray"`
	// Incarnation identifies the directory, and is the first incarnation of its node in every round.
	Incarnation uint64
	// Version grows with each new key.
	Version uint64
	// Keys is ordered by FirstRound.
	Keys []EscrowKey
}

// FindKey returns the latest key that may be used for a round, or nil. s may be nil.
func (s *EscrowKeySet) FindKey(id RoundID) (found *EscrowKey) {
	if s == nil {
		return nil
	}
	for index, key := range s.Keys {
		if key.FirstRound <= id {
			found = &s.Keys[index]
		}
	}
	return found
}

// SelectForRound returns s, which may be nil, without the keys that only rounds after id and its successor can use.
func (s *EscrowKeySet) SelectForRound(id RoundID) *EscrowKeySet {
	if s == nil {
		return nil
	}
	selected := *s
	selected.Keys = slices.DeleteFunc(slices.Clone(s.Keys), func(key EscrowKey) bool { return key.FirstRound > id+1 })
	return &selected
}

// Merge returns what a node knows of a slot's keys after the announcement of received, which may be a result of SelectForRound.
// It returns s, which may be nil, if received has no new key. A node erases its keys in order, so later ones remain valid.
func (s *EscrowKeySet) Merge(received *EscrowKeySet) *EscrowKeySet {
	if received == nil || len(received.Keys) == 0 {
		return s
	} else if s == nil || s.Incarnation != received.Incarnation {
		return received
	}
	isNew := func(key EscrowKey) bool {
		return !slices.ContainsFunc(s.Keys, func(known EscrowKey) bool { return bytes.Equal(known.PublicKey, key.PublicKey) })
	}
	if received.Version < s.Version || !slices.ContainsFunc(received.Keys, isNew) {
		return s
	}
	merged := *received
	last := received.Keys[len(received.Keys)-1].FirstRound
	merged.Keys = slices.Concat(received.Keys, slices.DeleteFunc(slices.Clone(s.Keys), func(key EscrowKey) bool { return key.FirstRound <= last }))
	return &merged
}

// IsLaterThan reports whether s, which may be nil, is a later set of its slot than other, which may be nil too.
func (s *EscrowKeySet) IsLaterThan(other *EscrowKeySet) bool {
	if s == nil || other == nil {
		return s != nil
	}
	return cmp.Or(cmp.Compare(s.Incarnation, other.Incarnation), cmp.Compare(s.Version, other.Version)) > 0
}

// OmitKeys returns s with the hash in place of each public key that known, which may be nil, has too.
func (s *EscrowKeySet) OmitKeys(known *EscrowKeySet) *EscrowKeySet {
	return s.replaceKeys(known, func(publicKey, hash []byte) (from, to []byte) { return publicKey, hash })
}

// RestoreKeys is the inverse of OmitKeys.
func (s *EscrowKeySet) RestoreKeys(known *EscrowKeySet) *EscrowKeySet {
	return s.replaceKeys(known, func(publicKey, hash []byte) (from, to []byte) { return hash, publicKey })
}

func (s *EscrowKeySet) replaceKeys(known *EscrowKeySet, getReplacement func(publicKey, hash []byte) (from, to []byte)) *EscrowKeySet {
	if known == nil {
		return s
	}
	replaced := *s
	replaced.Keys = slices.Clone(s.Keys)
	for _, knownKey := range known.Keys {
		hash := codec.HashBytes(knownKey.PublicKey)
		from, to := getReplacement(knownKey.PublicKey, hash[:])
		for index, key := range s.Keys {
			if bytes.Equal(key.PublicKey, from) {
				replaced.Keys[index].PublicKey = to
			}
		}
	}
	return &replaced
}

// ComputeDigest returns zero for a nil set.
func (s *EscrowKeySet) ComputeDigest() codec.Digest {
	if s == nil {
		return codec.Digest{}
	}
	return codec.HashBytes(codec.Encode(s))
}

// Escrow holds the shares that the creator of a round key has sealed to its siblings' escrow keys.
type Escrow struct {
	_         struct{} `cbor:",toarray"`
	Times     Times
	PublicKey []byte
	// Placement is the creator's. Only the incarnation that it has for a slot may open the share of that slot.
	Placement Placement
	Shares    [keyshare.NodeCount]*EscrowedShare
}

// EscrowedShare is a result of keyshare.Holder.SealEscrow.
type EscrowedShare struct {
	_ struct{} `cbor:",toarray"`
	// EscrowKey is the digest of the public key to which the share is sealed.
	EscrowKey codec.Digest
	Sealed    []byte
}
