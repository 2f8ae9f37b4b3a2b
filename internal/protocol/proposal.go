package protocol

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
)

// Inclusion says whether a relay is in a round's total and, if not, why.
type Inclusion uint8

// The values of Inclusion.
const (
	NotEnrolled Inclusion = iota
	NoReport
	InvalidReport
	Included
	Conflicted
	Blocked
)

// String returns the name that results use.
func (i Inclusion) String() string {
	if i > Blocked {
		return fmt.Sprintf("inclusion(%d)", uint8(i))
	}
	return [...]string{"not_enrolled", "no_report", "invalid_report", "included", "conflict", "blocked"}[i]
}

// Proposal is the tally's statement of a round's included set. Its layout cannot list a relay twice.
type Proposal struct {
	Descriptor codec.Digest `cbor:"descriptor"`
	// Deadline is the report deadline that the tally applied, in Unix milliseconds.
	Deadline int64 `cbor:"deadline"`
	// Inclusions has one element per relay of the roster.
	Inclusions []Inclusion `cbor:"inclusions"`
	// Disputed has the ascending indexes of the included relays of which another run has had a source. The tally has learned
	// that too late to take their reports out, so the total may lack that run's events.
	Disputed []int `cbor:"disputed,omitempty"`
	// Enrollments is the concatenation of the included relays' enrollment digests, in roster order.
	Enrollments []byte `cbor:"enrollments"`
	// MaskedSum is the sum of the included relays' reports and the tally's top-up noise.
	MaskedSum []byte    `cbor:"masked_sum"`
	Signature Signature `cbor:"signature"`
	// Proof accompanies a proposal until the result, which omits it.
	Proof *ConsentProof `cbor:"proof,omitempty"`
}

// ComputeDigest returns the digest of every field but the signature and the proof.
func (p *Proposal) ComputeDigest() codec.Digest {
	fields := []any{p.Descriptor, p.Deadline, p.Inclusions, codec.HashBytes(p.Enrollments), codec.HashBytes(p.MaskedSum)}
	if len(p.Disputed) > 0 {
		fields = append(fields, p.Disputed)
	}
	return codec.HashValue(fields)
}

// ListEnrollments returns the included relays' enrollment digests, in roster order.
func (p *Proposal) ListEnrollments() []codec.Digest { return codec.SplitDigests(p.Enrollments) }

// Includes reports whether the proposal includes the relay with the given index by the given enrollment.
func (p *Proposal) Includes(relayIndex int, enrollment codec.Digest) bool {
	return relayIndex < len(p.Inclusions) && p.Inclusions[relayIndex] == Included && bytes.Contains(p.Enrollments, enrollment[:])
}

// GetMaxInclusion returns the greatest Inclusion that the round's format has.
func (r *Round) GetMaxInclusion() Inclusion {
	switch r.GetFormatVersion() {
	case 1:
		return Included
	case 2, 3:
		return Conflicted
	}
	return Blocked
}

// AllowsDisputes reports whether the round's format has Proposal.Disputed.
func (r *Round) AllowsDisputes() bool { return r.GetFormatVersion() >= 3 }

// SignProposal sets the tally's signature on proposal.
func (r *Round) SignProposal(key identity.PrivateKey, proposal *Proposal) {
	proposal.Signature = r.sign(key, purposeProposal, proposal.ComputeDigest())
}

// VerifyProposal checks the form of proposal and the tally's signature, and returns the proposal's digest.
func (r *Round) VerifyProposal(proposal *Proposal) (codec.Digest, error) {
	includedCount := 0
	for index, inclusion := range proposal.Inclusions {
		if inclusion > r.GetMaxInclusion() {
			return codec.Digest{}, fmt.Errorf("proposal has the unknown %s for relay %d", inclusion, index)
		} else if inclusion == Included {
			includedCount++
		}
	}
	previousIndex := -1
	for _, index := range proposal.Disputed {
		isInRange := index > previousIndex && index < len(proposal.Inclusions)
		if !r.AllowsDisputes() || !isInRange || proposal.Inclusions[index] != Included {
			return codec.Digest{}, fmt.Errorf("proposal disputes relay %d, expected ascending indexes of included relays, and format 3 or later", index)
		}
		previousIndex = index
	}
	switch {
	case proposal.Descriptor != r.Digest:
		return codec.Digest{}, fmt.Errorf("proposal is for descriptor %s, expected %s", proposal.Descriptor, r.Digest)
	case len(proposal.Enrollments) != includedCount*len(codec.Digest{}):
		return codec.Digest{}, fmt.Errorf("proposal has %d bytes of enrollment digests for %d included relays", len(proposal.Enrollments), includedCount)
	case len(proposal.MaskedSum) != r.Shape.GetByteCount():
		return codec.Digest{}, fmt.Errorf("masked sum has %d bytes, expected %d", len(proposal.MaskedSum), r.Shape.GetByteCount())
	}
	if proof := proposal.Proof; proof != nil {
		if err := r.verify(r.Network.Tally.Name, r.Network.Tally.PublicKey, purposeConsentProof, proof.computeDigest(), proof.Signature); err != nil {
			return codec.Digest{}, err
		}
	}
	digest := proposal.ComputeDigest()
	return digest, r.verify(r.Network.Tally.Name, r.Network.Tally.PublicKey, purposeProposal, digest, proposal.Signature)
}

// SignVote returns a keeper's vote for a proposal. The votes of all keepers are the certificate.
func (s Scope) SignVote(key identity.PrivateKey, proposal codec.Digest) Signature {
	return s.sign(key, purposeVote, proposal)
}

// VerifyVote checks one keeper's vote for a proposal.
func (s Scope) VerifyVote(keeperIndex int, proposal codec.Digest, vote Signature) error {
	return s.verifyKeeper(keeperIndex, purposeVote, proposal, vote)
}

// Release is a keeper's sum of masks over the included set, less its top-up noise.
type Release struct {
	MaskSum   []byte    `cbor:"mask_sum"`
	Signature Signature `cbor:"signature"`
}

func computeReleaseDigest(proposal codec.Digest, maskSum []byte) codec.Digest {
	return codec.HashValue([]codec.Digest{proposal, codec.HashBytes(maskSum)})
}

// SignRelease returns a keeper's release for a certified proposal.
func (s Scope) SignRelease(key identity.PrivateKey, proposal codec.Digest, maskSum []byte) *Release {
	return &Release{MaskSum: maskSum, Signature: s.sign(key, purposeRelease, computeReleaseDigest(proposal, maskSum))}
}

// VerifyRelease checks one keeper's release.
func (s Scope) VerifyRelease(keeperIndex int, proposal codec.Digest, release *Release) error {
	return s.verifyKeeper(keeperIndex, purposeRelease, computeReleaseDigest(proposal, release.MaskSum), release.Signature)
}

// AbortCause says why a keeper abandoned a round.
type AbortCause string

// The values of AbortCause.
const (
	AbortExpired  AbortCause = "expired"
	AbortKeyLost  AbortCause = "key_lost"
	AbortFollowed AbortCause = "followed"
	AbortUpgraded AbortCause = "upgraded"
	// AbortStateLost replaces any other cause if the keeper cannot tell whether it has released before it lost its state.
	AbortStateLost AbortCause = "state_lost"
)

// Abort is a keeper's promise never to release a sum for a round. An absent abort has an empty signature.
type Abort struct {
	Cause AbortCause `cbor:"cause"`
	// Unreachable is empty except in votes of protocol 1, which had no Observation.
	Unreachable KeeperSet `cbor:"unreachable"`
	// IsUnwitnessed is set if no collector is known to have run since the round's end, so that all disks may be old ones.
	IsUnwitnessed bool      `cbor:"unwitnessed,omitempty"`
	Signature     Signature `cbor:"signature"`
}

// MayFollowResult reports whether the signer cannot exclude that the round was published before its vote.
func (a *Abort) MayFollowResult() bool { return a.Cause == AbortStateLost || a.IsUnwitnessed }

func (a *Abort) computeDigest() codec.Digest {
	fields := []any{a.Cause, a.Unreachable}
	if a.IsUnwitnessed {
		fields = append(fields, true)
	}
	return codec.HashValue(fields)
}

// SignAbort sets a keeper's signature on abort.
func (s Scope) SignAbort(key identity.PrivateKey, abort *Abort) {
	abort.Signature = s.sign(key, purposeAbort, abort.computeDigest())
}

// VerifyAbort checks one keeper's abort vote.
func (s Scope) VerifyAbort(keeperIndex int, abort *Abort) error {
	if !slices.Contains([]AbortCause{AbortExpired, AbortKeyLost, AbortFollowed, AbortUpgraded, AbortStateLost}, abort.Cause) {
		return fmt.Errorf("round %s: abort vote has the unknown cause %.40q", s.ID, abort.Cause)
	}
	return s.verifyKeeper(keeperIndex, purposeAbort, abort.computeDigest(), abort.Signature)
}
