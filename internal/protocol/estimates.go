package protocol

import (
	"iter"
	"slices"

	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/sketch"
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
	includedCounts := privacy.SliceCounts{0: totals.IncludedCount, roster.Guard: totals.Guard.IncludedCount, roster.Exit: totals.Exit.IncludedCount}
	return r.Noise.CountSlices(includedCounts, len(r.RoundKeys)+1)[role]
}

// ComputeSigma returns the standard deviation of the noise in each counter of a statistic.
func (r *Round) ComputeSigma(totals *Totals, statisticIndex int) float64 {
	return r.Noise.ComputeSigma(statisticIndex, r.CountSlices(totals, r.Measurement.Statistics[statisticIndex].Role))
}

// EstimateDistinct returns the value of a distinct count.
func (r *Round) EstimateDistinct(totals *Totals, distinctIndex int) sketch.Estimate {
	distinct := &r.Measurement.Distincts[distinctIndex]
	return sketch.EstimateDistinct(totals.SketchOneCounts[distinctIndex], distinct.Bits,
		r.Sketches[distinctIndex].SampleRate, r.Noise.FlipThresholds[distinctIndex], r.CountSlices(totals, distinct.Role))
}

// ChooseNextSampleRate returns the sample rate of a distinct count in a later round, whose predecessor has precedingRate.
// An implausible estimate leaves the rate as it is, or one relay could lower it until nothing is sampled.
func (r *Round) ChooseNextSampleRate(totals *Totals, distinctIndex int, precedingRate uint64) uint64 {
	if r.IsDistinctImplausible(totals, distinctIndex) {
		return precedingRate
	}
	return sketch.ComputeNextSampleRate(r.Measurement.Distincts[distinctIndex].Bits, precedingRate, r.Sketches[distinctIndex].SampleRate, r.EstimateDistinct(totals, distinctIndex))
}

// IsDistinctImplausible is IsImplausible for the estimate of a distinct count, or for its lower bound.
func (r *Round) IsDistinctImplausible(totals *Totals, distinctIndex int) bool {
	estimate := r.EstimateDistinct(totals, distinctIndex)
	return IsImplausible([]float64{estimate.Value}, estimate.StandardError, r.Measurement.Distincts[distinctIndex].ExpectedTotal.Float())
}

// IsImplausible reports whether noise of standard deviation sigma cannot explain the bins of a statistic, or a distinct
// count: one is far below zero, or together they are far above expectedTotal. An expectedTotal of 0 sets no upper limit.
func IsImplausible[Value int64 | float64](values []Value, sigma, expectedTotal float64) bool {
	leastTotal := 0.0
	for _, value := range values {
		leastTotal += max(float64(value)-implausibleSigmas*sigma, 0)
	}
	return hasDeficit(values, sigma) || expectedTotal > 0 && leastTotal > ImplausibleFactor*expectedTotal
}

func hasDeficit[Value int64 | float64](values []Value, sigma float64) bool {
	return float64(slices.Min(values)) < -implausibleSigmas*sigma
}
