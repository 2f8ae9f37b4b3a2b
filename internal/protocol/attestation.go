package protocol

import (
	"reflect"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
)

// A keeper can sign its vote or release in many valid ways, and sign a receipt for each result. With an odd number of keepers,
// two majorities may share only that one. So a collector stores an unpublished result only if the tally has attested it.
// See journal/bugs/keeper-signs-in-two-ways.md.

var attestationMessageTypes = []reflect.Type{reflect.TypeFor[*ResultReservation]()}

// ResultReservation asks a node of the tally to accept no other result of Round. The answer is a Confirmation.
type ResultReservation struct {
	Round   RoundID      `cbor:"round"`
	Summary codec.Digest `cbor:"summary"`
}

// NeedsAttestation reports whether two majorities of the keepers can share only one.
func (s Scope) NeedsAttestation() bool { return len(s.Network.Keepers)%2 == 1 }

// SignAttestation returns the tally's statement that the result with the given summary is its only one.
func (s Scope) SignAttestation(key identity.PrivateKey, summary codec.Digest) Signature {
	return s.sign(key, purposeAttestation, summary)
}

// VerifyAttestation checks a result of SignAttestation.
func (s Scope) VerifyAttestation(summary codec.Digest, attestation Signature) error {
	return s.verify(s.Network.Tally.Name, s.Network.Tally.PublicKey, purposeAttestation, summary, attestation)
}
