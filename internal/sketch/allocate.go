package sketch

import (
	"cmp"
	"math"
)

// journal/grouped-distinct-counts.md compares other values of these constants.
const (
	// bitsExponent relates a group's bits to its count. 1 would minimize the error of the total, and 0 that of the worst group.
	bitsExponent = 2.0 / 3
	// maxLogScale bounds the logarithm of the factor in that relation, for every finite count.
	maxLogScale = 500
	// maxBitsPerIdentifier comes within 1% of the least error for a given number of sampled identifiers, which takes 2 bits each.
	maxBitsPerIdentifier = 1.7
	// A main level has at least minMainBits, and enough to differ from uniform bits by minMainDeviations standard deviations.
	minMainDeviations, minMainBits = 8, 1024
	// A reserve level samples levelRatio times fewer identifiers per bit than the level before it. It has reserveShare of the
	// bits that the main level could have without maxBitsPerIdentifier, but at most maxReserveBits.
	levelRatio     = 16
	reserveShare   = 1.0 / 8
	maxReserveBits = 1024
	// saturatedGrowth is the least factor by which the expected count rises after a saturated round.
	saturatedGrowth = 4
	// maxRateGrowth limits the increase of a sample rate per round, so that rounds with few identifiers do not saturate the next.
	maxRateGrowth = 2
)

// ForecastCount returns the count to prepare for, after a round in which a group had levels and estimate.
func ForecastCount(levels []Level, estimate Estimate) float64 {
	capacity := 1 / levels[0].GetDensity()
	switch {
	case estimate.Saturated && len(levels) > 1:
		return max(estimate.likelyCount, estimate.Value)
	case estimate.Saturated && estimate.Value > 0:
		return max(saturatedGrowth*capacity, estimate.Value)
	case estimate.Saturated:
		// A lower bound of 0 means that noise alone saturates the sketch, at any rate.
		return capacity
	}
	// A count that is lost in the noise can be as large as the noise.
	return max(estimate.Value, min(estimate.StandardError, capacity))
}

// Allocate divides the bits and the hash of shape between groups with the expected counts. precedingFractions is nil, or holds
// the ComputeSampleFraction of each group in the preceding round. The result has no salt.
func Allocate(shape Shape, counts, precedingFractions []float64) (p Parameters) {
	getMaxFraction := func(groupIndex int) float64 {
		if precedingFractions == nil {
			return 1
		}
		return min(maxRateGrowth*precedingFractions[groupIndex], 1)
	}
	if shape.GroupCount == 1 {
		return Parameters{SampleRate: buildLevels(counts[0], getMaxFraction(0), shape.Bits)[0].SampleRate}
	}
	p.Groups = make([][]Level, len(counts))
	// tryAllocation sets p, and reports whether it is valid for shape.
	tryAllocation := func(shape Shape, logScale, maxFraction float64) bool {
		for index, count := range counts {
			minBits := shape.computeMinBits(count * maxFraction)
			share := min(max(math.Exp(logScale+bitsExponent*math.Log(max(count, 1))), minBits), float64(shape.Bits))
			mainBits := min(share, max(maxBitsPerIdentifier*count*maxFraction, minBits))
			reserveBits := min(reserveShare*share, maxReserveBits)
			p.Groups[index] = buildLevels(count, min(maxFraction, getMaxFraction(index)), int(mainBits), int(reserveBits), int(reserveBits))
		}
		return p.Validate(shape) == nil
	}
	sharedHashShape := shape
	sharedHashShape.HasDisjointHashes = false
	logScale := findBoundary(-maxLogScale, maxLogScale, func(logScale float64) bool { return tryAllocation(sharedHashShape, logScale, 1) })
	if !tryAllocation(shape, logScale, 1) {
		tryAllocation(shape, logScale, findBoundary(0, 1, func(maxFraction float64) bool { return tryAllocation(shape, logScale, maxFraction) }))
	}
	return p
}

// computeMinBits returns the least bits of a main level that can sample count identifiers. Such levels take at most half of the bits.
func (s Shape) computeMinBits(count float64) float64 {
	emptyBits := math.Pow(minMainDeviations/cmp.Or(s.EmptySignal, math.Inf(1)), 2)
	// This approximates the solution of bits * exp(-2 * load) = emptyBits, where the load is at most 1.
	bitCount := min(emptyBits+count, emptyBits*math.E*math.E)
	return min(max(bitCount, minMainBits), float64(s.Bits/s.GroupCount/2))
}

// buildLevels returns a main level and reserve levels with bitCounts, which together sample at most maxFraction of count identifiers.
// The main level samples at most one per bit, which minimizes the error for a given number of bits.
func buildLevels(count, maxFraction float64, bitCounts ...int) []Level {
	levels := make([]Level, len(bitCounts))
	// ends holds the cumulative sample rates, in units of the main level's density. Rounding them keeps their sum within its limit.
	ends := make([]float64, len(levels)+1)
	for index, bitCount := range bitCounts {
		levels[index].Bits = bitCount
		ends[index+1] = ends[index] + float64(bitCount)/math.Pow(levelRatio, float64(index))
	}
	rateUnit := FullSampleRate / max(count, ends[len(levels)]/maxFraction)
	for index := range levels {
		levels[index].SampleRate = uint64(max(math.Round(rateUnit*ends[index+1])-math.Round(rateUnit*ends[index]), 1))
	}
	return levels
}
