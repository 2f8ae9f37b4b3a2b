package protocol

import (
	"bytes"
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/roster"
)

// CollectorSet is a set of indexes into network.Generation.ListCollectors, one bit each.
type CollectorSet uint64

// Has reports whether collectorIndex is in the set.
func (s CollectorSet) Has(collectorIndex int) bool { return s>>collectorIndex&1 != 0 }

// Add puts collectorIndex in the set.
func (s *CollectorSet) Add(collectorIndex int) { *s |= 1 << collectorIndex }

// ToCollectors returns the same keepers as a set of collectors.
func (s KeeperSet) ToCollectors() CollectorSet { return CollectorSet(s) << 1 }

// Participation compares the relays of a role that have reported with the threshold for that role.
type Participation struct {
	// Role is roster.Common for all relays.
	Role          roster.Role `cbor:"role"`
	ReportedCount int         `cbor:"reported_count"`
	RequiredCount int         `cbor:"required_count"`
	// Missing concatenates the first keyPrefixSize bytes of the key of each listed relay without a report, whatever
	// its role. An aborted round keeps no roster that indexes could refer to.
	Missing []byte `cbor:"missing,omitempty"`
	// MissingConsentCount is the number of further consents that the tally's unsigned proposal needed.
	MissingConsentCount int `cbor:"missing_consent_count,omitempty"`
}

const keyPrefixSize = 8

// AddMissing records that the tally has no report of relay.
func (p *Participation) AddMissing(relay identity.PublicKey) {
	p.Missing = append(p.Missing, relay[:keyPrefixSize]...)
}

// IsMissing reports whether AddMissing has recorded relay.
func (p *Participation) IsMissing(relay identity.PublicKey) bool {
	for prefix := range slices.Chunk(p.Missing, keyPrefixSize) {
		if bytes.Equal(prefix, relay[:keyPrefixSize]) {
			return true
		}
	}
	return false
}

// String returns the form "84 reported, 102 needed".
func (p Participation) String() string {
	subject := "relays"
	if p.Role != roster.Common {
		subject = p.Role.String() + " relays"
	}
	counts := fmt.Sprintf("%s: %d reported, %d needed", subject, p.ReportedCount, p.RequiredCount)
	if p.MissingConsentCount > 0 {
		return fmt.Sprintf("%s; consents: %d missing", counts, p.MissingConsentCount)
	}
	return counts
}

// Observation is what one collector saw of a round that expired without a result. It decides nothing.
type Observation struct {
	// Unanswered holds the collectors that failed a poll of the signer in the last report_grace before the expiry.
	Unanswered CollectorSet `cbor:"unanswered"`
	// Blocked holds the keepers that answered in that time, and listed the round in KeeperStatus.BlockedRounds, and the
	// tally if each of its nodes that answered was cut off from its siblings.
	Blocked CollectorSet `cbor:"blocked,omitempty"`
	// Participation is zero unless the signer is the tally.
	Participation Participation `cbor:"participation"`
	Signature     Signature     `cbor:"signature"`
}

func (o *Observation) computeDigest() codec.Digest {
	if o.Blocked != 0 {
		return codec.HashValue([]any{o.Unanswered, o.Participation, o.Blocked})
	}
	return codec.HashValue([]any{o.Unanswered, o.Participation})
}

// Supersedes orders the observations of one collector's nodes totally. It prefers the node that saw more, because a
// node that is cut off says nothing about its collector. An unsigned observation precedes all others.
func (o *Observation) Supersedes(other *Observation) bool {
	return cmp.Or(
		cmp.Compare(len(o.Signature), len(other.Signature)),
		cmp.Compare(bits.OnesCount64(uint64(other.Unanswered)), bits.OnesCount64(uint64(o.Unanswered))),
		cmp.Compare(o.Participation.ReportedCount, other.Participation.ReportedCount),
		cmp.Compare(o.Participation.MissingConsentCount, other.Participation.MissingConsentCount),
		bytes.Compare(o.Signature, other.Signature),
	) > 0
}

// SignObservation sets a collector's signature on observation.
func (s Scope) SignObservation(key identity.PrivateKey, observation *Observation) {
	observation.Signature = s.sign(key, purposeObservation, observation.computeDigest())
}

// VerifyObservation checks the observation of the collector with the given index.
func (s Scope) VerifyObservation(collectorIndex int, observation *Observation) error {
	if collectorIndex > 0 {
		return s.verifyKeeper(collectorIndex-1, purposeObservation, observation.computeDigest(), observation.Signature)
	}
	return s.verify(s.Network.Tally.Name, s.Network.Tally.PublicKey, purposeObservation, observation.computeDigest(), observation.Signature)
}
