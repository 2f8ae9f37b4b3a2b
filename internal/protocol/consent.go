package protocol

import (
	"crypto/hmac"
	"crypto/sha256"
	"math/bits"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/privacy"
)

// Commitment identifies the included enrollments and the masked sum of a proposal, and reveals neither. A relay consents to one
// per round. The zero value stands for none.
type Commitment = codec.Digest

// ComputeConsentQuorum returns the number of listed relays that share an honest relay with every other quorum, and with every
// set that may be proposed. all is the threshold of all relays.
func ComputeConsentQuorum(all privacy.Threshold) int {
	limit := all.ListedCount + all.ColludingCount
	return max(limit/2, limit-all.MinIncludedCount) + 1
}

// CountMissingConsents returns the least number of further consents with which the tally may sign a proposal: it needs those of
// a quorum of the listed relays, or of all included ones. includedBits and consentBits are in the order of ListIncludedBits.
func CountMissingConsents(all privacy.Threshold, includedBits, consentBits []byte) int {
	missingInQuorum, missingIncluded := ComputeConsentQuorum(all), 0
	for index, consents := range consentBits {
		missingInQuorum -= bits.OnesCount8(consents)
		missingIncluded += bits.OnesCount8(includedBits[index] &^ consents)
	}
	return max(min(missingInQuorum, missingIncluded), 0)
}

// deriveSecret is a pseudorandom function under the tally's key.
func (r *Round) deriveSecret(key identity.PrivateKey, label string, input []byte) [32]byte {
	mac := hmac.New(sha256.New, key.Ed25519().Seed())
	mac.Write(slices.Concat([]byte("kalcount/v3/"+label+"\x00"), r.Digest[:], input))
	return [32]byte(mac.Sum(nil))
}

// DeriveTallyNoiseSeed returns the seed of the tally's top-up noise, so that the same reports give the same masked sum in
// every run. reports is a hash over the included reports' signatures, which no keeper sees and the tally erases.
func (r *Round) DeriveTallyNoiseSeed(key identity.PrivateKey, reports codec.Digest) [32]byte {
	return r.deriveSecret(key, "tally top-up", reports[:])
}

// computeContentDigest returns the digest of what a relay's consent fixes.
func (p *Proposal) computeContentDigest() codec.Digest {
	return codec.HashValue([]codec.Digest{p.Descriptor, codec.HashBytes(p.Enrollments), codec.HashBytes(p.MaskedSum)})
}

// ComputeSetDigest returns the digest of the descriptor and the included enrollments, which determine a keeper's sum.
func (p *Proposal) ComputeSetDigest() codec.Digest {
	return codec.HashValue([]codec.Digest{p.Descriptor, codec.HashBytes(p.Enrollments)})
}

// deriveCommitmentSalt returns the secret that hides the content of a proposal until the tally signs it.
func (r *Round) deriveCommitmentSalt(key identity.PrivateKey, proposal *Proposal) codec.Digest {
	content := proposal.computeContentDigest()
	return r.deriveSecret(key, "commitment", content[:])
}

func computeCommitment(salt codec.Digest, proposal *Proposal) Commitment {
	return codec.HashValue([]codec.Digest{salt, proposal.computeContentDigest()})
}

// ComputeCommitment returns the commitment of proposal under the tally's key.
func (r *Round) ComputeCommitment(key identity.PrivateKey, proposal *Proposal) Commitment {
	return computeCommitment(r.deriveCommitmentSalt(key, proposal), proposal)
}
