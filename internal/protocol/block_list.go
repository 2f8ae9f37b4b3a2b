package protocol

import (
	"crypto/ed25519"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
)

// maxBlockListLength bounds what a tally can make the other collectors store and forward.
const maxBlockListLength = 1 << 16

// BlockList is one edit of a tally's blocked_relays. Every collector stores the latest, so that it outlives the tally's nodes.
type BlockList struct {
	Tally identity.PublicKey `cbor:"tally"`
	// Time orders the edits. It is in Unix milliseconds.
	Time      int64                `cbor:"time"`
	Relays    []identity.PublicKey `cbor:"relays,omitempty"`
	Signature []byte               `cbor:"signature"`
}

// SignBlockList returns the list of the tally that has key.
func SignBlockList(key identity.PrivateKey, editTime int64, relays []identity.PublicKey) BlockList {
	list := BlockList{Tally: key.Public(), Time: editTime, Relays: relays}
	list.Signature = ed25519.Sign(key.Ed25519(), list.encodeSignedMessage())
	return list
}

func (b BlockList) encodeSignedMessage() []byte {
	return append([]byte("kalcount/v1/blocked-relays\x00"), codec.Encode([]any{b.Time, append([]identity.PublicKey{}, b.Relays...)})...)
}

// IsValid checks the length of the list, and the signature of Tally.
func (b BlockList) IsValid() bool {
	return len(b.Relays) <= maxBlockListLength && ed25519.Verify(b.Tally[:], b.encodeSignedMessage(), b.Signature)
}
