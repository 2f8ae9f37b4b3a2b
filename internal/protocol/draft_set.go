package protocol

import (
	"errors"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
)

// DraftSet names the included relays of a draft for which the tally has asked for consent. A tally that has lost its disks
// can use those consents only for the same set.
type DraftSet struct {
	Descriptor codec.Digest `cbor:"descriptor"`
	// Relays has one bit per listed relay, from the least significant bit of the first byte.
	Relays []byte `cbor:"relays"`
	// Conflicts has the ascending indexes of the relays of which the tally has had a ConflictNotice.
	Conflicts []int     `cbor:"conflicts,omitempty"`
	Signature Signature `cbor:"signature"`
}

// HasRelay reports whether the set includes the relay with the given index.
func (s *DraftSet) HasRelay(relayIndex int) bool {
	return relayIndex/8 < len(s.Relays) && s.Relays[relayIndex/8]>>(relayIndex%8)&1 != 0
}

func (s *DraftSet) computeDigest() codec.Digest {
	return codec.HashValue([]any{s.Descriptor, s.Relays, append([]int{}, s.Conflicts...)})
}

// NewDraftSet returns the unsigned set of the relays that inclusions includes.
func (r *Round) NewDraftSet(inclusions []Inclusion) *DraftSet {
	set := &DraftSet{Descriptor: r.Digest, Relays: make([]byte, (len(inclusions)+7)/8)}
	for index, inclusion := range inclusions {
		if inclusion == Included {
			set.Relays[index/8] |= 1 << (index % 8)
		}
	}
	return set
}

// SignDraftSet signs set with the tally's key.
func (r *Round) SignDraftSet(key identity.PrivateKey, set *DraftSet) {
	set.Signature = r.sign(key, purposeDraftSet, set.computeDigest())
}

// VerifyDraftSet checks that the tally has signed set for this descriptor.
func (r *Round) VerifyDraftSet(set *DraftSet) error {
	if set.Descriptor != r.Digest {
		return errors.New("the draft set belongs to another descriptor")
	}
	return r.verify(r.Network.Tally.Name, r.Network.Tally.PublicKey, purposeDraftSet, set.computeDigest(), set.Signature)
}
