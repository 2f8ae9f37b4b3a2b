// Package audit names the relays that have spoiled a published total. Each collector records its shares of noisy sums over
// random groups of relays, and only the exports of all collectors together open them. See docs/audit.md.
package audit

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/audit/projection"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/noise"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
)

// Record is all that a collector stores of a round's audit.
type Record struct {
	// Proposal is the digest of the result's proposal, which fixes the descriptor and the included set.
	Proposal codec.Digest `cbor:"proposal"`
	// Nonces holds each collector's nonce, the tally's first.
	Nonces []codec.Digest `cbor:"nonces"`
	Sums   []GroupSums    `cbor:"sums"`
}

// GroupSums holds a collector's shares of the sums of one statistic or distinct count.
type GroupSums struct {
	Name string `cbor:"name"`
	// Groups is ordered by partition and then by group. A group of which the collector lacks a relay's share has no words.
	Groups [][]uint64 `cbor:"groups,omitempty"`
	// Omission says why there are no Groups.
	Omission string `cbor:"omission,omitempty"`
	// PrivacyLoss tells the operator what opening the sums costs.
	PrivacyLoss string `cbor:"privacy_loss,omitempty"`
}

// Round is a published round.
type Round struct {
	*protocol.Round
	Relays   *roster.Roster
	Proposal *protocol.Proposal
}

// partitions divides the included relays of one segment into groups of equal size, projection.PartitionCount times.
type partitions struct {
	// members holds the roster's index of each included relay.
	members        []int
	colludingCount int
	groupCount     int
	// groups holds, for each member and partition, an index of GroupSums.Groups.
	groups [][projection.PartitionCount]int
}

// drawPartitions fails for a segment in which the sums could isolate a relay. All targets of a role share its partitions,
// so that auditing several gives no further equation on one relay.
func (r *Round) drawPartitions(role roster.Role, nonces []codec.Digest) (*partitions, error) {
	isCommitted := func(nonce, hash codec.Digest) bool { return codec.HashValue(nonce) == hash }
	if !slices.EqualFunc(nonces, r.Audit.NonceHashes, isCommitted) {
		return nil, errors.New("the nonces do not have the descriptor's nonce_hashes")
	}
	thresholds, err := r.GetThresholds(r.Relays)
	if err != nil {
		return nil, err
	}
	threshold := thresholds[slices.IndexFunc(thresholds, func(threshold privacy.Threshold) bool { return threshold.Role == role })]
	p := &partitions{colludingCount: threshold.ColludingCount}
	for index, inclusion := range r.Proposal.Inclusions {
		if inclusion == protocol.Included && r.Relays.Relays[index].Roles.Has(role) {
			p.members = append(p.members, index)
		}
	}
	if minCount := projection.CountRequiredRelays(threshold); len(p.members) < minCount {
		return nil, fmt.Errorf("%d %s are included and %d may collude, so an audit needs %d", len(p.members), threshold.FormatGroup(), p.colludingCount, minCount)
	}
	if role != roster.Common && r.SelectWithheldRoles(r.Relays, r.Proposal.Inclusions).Has(role) {
		return nil, fmt.Errorf("the result withholds the statistics of %s", threshold.FormatGroup())
	}
	p.groupCount = projection.CountGroups(len(p.members))
	p.groups = make([][projection.PartitionCount]int, len(p.members))
	random := projection.NewRandom(codec.HashValue(nonces), "partitions", string(role))
	for partition := range projection.PartitionCount {
		for member, position := range random.Perm(len(p.members)) {
			p.groups[member][partition] = partition*p.groupCount + position%p.groupCount
		}
	}
	return p, nil
}

// countGroupWords returns the length of one group's sum. Each partition has its own parities: flips are so sparse that
// eight partitions of one parity could be decoded to each relay's bit.
func countGroupWords(target *projection.Target) int {
	if target.IsSketch {
		return target.CountWords() / projection.PartitionCount
	}
	return target.CountWords()
}

// BuildRecord sums a collector's shares, which are indexed like the roster and nil where it lacks one.
func (r *Round) BuildRecord(nonces []codec.Digest, shares [][]uint64) *Record {
	record := &Record{Proposal: r.Proposal.ComputeDigest(), Nonces: nonces}
	remaining := slices.Clone(shares)
	var p *partitions
	var err error
	for index := range r.AuditTargets {
		target := &r.AuditTargets[index]
		if index == 0 || target.Role != r.AuditTargets[index-1].Role {
			p, err = r.drawPartitions(target.Role, nonces)
		}
		if err != nil {
			record.Sums = append(record.Sums, GroupSums{Name: target.Name, Omission: err.Error()})
		} else {
			record.Sums = append(record.Sums, GroupSums{Name: target.Name, Groups: p.sumGroups(target, remaining), PrivacyLoss: r.formatPrivacyLoss(target, p)})
		}
		for relayIndex, share := range remaining {
			if r.Relays.Relays[relayIndex].Roles.Has(target.Role) {
				remaining[relayIndex] = share[min(target.CountWords(), len(share)):]
			}
		}
	}
	return record
}

func (p *partitions) newSums(target *projection.Target) [][]uint64 {
	wordCount := countGroupWords(target)
	return slices.Collect(slices.Chunk(make([]uint64, projection.PartitionCount*p.groupCount*wordCount), wordCount))
}

// sumGroups takes shares that begin with the words of target.
func (p *partitions) sumGroups(target *projection.Target, shares [][]uint64) [][]uint64 {
	wordCount := countGroupWords(target)
	sums := p.newSums(target)
	for member, relayIndex := range p.members {
		share := shares[relayIndex]
		for partition, group := range p.groups[member] {
			if len(share) < target.CountWords() {
				clear(sums[group])
				sums[group] = nil
			} else if sums[group] != nil {
				target.AddWords(sums[group], share[partition*wordCount%target.CountWords():][:wordCount], false)
			}
		}
	}
	return sums
}

func (r *Round) formatPrivacyLoss(target *projection.Target, p *partitions) string {
	if target.IsSketch {
		return fmt.Sprintf("The round's epsilon for this distinct count rises from %s to %s.",
			r.Measurement.Distincts[target.Index].Epsilon, target.ComputeSketchLoss(r.Noise, len(p.members), p.colludingCount))
	}
	budget := &r.Measurement.Privacy
	rho := noise.ComputeRho(budget.Epsilon.ToFloat(), budget.Delta.ToFloat()) + target.ComputeRho(&r.Measurement)
	// The increment is one unit of the last printed digit, so that rounding keeps an upper bound.
	epsilon := noise.ComputeEpsilon(rho, budget.Delta.ToFloat()) + 0.0001
	return fmt.Sprintf("They estimate each relay's total with a standard error of about %.2g or more, and so expose any that is far greater.\n"+
		"The epsilon of the round's counters rises from %s to at most %.4f.", target.ComputeEstimateError(len(p.members), p.colludingCount), budget.Epsilon, epsilon)
}
