package protocol

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

const (
	// MaxResultSize bounds the encoding of a result with the largest roster, vector and number of keepers.
	MaxResultSize = 256 << 20
	// maxDeficitSigmas is how far below zero noise can take a counter. Noise exceeds it with probability below 1e-32.
	maxDeficitSigmas = 12
)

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

// Totals holds the unmasked values of a round.
type Totals struct {
	// Counters has one noisy total per bin, statistic after statistic.
	Counters []int64 `cbor:"counters"`
	// SketchOneCounts has the number of set bits of each distinct count's sketch.
	SketchOneCounts []int    `cbor:"sketch_one_counts"`
	RelayCount      int      `cbor:"relay_count"`
	IncludedCount   int      `cbor:"included_count"`
	All             Coverage `cbor:"all"`
	Guard           Coverage `cbor:"guard"`
	Exit            Coverage `cbor:"exit"`
}

// Coverage compares the weight of the included relays of a role with that of all listed relays of the role.
type Coverage struct {
	IncludedWeight uint64 `cbor:"included_weight"`
	ListedWeight   uint64 `cbor:"listed_weight"`
}

func (c *Coverage) addRelay(weight uint64, included bool) {
	c.ListedWeight += weight
	if included {
		c.IncludedWeight += weight
	}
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
	totals := computeCoverage(relays, proposal.Inclusions)
	totals.Counters, err = r.readCounters(total, totals.IncludedCount)
	if err != nil {
		return nil, err
	}
	totals.SketchOneCounts = r.countSketchBits(total)
	return &Result{Version, r.Signed, relays, proposal, votes, releases, totals}, nil
}

func computeCoverage(relays *roster.Roster, inclusions []Inclusion) Totals {
	totals := Totals{RelayCount: len(relays.Relays)}
	for index := range relays.Relays {
		relay, included := &relays.Relays[index], inclusions[index] == Included
		if included {
			totals.IncludedCount++
		}
		totals.All.addRelay(relay.Weight, included)
		if relay.Roles&roster.Guard != 0 {
			totals.Guard.addRelay(relay.Weight, included)
		}
		if relay.Roles&roster.Exit != 0 {
			totals.Exit.addRelay(relay.Weight, included)
		}
	}
	return totals
}

func (r *Round) readCounters(total vector.Vector, includedCount int) ([]int64, error) {
	counters := make([]int64, 0, r.Shape.CounterCount)
	for statisticIndex := range r.Measurement.Statistics {
		statistic := &r.Measurement.Statistics[statisticIndex]
		lowest := -maxDeficitSigmas * r.Noise.Sigma(statisticIndex, includedCount)
		for _, word := range total.Counters()[len(counters):][:statistic.BinCount()] {
			if float64(int64(word)) < lowest {
				return nil, fmt.Errorf("round %s: a total of %s is more than %d sigma below zero", r.ID, statistic.Name, maxDeficitSigmas)
			}
			counters = append(counters, int64(word))
		}
	}
	return counters, nil
}

func (r *Round) countSketchBits(total vector.Vector) []int {
	oneCounts := make([]int, len(r.Measurement.Distincts))
	words := total.Sketch()
	for index, distinct := range r.Measurement.Distincts {
		for _, word := range words[:distinct.Bits/64] {
			oneCounts[index] += bits.OnesCount64(word)
		}
		words = words[distinct.Bits/64:]
	}
	return oneCounts
}

// VerifyResult checks an encoded result against nothing but the pinned collectors. It accepts exactly one
// encoding of the totals that follow from the signed parts.
func VerifyResult(chain network.Chain, data []byte) (*Round, *Result, error) {
	var claimed Result
	if err := codec.Decode(data, &claimed); err != nil {
		return nil, nil, fmt.Errorf("not a result: %w", err)
	}
	if claimed.Version != Version {
		return nil, nil, fmt.Errorf("result has format version %d, expected %d", claimed.Version, Version)
	}
	round, err := VerifyDescriptor(chain, claimed.Descriptor)
	if err != nil {
		return nil, nil, err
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
	if result.Roster == nil || result.Proposal == nil || len(result.Votes) != keeperCount || len(result.Releases) != keeperCount {
		return fmt.Errorf("result needs a roster, a proposal, and a vote and a release of each of %d keepers", keeperCount)
	}
	if result.Roster.Digest() != r.Roster {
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
