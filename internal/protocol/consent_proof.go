package protocol

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/parallel"
	"github.com/kalvane/kalcount/internal/roster"
)

// A keeper cannot know that its machine has not been reverted since a vote, so it votes only for a proposal that has the
// relays' signed consents. See journal/bugs/reverted-keeper-gives-second-sum.md.

// ConsentSignature is a relay's signature on a commitment.
type ConsentSignature [ed25519.SignatureSize]byte

// encodeConsentMessage omits the generation, which a relay may not know yet. The commitment covers the descriptor.
func encodeConsentMessage(id RoundID, commitment Commitment) []byte {
	return slices.Concat([]byte("kalcount/v1/"+purposeConsent+"\x00"), binary.BigEndian.AppendUint64(nil, uint64(id)), commitment[:])
}

// SignConsent returns a relay's consent to the only commitment that it accepts in round id.
func SignConsent(key identity.PrivateKey, id RoundID, commitment Commitment) ConsentSignature {
	return ConsentSignature(ed25519.Sign(key.Ed25519(), encodeConsentMessage(id, commitment)))
}

// Consents holds signatures on one commitment, by the relay's index in the roster.
type Consents map[int]ConsentSignature

// ListBits returns one bit per relay, in the order of ListIncludedBits.
func (c Consents) ListBits(relayCount int) []byte {
	bits := make([]byte, (relayCount+7)/8)
	for index := range c {
		bits[index/8] |= 1 << (index % 8)
	}
	return bits
}

func hasBit(bits []byte, index int) bool {
	return index/8 < len(bits) && bits[index/8]>>(index%8)&1 != 0
}

// ConsentList is the form of Consents in a message.
type ConsentList struct {
	// Relays is in the order of ListIncludedBits. Signatures is the concatenation of one signature per bit that is set.
	Relays     []byte `cbor:"relays,omitempty"`
	Signatures []byte `cbor:"signatures,omitempty"`
}

// Encode returns the first maxCount consents whose bit is not set in omittedBits.
func (c Consents) Encode(omittedBits []byte, maxCount int) (list ConsentList) {
	indexes := slices.DeleteFunc(slices.Collect(maps.Keys(c)), func(index int) bool { return hasBit(omittedBits, index) })
	slices.Sort(indexes)
	for _, index := range indexes[:min(len(indexes), maxCount)] {
		for len(list.Relays) <= index/8 {
			list.Relays = append(list.Relays, 0)
		}
		list.Relays[index/8] |= 1 << (index % 8)
		signature := c[index]
		list.Signatures = append(list.Signatures, signature[:]...)
	}
	return list
}

// Decode returns the consents of the first relayCount relays that have a signature in l. They are not verified.
func (l ConsentList) Decode(relayCount int) Consents {
	consents := Consents{}
	for index, rest := 0, l.Signatures; index < relayCount && len(rest) >= ed25519.SignatureSize; index++ {
		if hasBit(l.Relays, index) {
			consents[index], rest = ConsentSignature(rest), rest[ed25519.SignatureSize:]
		}
	}
	return consents
}

// SelectValidConsents returns the consents of list that are their relay's signature on commitment.
func (r *Round) SelectValidConsents(relays *roster.Roster, commitment Commitment, list ConsentList) Consents {
	consents := list.Decode(len(relays.Relays))
	indexes := slices.Sorted(maps.Keys(consents))
	message := encodeConsentMessage(r.ID, commitment)
	messages := make([]identity.SignedMessage, len(indexes))
	for position, index := range indexes {
		signature := consents[index]
		messages[position] = identity.SignedMessage{Signer: relays.Relays[index].PublicKey, Message: message, Signature: signature[:]}
	}
	isValid := make([]bool, len(indexes))
	parallel.ForRanges(len(indexes), func(start, end int) { copy(isValid[start:], identity.VerifyBatch(messages[start:end])) })
	for position, index := range indexes {
		if !isValid[position] {
			delete(consents, index)
		}
	}
	return consents
}

// ConsentProof shows a keeper that the relays have consented to a proposal.
type ConsentProof struct {
	// Salt opens the commitment.
	Salt     codec.Digest `cbor:"salt"`
	Consents ConsentList  `cbor:"consents"`
	// Signature is the tally's, so that no collector stores a damaged proof in place of the intact one.
	Signature Signature `cbor:"signature"`
}

func (p *ConsentProof) computeDigest() codec.Digest {
	return codec.HashValue([]codec.Digest{p.Salt, codec.HashBytes(p.Consents.Relays), codec.HashBytes(p.Consents.Signatures)})
}

// AttachConsents sets proposal.Proof. key is the tally's.
func (r *Round) AttachConsents(key identity.PrivateKey, proposal *Proposal, consents ConsentList) {
	proof := &ConsentProof{Salt: r.deriveCommitmentSalt(key, proposal), Consents: consents}
	proof.Signature = r.sign(key, purposeConsentProof, proof.computeDigest())
	proposal.Proof = proof
}

// VerifyConsents checks that enough relays have consented to proposal, which has passed CheckInclusions.
func (r *Round) VerifyConsents(relays *roster.Roster, proposal *Proposal) error {
	if proposal.Proof == nil {
		return errors.New("proposal has no consents of relays")
	}
	thresholds, err := r.GetThresholds(relays)
	if err != nil {
		return err
	}
	consents := r.SelectValidConsents(relays, computeCommitment(proposal.Proof.Salt, proposal), proposal.Proof.Consents)
	if count := CountMissingConsents(thresholds[0], ListIncludedBits(proposal.Inclusions), consents.ListBits(len(relays.Relays))); count > 0 {
		return fmt.Errorf("proposal lacks the valid consent of %d relays", count)
	}
	return nil
}
