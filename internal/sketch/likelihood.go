package sketch

import (
	"cmp"
	"math"
	"slices"
)

const (
	// A position is the asinh of the main level's load, its sampled identifiers per bit. It is linear in a small count and
	// logarithmic in a large one. Modes of the likelihood are more than gridStep apart.
	gridStep          = 0.25
	minPosition       = -3
	positionTolerance = 1e-6
	// maxOverstatement keeps an interval's low end within 3.5 times every count that the bits do not reject. A likelihood can
	// fall slowly over several levels, without a mode.
	maxOverstatement = 1
	// At saturatedLoad, no level differs from uniform bits by a tenth of a standard deviation.
	saturatedLoad = 12
	// The prior of guessCount is a Laplace distribution with logLoadScale. maxLogLoad saturates the reserve levels.
	logLoadScale, maxLogLoad = 1.0, 8.0
	// maxSignal keeps the logarithms finite for negative counts.
	maxSignal = 1 - 1e-9
)

// observation holds the bits of one group. The signal of a level is the mean of (-1)^bit, and its expectation is
// emptySignal * exp(-load).
type observation struct {
	levels      []Level
	oneCounts   []float64
	emptySignal float64
}

// point is a position with the logarithm of its likelihood, relative to that of uniform bits.
type point struct{ position, likelihood float64 }

func (o *observation) convertToCount(position float64) float64 {
	return math.Sinh(position) / o.levels[0].GetDensity()
}

func (o *observation) computePoint(position float64) point {
	return point{position, o.computeLikelihood(position)}
}

// computeLikelihood treats the bits as independent.
func (o *observation) computeLikelihood(position float64) (likelihood float64) {
	count := o.convertToCount(position)
	for index, level := range o.levels {
		if load := count * level.GetDensity(); load < saturatedLoad {
			signal := o.emptySignal * math.Exp(-load)
			if signal > maxSignal {
				return math.Inf(-1)
			}
			likelihood += o.oneCounts[index]*math.Log1p(-signal) + (float64(level.Bits)-o.oneCounts[index])*math.Log1p(signal)
		}
	}
	return likelihood
}

// boundLikelihood returns an upper bound on the likelihood of every count: a bit with the signal s adds at most s^2/2 + s^4/5.
func (o *observation) boundLikelihood() (bound float64) {
	for index, level := range o.levels {
		signal := 1 - 2*o.oneCounts[index]/float64(level.Bits)
		bound += float64(level.Bits) * signal * signal * (0.5 + signal*signal/5)
	}
	return bound
}

// scanLikelihood returns a grid from a negative count to one that saturates every level.
func (o *observation) scanLikelihood() (grid []point) {
	minDensity := 1.0
	for _, level := range o.levels {
		minDensity = min(minDensity, level.GetDensity())
	}
	end := math.Asinh(saturatedLoad*o.levels[0].GetDensity()/minDensity) + gridStep
	for position := float64(minPosition); position < end; position += gridStep {
		grid = append(grid, o.computePoint(position))
	}
	return grid
}

// findMaximum returns the point that maximizes the likelihood less the penalty of its position.
func (o *observation) findMaximum(grid []point, computePenalty func(position float64) float64) (best point) {
	bestScore := math.Inf(-1)
	compare := func(candidate point) {
		if score := candidate.likelihood - computePenalty(candidate.position); score > bestScore {
			best = candidate
			bestScore = score
		}
	}
	for _, candidate := range grid {
		compare(candidate)
	}
	for step := gridStep / 2; step > positionTolerance; step /= 2 {
		for _, position := range [...]float64{best.position - step, best.position + step} {
			compare(o.computePoint(position))
		}
	}
	return best
}

// findInterval returns the least and the greatest count whose likelihood is at most margin below that of center, or of a
// lower mode that the bits do not reject. It thus spans every mode that is as likely. high is infinite if uniform bits are.
func (o *observation) findInterval(grid []point, center point, margin float64) (low, high float64) {
	threshold := center.likelihood - margin
	for index := 1; index+1 < len(grid) && grid[index+1].position < center.position; index++ {
		likelihood := grid[index].likelihood
		if likelihood > max(grid[index-1].likelihood, grid[index+1].likelihood, center.likelihood-rejectionMargin) {
			threshold = min(threshold, likelihood-margin)
		}
	}
	lowPosition := center.position
	highPosition := center.position
	for _, candidate := range grid {
		if candidate.likelihood >= threshold {
			lowPosition = min(lowPosition, candidate.position)
			highPosition = max(highPosition, candidate.position)
		} else if candidate.likelihood > center.likelihood-rejectionMargin {
			lowPosition = min(lowPosition, candidate.position+maxOverstatement)
		}
	}
	isInside := func(position float64) bool { return o.computeLikelihood(position) >= threshold }
	low = o.convertToCount(findBoundary(lowPosition, lowPosition-gridStep, isInside))
	if threshold <= 0 {
		return low, math.Inf(1)
	}
	return low, o.convertToCount(findBoundary(highPosition, highPosition+gridStep, isInside))
}

// findLeastCount returns the least count that the bits do not reject.
func (o *observation) findLeastCount(grid []point) float64 {
	threshold := slices.MaxFunc(grid, func(a, b point) int { return cmp.Compare(a.likelihood, b.likelihood) }).likelihood - rejectionMargin
	first := grid[slices.IndexFunc(grid, func(candidate point) bool { return candidate.likelihood >= threshold })].position
	return o.convertToCount(findBoundary(first, first-gridStep, func(position float64) bool { return o.computeLikelihood(position) >= threshold }))
}

// guessCount returns the count at the posterior mean of the logarithm of the main level's load. The prior is symmetric around the
// load 1, for which the level was allocated, so bits without information leave the allocation as it is.
func (o *observation) guessCount() float64 {
	var logLoads, scores []float64
	for logLoad := -maxLogLoad; logLoad <= maxLogLoad; logLoad += gridStep {
		logLoads = append(logLoads, logLoad)
		scores = append(scores, o.computeLikelihood(math.Asinh(math.Exp(logLoad)))-math.Abs(logLoad)/logLoadScale)
	}
	maxScore := slices.Max(scores)
	var weightSum, logLoadSum float64
	for index, score := range scores {
		weight := math.Exp(score - maxScore)
		weightSum += weight
		logLoadSum += weight * logLoads[index]
	}
	return math.Exp(logLoadSum/weightSum) / o.levels[0].GetDensity()
}

// computeInformation returns the Fisher information about count, which is the inverse of its variance with independent bits.
func (o *observation) computeInformation(count float64) (information float64) {
	for _, level := range o.levels {
		signal := o.emptySignal * math.Exp(-min(max(count, 0)*level.GetDensity(), saturatedLoad))
		slope := signal * level.GetDensity()
		information += float64(level.Bits) * slope * slope / (1 - signal*signal)
	}
	return information
}

// findBoundary bisects between inside and outside, and returns the last value for which isInside holds.
func findBoundary(inside, outside float64, isInside func(float64) bool) float64 {
	for math.Abs(outside-inside) > positionTolerance {
		if middle := (inside + outside) / 2; isInside(middle) {
			inside = middle
		} else {
			outside = middle
		}
	}
	return inside
}
