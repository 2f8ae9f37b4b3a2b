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

// ComputeEmptySignal returns the signal that a sketch without identifiers has in a result with totals.
func (r *Round) ComputeEmptySignal(totals *Totals, distinctIndex int) float64 {
	return sketch.ComputeEmptySignal(r.Noise.FlipThresholds[distinctIndex], r.CountSlices(totals, r.Measurement.Distincts[distinctIndex].Role))
}

// ComputeDistinctCount returns the estimates of a distinct count. totals must have the shape of the round.
func (r *Round) ComputeDistinctCount(totals *Totals, distinctIndex int) DistinctCount {
	distinct := &r.Measurement.Distincts[distinctIndex]
	oneCounts := totals.SketchOneCounts[r.countSketchLevels(distinctIndex):]
	groups := r.Sketches[distinctIndex].EstimateGroups(distinct.GetSketchShape(), oneCounts, r.ComputeEmptySignal(totals, distinctIndex))
	isImplausible := func(estimates ...sketch.Estimate) bool {
		getBin := func(index int) (float64, float64) { return estimates[index].Value, estimates[index].StandardError }
		return hasImplausibleBins(len(estimates), getBin, distinct.ExpectedTotal.ToFloat())
	}
	count := DistinctCount{Bins: distinct.ListBinNames(), Estimates: groups, IsImplausible: isImplausible(groups...)}
	if distinct.IsGroupedByIdentifier() {
		total := sketch.SumEstimates(groups)
		count.Bins = slices.Insert(count.Bins, 0, "")
		count.Estimates = slices.Insert(groups, 0, total)
		count.IsImplausible = count.IsImplausible || isImplausible(total)
	}
	return count
}
