package protocol

import (
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
)

// PendingSet names the included relays of a pending proposal for which the tally has asked for consent. A tally that has lost its disks
// can use those consents only for the same set, and must still flag the relays with a conflict.
type PendingSet struct {
	Descriptor codec.Digest `cbor:"descriptor"`
	// Relays has one bit per listed relay, from the least significant bit of the first byte. It is empty before the pending proposal.
	Relays []byte `cbor:"relays"`
	// Conflicts has the ascending indexes of the relays of which the tally has had a ConflictNotice.
	Conflicts []int     `cbor:"conflicts,omitempty"`
	Signature Signature `cbor:"signature"`
}

// HasRelay reports whether the set includes the relay with the given index.
func (s *PendingSet) HasRelay(relayIndex int) bool {
	return relayIndex/8 < len(s.Relays) && s.Relays[relayIndex/8]>>(relayIndex%8)&1 != 0
}

func (s *PendingSet) computeDigest() codec.Digest {
	return codec.HashValue([]any{s.Descriptor, s.Relays, append([]int{}, s.Conflicts...)})
}

// ListIncludedBits returns PendingSet.Relays for inclusions.
func ListIncludedBits(inclusions []Inclusion) []byte {
	bits := make([]byte, (len(inclusions)+7)/8)
	for index, inclusion := range inclusions {
		if inclusion == Included {
			bits[index/8] |= 1 << (index % 8)
		}
	}
	return bits
}

// HasConflict reports whether Conflicts has the given index.
func (s *PendingSet) HasConflict(relayIndex int) bool {
	_, isFound := slices.BinarySearch(s.Conflicts, relayIndex)
	return isFound
}

// Covers reports whether s has every conflict of other, and has relays if other does.
func (s *PendingSet) Covers(other PendingSet) bool {
	lacksRelays := len(s.Relays) == 0 && len(other.Relays) > 0
	return !lacksRelays && !slices.ContainsFunc(other.Conflicts, func(relayIndex int) bool { return !s.HasConflict(relayIndex) })
}

// CombinePendingSets returns an unsigned set with the relays of the first of sets that has any, and the conflicts of all.
func CombinePendingSets(sets ...PendingSet) (combined PendingSet) {
	for _, set := range sets {
		if len(combined.Relays) == 0 {
			combined.Relays = set.Relays
		}
		combined.Conflicts = append(combined.Conflicts, set.Conflicts...)
	}
	slices.Sort(combined.Conflicts)
	combined.Conflicts = slices.Compact(combined.Conflicts)
	return combined
}

// SignPendingSet signs set with the tally's key.
func (s Scope) SignPendingSet(key identity.PrivateKey, set *PendingSet) {
	set.Signature = s.sign(key, purposePendingSet, set.computeDigest())
}

// VerifyPendingSet checks that the tally has signed set for this round.
func (s Scope) VerifyPendingSet(set *PendingSet) error {
	return s.verify(s.Network.Tally.Name, s.Network.Tally.PublicKey, purposePendingSet, set.computeDigest(), set.Signature)
}
