package oracle

import (
	"math"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/sketch"
)

const (
	// maxDistinctDeviations is the largest accepted error of a distinct count, in declared standard errors. A normal
	// error exceeds it with probability 4e-8.
	maxDistinctDeviations = 5.5
	// maxLevelDeviations gives the set bits of 750 levels together about that probability.
	maxLevelDeviations = 6.5
)

// DistinctAnswer compares one estimate of a grouped count with the clients of the included relays.
type DistinctAnswer struct {
	Bin           string  `json:"bin"`
	True          float64 `json:"true"`
	Estimate      float64 `json:"estimate"`
	StandardError float64 `json:"standard_error"`
	// IsCovered reports whether the 95% interval contains True.
	IsCovered bool `json:"covered"`
}

// checkDistinctCount checks the workload's only distinct count. clientCounts has the true count of each of its bins.
func (o *oracle) checkDistinctCount(summary *RoundSummary, round *protocol.Round, totals *protocol.Totals, clientCounts []float64) {
	name := round.Measurement.Distincts[0].Name
	published := round.ComputeDistinctCount(totals, 0)
	total := published.Estimates[0]
	clientCount := 0.0
	for _, count := range clientCounts {
		clientCount += count
	}
	summary.Answers = append(summary.Answers, Answer{name, "", clientCount, total.Value, total.StandardError})
	deviation := math.Abs(total.Value - clientCount)
	switch {
	case len(clientCounts) > 1:
		o.checkLevels(summary, round, totals, clientCounts)
		o.checkIntervals(summary, published, append([]float64{clientCount}, clientCounts...))
	case total.Saturated && total.Value > clientCount:
		o.addViolation(summary, "%s is saturated with the lower bound %.0f, above the true count %.0f", name, total.Value, clientCount)
	case !total.Saturated && deviation > maxDistinctDeviations*total.StandardError:
		o.addViolation(summary, "%s is %.0f with standard error %.0f, but the true count is %.0f", name, total.Value, total.StandardError, clientCount)
	}
	if !total.Saturated && clientCount > 0 {
		summary.DistinctRelativeError = new(deviation / clientCount)
	}
}

// checkLevels compares the set bits of each level with the true counts. Unlike the estimates of small groups, they are about normal.
func (o *oracle) checkLevels(summary *RoundSummary, round *protocol.Round, totals *protocol.Totals, clientCounts []float64) {
	distinct := &round.Measurement.Distincts[0]
	oneCounts := totals.SketchOneCounts
	emptySignal := sketch.ComputeEmptySignal(round.Noise.FlipThresholds[0], round.CountSlices(totals, distinct.Role))
	for groupIndex, bin := range distinct.ListBinNames() {
		for levelIndex, level := range round.Sketches[0].Groups[groupIndex] {
			expected := float64(level.Bits) * (1 - emptySignal*math.Exp(-clientCounts[groupIndex]*level.GetDensity())) / 2
			if math.Abs(float64(oneCounts[0])-expected) > maxLevelDeviations*math.Sqrt(float64(level.Bits))/2 {
				o.addViolation(summary, "%s, bin %q, level %d has %d set bits of %d, expected about %.0f for %.0f clients",
					distinct.Name, bin, levelIndex, oneCounts[0], level.Bits, expected, clientCounts[groupIndex])
				return
			}
			oneCounts = oneCounts[1:]
		}
	}
}

// checkIntervals records each estimate beside its element of trueCounts, and requires that about 95% of the intervals contain those.
func (o *oracle) checkIntervals(summary *RoundSummary, published protocol.DistinctCount, trueCounts []float64) {
	missCount := 0.0
	for index, estimate := range published.Estimates {
		bin := published.Bins[index]
		trueCount := trueCounts[index]
		isCovered := estimate.Low <= trueCount && trueCount <= estimate.High
		summary.Distinct = append(summary.Distinct, DistinctAnswer{bin, trueCount, math.Round(estimate.Value), math.Round(estimate.StandardError), isCovered})
		if !isCovered {
			missCount++
		}
		if bin != "" && !estimate.Saturated && estimate.StandardError <= 0.1*estimate.Value {
			summary.PreciseGroupCount++
		}
	}
	// The square root of a count of rare events has a standard deviation of 1/2.
	if math.Sqrt(missCount) > math.Sqrt(0.05*float64(len(trueCounts)))+maxDistinctDeviations/2 {
		o.addViolation(summary, "%.0f of %d intervals of the distinct count miss the true count, expected 5%%", missCount, len(trueCounts))
	}
}

// MeasureAccuracy returns the share of answers whose interval contains the true count, and the root mean square of their errors in
// standard errors. A lower bound has no standard error.
func MeasureAccuracy(answers []DistinctAnswer) (coverage, errorRatio float64) {
	var squareSum, estimateCount float64
	for _, answer := range answers {
		if answer.IsCovered {
			coverage += 1 / float64(len(answers))
		}
		if answer.StandardError > 0 {
			score := (answer.Estimate - answer.True) / answer.StandardError
			squareSum += score * score
			estimateCount++
		}
	}
	return coverage, math.Sqrt(squareSum / estimateCount)
}
