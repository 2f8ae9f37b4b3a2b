// Package protocol defines the messages of a round, their signatures, and the verification of results.
// It does no I/O. docs/protocol.md is its specification.
package protocol

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
)

// Signature is an Ed25519 signature. In a list that is indexed by signer, an absent signature is empty.
type Signature = []byte

// purpose separates the domains of the signatures that one key makes.
type purpose string

const (
	purposeDescriptor   purpose = "descriptor"
	purposeEnrollment   purpose = "enrollment"
	purposeReport       purpose = "report"
	purposePendingSet   purpose = "draft-set"
	purposeConsent      purpose = "consent"
	purposeConsentProof purpose = "consent-proof"
	purposeProposal     purpose = "proposal"
	purposeVote         purpose = "vote"
	purposeRelease      purpose = "release"
	purposeReceipt      purpose = "receipt"
	purposeAttestation  purpose = "attestation"
	purposeAbort        purpose = "abort"
	purposeObservation  purpose = "observation"
)

// Scope binds signatures to one round of one generation of a network.
type Scope struct {
	ID      RoundID
	Network *network.Generation

	networkDigest codec.Digest
}

// NewScope returns the scope of round id.
func NewScope(generations network.Generations, id RoundID) Scope {
	generation := generations.FindByRoundStart(int64(id))
	return Scope{ID: id, Network: generation, networkDigest: generation.ComputeDigest()}
}

// BelongsTo reports whether chain assigns the round to the scope's generation.
func (s Scope) BelongsTo(generations network.Generations) bool {
	generation := generations.FindByRoundStart(int64(s.ID))
	return generation == s.Network || generation.ComputeDigest() == s.networkDigest
}

func (s Scope) encodeSignedMessage(purpose purpose, payload codec.Digest) []byte {
	return slices.Concat([]byte("kalcount/v1/"+purpose+"\x00"), s.networkDigest[:],
		binary.BigEndian.AppendUint64(nil, uint64(s.ID)), payload[:])
}

func (s Scope) sign(key identity.PrivateKey, purpose purpose, payload codec.Digest) Signature {
	return ed25519.Sign(key.Ed25519(), s.encodeSignedMessage(purpose, payload))
}

func (s Scope) verify(signerName string, key identity.PublicKey, purpose purpose, payload codec.Digest, signature Signature) error {
	if !ed25519.Verify(key[:], s.encodeSignedMessage(purpose, payload), signature) {
		return s.newSignatureError(signerName, purpose)
	}
	return nil
}

func (s Scope) newSignatureError(signerName string, purpose purpose) error {
	return fmt.Errorf("round %s: %s signature of %s is missing or invalid", s.ID, purpose, signerName)
}

func (s Scope) verifyKeeper(keeperIndex int, purpose purpose, payload codec.Digest, signature Signature) error {
	if keeperIndex >= len(s.Network.Keepers) {
		return fmt.Errorf("round %s: %s signature of keeper %d, but the network has %d keepers", s.ID, purpose, keeperIndex, len(s.Network.Keepers))
	}
	keeper := s.Network.Keepers[keeperIndex]
	return s.verify(keeper.Name, keeper.PublicKey, purpose, payload, signature)
}

// KeeperSet is a set of keeper indexes, one bit each.
type KeeperSet uint32

// Has reports whether keeperIndex is in the set.
func (s KeeperSet) Has(keeperIndex int) bool { return s>>keeperIndex&1 != 0 }

// Add puts keeperIndex in the set.
func (s *KeeperSet) Add(keeperIndex int) { *s |= 1 << keeperIndex }

// Remove removes the keeper with the given index.
func (s *KeeperSet) Remove(keeperIndex int) { *s &^= 1 << keeperIndex }

// GetAllKeepers returns the set of all keepers of the scope.
func (s Scope) GetAllKeepers() KeeperSet { return KeeperSet(uint64(1)<<len(s.Network.Keepers) - 1) }

// CollectSigners returns the indexes of the signatures that are present.
func CollectSigners(signatures []Signature) (signers KeeperSet) {
	for index, signature := range signatures {
		if len(signature) > 0 {
			signers.Add(index)
		}
	}
	return signers
}
