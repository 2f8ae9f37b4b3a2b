package protocol

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

// MaxResultSize bounds the encoding of a result with the largest roster, vector and number of keepers.
const MaxResultSize = 256 << 20

// Result is the self-contained record of a round. It is a pure function of its signed parts.
type Result struct {
	Version    int              `cbor:"version"`
	Descriptor SignedDescriptor `cbor:"descriptor"`
	Roster     *roster.Roster   `cbor:"roster"`
	Proposal   *Proposal        `cbor:"proposal"`
	Votes      []Signature      `cbor:"votes"`
	Releases   []*Release       `cbor:"releases"`
	Totals     Totals           `cbor:"totals"`
}

// AssembleResult cancels the masks and returns the result. The caller has verified proposal, votes and releases,
// and relays is the descriptor's roster. It fails if the set is too small or the masks do not cancel.
func (r *Round) AssembleResult(relays *roster.Roster, proposal *Proposal, votes []Signature, releases []*Release) (*Result, error) {
	if err := r.CheckInclusions(relays, proposal.Inclusions); err != nil {
		return nil, err
	}
	total, err := vector.FromBytes(r.Shape, bytes.Clone(proposal.MaskedSum))
	if err != nil {
		return nil, err
	}
	for index, release := range releases {
		maskSum, err := vector.FromBytes(r.Shape, release.MaskSum)
		if err != nil {
			return nil, fmt.Errorf("release of keeper %d: %w", index, err)
		}
		total.Subtract(maskSum)
	}
	if total.ComputeResidue() != (vector.Residue{}) {
		return nil, fmt.Errorf("round %s: the total fails its checksum, so the masks did not cancel", r.ID)
	}
	// A withheld segment is zero unless a collector has departed from the protocol, which must not give it a value.
	withheld := r.SelectWithheldRoles(relays, proposal.Inclusions)
	measurement.WithholdSegments(total, withheld)
	totals := r.computeTotals(relays, proposal.Inclusions, total)
	totals.Withheld = withheld
	totals.DisputedCount = len(proposal.Disputed)
	if err := r.checkVersionRules(relays, &totals); err != nil {
		return nil, fmt.Errorf("round %s: %w", r.ID, err)
	}
	published := *proposal
	published.Proof = nil
	return &Result{r.GetFormatVersion(), r.Signed, relays, &published, votes, releases, totals}, nil
}

// checkVersionRules makes the checks that depend on the format. Since format 2 the declared noise rests on the segments'
// counts. Format 1 refused a total that later formats publish as implausible.
func (r *Round) checkVersionRules(relays *roster.Roster, totals *Totals) error {
	if r.IsCurrentVersion() {
		thresholds, err := r.GetThresholds(relays)
		return cmp.Or(err, r.Noise.CheckCounts(thresholds))
	}
	for index, values := range r.SplitCounters(totals) {
		if hasDeficit(values, r.ComputeSigma(totals, index)) {
			return fmt.Errorf("a total of %s is more than %d sigma below zero", r.Measurement.Statistics[index].Name, implausibleSigmas)
		}
	}
	return nil
}

// VerifyResult checks an encoded result against nothing but the pinned collectors. It accepts exactly one
// encoding of the totals that follow from the signed parts.
func VerifyResult(generations network.Generations, data []byte) (*Round, *Result, error) {
	var claimed Result
	if err := codec.Decode(data, &claimed); err != nil {
		return nil, nil, fmt.Errorf("not a result: %w", err)
	}
	if claimed.Version < 1 || claimed.Version > FormatVersion {
		return nil, nil, fmt.Errorf("result has format version %d, expected 1 to %d", claimed.Version, FormatVersion)
	}
	round, err := VerifyDescriptor(generations, claimed.Descriptor)
	if err != nil {
		return nil, nil, err
	}
	if claimed.Version != round.GetFormatVersion() {
		return nil, nil, fmt.Errorf("result has format version %d, but its descriptor has version %d", claimed.Version, round.GetFormatVersion())
	}
	if err := round.verifySignedParts(&claimed); err != nil {
		return nil, nil, err
	}
	result, err := round.AssembleResult(claimed.Roster, claimed.Proposal, claimed.Votes, claimed.Releases)
	if err != nil {
		return nil, nil, err
	}
	if !result.hasEncoding(data) {
		return nil, nil, fmt.Errorf("round %s: the totals or their encoding do not follow from the signed parts", round.ID)
	}
	return round, result, nil
}

func (r *Round) verifySignedParts(result *Result) error {
	keeperCount := len(r.Network.Keepers)
	hasEveryKeeper := len(result.Votes) == keeperCount && len(result.Releases) == keeperCount
	if result.Roster == nil || result.Proposal == nil || !hasEveryKeeper {
		return fmt.Errorf("result needs a roster, a proposal, and a vote and a release of each of %d keepers", keeperCount)
	}
	if result.Roster.ComputeDigest() != r.Roster {
		return errors.New("roster does not match the descriptor")
	}
	proposal, err := r.VerifyProposal(result.Proposal)
	if err != nil {
		return err
	}
	for index, vote := range result.Votes {
		if err := r.VerifyVote(index, proposal, vote); err != nil {
			return err
		}
	}
	return r.VerifyReleases(proposal, result.Releases)
}

// VerifyReleases checks that releases holds each keeper's release for a proposal.
func (s Scope) VerifyReleases(proposal codec.Digest, releases []*Release) error {
	for index := range max(len(s.Network.Keepers), len(releases)) {
		if index >= len(releases) || releases[index] == nil {
			return fmt.Errorf("release of keeper %d is missing", index)
		}
		if err := s.VerifyRelease(index, proposal, releases[index]); err != nil {
			return err
		}
	}
	return nil
}
