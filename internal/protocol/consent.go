package protocol

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/privacy"
)

// minVotingTime allows for round trips, fsyncs and clock skew, which do not shrink with a short report_grace.
const minVotingTime = 10 * time.Second

// Commitment identifies the included enrollments and the masked sum of a proposal, and reveals neither. Its second half
// authenticates the first, so that no relay can invent one. The zero value stands for none.
type Commitment = codec.Digest

// GetLastVotingTime returns the latest instant at which a proposal leaves the keepers enough time before the expiry.
// Before it, no proposal leaves the tally without the relays' consent.
func (r *Round) GetLastVotingTime() time.Time {
	grace := r.Measurement.Schedule.ReportGrace
	return r.Times.GetExpiryTime().Add(-min(max(grace/20, minVotingTime), grace/2))
}

// GetConsentCutoff returns an instant that precedes the last voting time on every machine whose clock is nearly right.
func (r *Round) GetConsentCutoff() time.Time {
	lastVotingTime := r.GetLastVotingTime()
	return lastVotingTime.Add(-r.Times.GetExpiryTime().Sub(lastVotingTime) / 2)
}

// CountRequiredConsents returns how many of includedCount included relays must consent to a proposal. all is the threshold
// of all relays. A quorum shares an honest relay with every other quorum, and with every set that may be proposed.
// A smaller set needs all of its relays, so two such sets have no honest relay in common.
func CountRequiredConsents(all privacy.Threshold, includedCount int) int {
	limit := all.ListedCount + all.ColludingCount
	return min(max(limit/2, limit-all.MinIncludedCount)+1, includedCount)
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

// ComputeCommitment returns the commitment of proposal under the tally's key.
func (r *Round) ComputeCommitment(key identity.PrivateKey, proposal *Proposal) Commitment {
	content := codec.HashValue([]codec.Digest{codec.HashBytes(proposal.Enrollments), codec.HashBytes(proposal.MaskedSum)})
	return r.authenticateCommitment(key, r.deriveSecret(key, "commitment", content[:]))
}

// IsAuthenticCommitment reports whether commitment is the result of ComputeCommitment for some proposal.
func (r *Round) IsAuthenticCommitment(key identity.PrivateKey, commitment Commitment) bool {
	expected := r.authenticateCommitment(key, commitment)
	return hmac.Equal(expected[:], commitment[:])
}

func (r *Round) authenticateCommitment(key identity.PrivateKey, commitment Commitment) Commitment {
	const halfSize = len(commitment) / 2
	tag := r.deriveSecret(key, "commitment tag", commitment[:halfSize])
	copy(commitment[halfSize:], tag[:])
	return commitment
}

// Consent is a relay's stored statement that it accepts no other commitment in a round.
type Consent struct {
	Commitment Commitment `cbor:"commitment"`
	// IsTimely is set if no earlier run of the tally can have proposed this relay's report without consent: the relay
	// consented before Round.GetConsentCutoff by its own clock, or had sent its report only to the run that asked.
	IsTimely bool `cbor:"timely,omitempty"`
}
