package protocol

import (
	"reflect"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
)

// A keeper can sign its vote or release in many valid ways, and sign a receipt for each result. Two majorities may share only
// that keeper, or different nodes of another. So a collector stores an unpublished result only if the tally has attested it.
// See journal/bugs/keeper-signs-in-two-ways.md.

var attestationMessageTypes = []reflect.Type{reflect.TypeFor[*ResultReservation]()}

// ResultReservation asks a sibling, or a keeper at a majority of its nodes, to accept no other result of Round. The answer is a Confirmation.
type ResultReservation struct {
	Round   RoundID      `cbor:"round"`
	Summary codec.Digest `cbor:"summary"`
}

// SignAttestation returns the tally's statement that the result with the given summary is its only one.
func (s Scope) SignAttestation(key identity.PrivateKey, summary codec.Digest) Signature {
	return s.sign(key, purposeAttestation, summary)
}

// VerifyAttestation checks a result of SignAttestation.
func (s Scope) VerifyAttestation(summary codec.Digest, attestation Signature) error {
	return s.verify(s.Network.Tally.Name, s.Network.Tally.PublicKey, purposeAttestation, summary, attestation)
}
