package protocol

import (
	"slices"

	"github.com/kalvane/kalcount/internal/sketch"
)

// DistinctCount holds the published figures of one distinct count. Like those of estimates.go, they are not signed.
type DistinctCount struct {
	// Bins has the label of each estimate: "" for the total, and then those of the groups. Groups that can share
	// identifiers have no total.
	Bins          []string
	Estimates     []sketch.Estimate
	IsImplausible bool
}

// countSketchLevels returns the number of elements of Totals.SketchOneCounts that the first sketchCount sketches have.
func (r *Round) countSketchLevels(sketchCount int) (levelCount int) {
	for _, parameters := range r.Sketches[:sketchCount] {
		levelCount += parameters.CountLevels()
	}
	return levelCount
}

// ComputeDistinctCount returns the estimates of a distinct count. totals must have the shape of the round.
func (r *Round) ComputeDistinctCount(totals *Totals, distinctIndex int) DistinctCount {
	distinct := &r.Measurement.Distincts[distinctIndex]
	emptySignal := sketch.ComputeEmptySignal(r.Noise.FlipThresholds[distinctIndex], r.CountSlices(totals, distinct.Role))
	groups := r.Sketches[distinctIndex].EstimateGroups(distinct.GetSketchShape(), totals.SketchOneCounts[r.countSketchLevels(distinctIndex):], emptySignal)
	count := DistinctCount{Bins: distinct.ListBinNames(), Estimates: groups}
	if distinct.IsGroupedByIdentifier() {
		count.Bins = slices.Insert(count.Bins, 0, "")
		count.Estimates = slices.Insert(groups, 0, sketch.SumEstimates(groups))
	}
	count.IsImplausible = slices.ContainsFunc(count.Estimates, func(estimate sketch.Estimate) bool {
		return IsImplausible([]float64{estimate.Value}, estimate.StandardError, distinct.ExpectedTotal.ToFloat())
	})
	return count
}
