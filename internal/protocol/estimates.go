package protocol

import (
	"iter"
	"slices"

	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/roster"
)

// The values of this file follow from the descriptor and the totals, which are both signed. They are not signed
// themselves, because floating-point results differ between architectures.

const (
	// implausibleSigmas is how far noise can move a value. It exceeds that with probability below 1e-32.
	implausibleSigmas = 12
	// ImplausibleFactor is the multiple of expected_total above which a total is implausible.
	ImplausibleFactor = 100
)

// SplitCounters yields the index and the totals of each statistic. totals must have the shape of the round.
func (r *Round) SplitCounters(totals *Totals) iter.Seq2[int, []int64] {
	return func(yield func(int, []int64) bool) {
		counters := totals.Counters
		for index := range r.Measurement.Statistics {
			binCount := r.Measurement.Statistics[index].GetBinCount()
			if !yield(index, counters[:binCount]) {
				return
			}
			counters = counters[binCount:]
		}
	}
}

// CountSlices returns the number of slices of noise in the statistics and distinct counts with the given role.
func (r *Round) CountSlices(totals *Totals, role roster.Role) int {
	if !r.IsCurrentVersion() {
		return totals.IncludedCount
	}
	includedCounts := privacy.SliceCounts{role: totals.GetCoverage(role).IncludedCount}
	return r.Noise.CountSlices(includedCounts, len(r.RoundKeys)+1)[role]
}

// ComputeSigma returns the standard deviation of the noise in each counter of a statistic.
func (r *Round) ComputeSigma(totals *Totals, statisticIndex int) float64 {
	return r.Noise.ComputeSigma(statisticIndex, r.CountSlices(totals, r.Measurement.Statistics[statisticIndex].Role))
}

// IsImplausible reports whether noise of standard deviation sigma cannot explain the bins of a statistic: one is far below
// zero, or together they are far above expectedTotal. An expectedTotal of 0 sets no upper limit.
func IsImplausible(values []int64, sigma, expectedTotal float64) bool {
	return hasImplausibleBins(len(values), func(index int) (float64, float64) { return float64(values[index]), sigma }, expectedTotal)
}

// hasImplausibleBins is IsImplausible for bins that each have their own sigma.
func hasImplausibleBins(binCount int, getBin func(index int) (value, sigma float64), expectedTotal float64) bool {
	leastTotal := 0.0
	for index := range binCount {
		value, sigma := getBin(index)
		if value < -implausibleSigmas*sigma {
			return true
		}
		leastTotal += max(value-implausibleSigmas*sigma, 0)
	}
	return expectedTotal > 0 && leastTotal > ImplausibleFactor*expectedTotal
}

func hasDeficit(values []int64, sigma float64) bool {
	return float64(slices.Min(values)) < -implausibleSigmas*sigma
}
