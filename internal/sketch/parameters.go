package sketch

import (
	"fmt"
	"math/bits"
	"slices"
)

const (
	// FullSampleRate is the sample rate that keeps every identifier.
	FullSampleRate = 1 << 32
	// maxLevelCount bounds the levels of a group, and so the work per identifier and per estimate.
	maxLevelCount = 8
)

// Shape is what the approved measurement and the noise fix of a sketch's layout.
type Shape struct {
	// Bits is at least 64 per group. GroupCount is 1 for an ungrouped count.
	Bits, GroupCount int
	// HasDisjointHashes is set if one identifier can occur in several groups. Each value of the hash is then sampled in at
	// most one group, so that the identifier still affects at most one bit.
	HasDisjointHashes bool
	// EmptySignal is the expected result of ComputeEmptySignal, or 0 if that is unknown. Only Allocate reads it.
	EmptySignal float64
}

// Level is a range of bits of one group.
type Level struct {
	_    struct{} `cbor:",toarray"`
	Bits int
	// SampleRate is the probability that an identifier of the group maps to this level, in units of 2^-32.
	SampleRate uint64
}

// GetDensity returns the probability that an identifier of the group maps to one given bit of l.
func (l Level) GetDensity() float64 { return float64(l.SampleRate) / FullSampleRate / float64(l.Bits) }

// Parameters are the public per-round inputs of one sketch. They have no effect on privacy.
type Parameters struct {
	Salt [16]byte `cbor:"salt"`
	// SampleRate is that of the only level of an ungrouped count, which has all the bits.
	SampleRate uint64 `cbor:"sample_rate,omitempty"`
	// Groups holds the levels of each group of a grouped count. They take consecutive ranges from bit 0 on.
	Groups [][]Level `cbor:"groups,omitempty"`
}

// ListGroups returns the levels of each group, also for an ungrouped count.
func (p Parameters) ListGroups(shape Shape) [][]Level {
	if len(p.Groups) == 0 {
		return [][]Level{{{Bits: shape.Bits, SampleRate: p.SampleRate}}}
	}
	return p.Groups
}

// CountLevels returns the number of levels of all groups.
func (p Parameters) CountLevels() (levelCount int) {
	for _, levels := range p.ListGroups(Shape{}) {
		levelCount += len(levels)
	}
	return levelCount
}

// Validate returns an error unless p has the groups of shape, and its levels fit the bits and the range of the hash.
func (p Parameters) Validate(shape Shape) error {
	groups := p.ListGroups(shape)
	hasBothForms := len(p.Groups) > 0 && p.SampleRate != 0
	if len(groups) != shape.GroupCount || len(p.Groups) == 1 || hasBothForms {
		return fmt.Errorf("sketch has %d groups and the sample_rate %d, but its distinct count has %d bins", len(p.Groups), p.SampleRate, shape.GroupCount)
	}
	freeBits := shape.Bits
	freeRate := uint64(FullSampleRate)
	for groupIndex, levels := range groups {
		if len(levels) < 1 || len(levels) > maxLevelCount {
			return fmt.Errorf("sketch group %d has %d levels, expected 1 to %d", groupIndex, len(levels), maxLevelCount)
		}
		if !shape.HasDisjointHashes {
			freeRate = FullSampleRate
		}
		for _, level := range levels {
			if level.Bits < 1 || level.Bits > freeBits {
				return fmt.Errorf("sketch group %d: a level has %d bits, expected 1 to %d", groupIndex, level.Bits, freeBits)
			}
			if level.SampleRate < 1 || level.SampleRate > freeRate {
				return fmt.Errorf("sketch group %d: sample_rate is %d, expected 1 to %d", groupIndex, level.SampleRate, freeRate)
			}
			freeBits -= level.Bits
			freeRate -= level.SampleRate
		}
	}
	return nil
}

// CountOnes returns the number of set bits of each level in words, group after group.
func (p Parameters) CountOnes(shape Shape, words []uint64) (oneCounts []int) {
	bitIndex := 0
	for _, level := range slices.Concat(p.ListGroups(shape)...) {
		oneCount := 0
		for end := bitIndex + level.Bits; bitIndex < end; {
			width := min(64-bitIndex%64, end-bitIndex)
			oneCount += bits.OnesCount64(words[bitIndex/64] >> (bitIndex % 64) << (64 - width))
			bitIndex += width
		}
		oneCounts = append(oneCounts, oneCount)
	}
	return oneCounts
}

// ComputeSampleFraction returns the share of a group's identifiers that its levels sample.
func ComputeSampleFraction(levels []Level) (fraction float64) {
	for _, level := range levels {
		fraction += float64(level.SampleRate) / FullSampleRate
	}
	return fraction
}
