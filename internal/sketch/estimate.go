package sketch

import "math"

const (
	// intervalDeviations gives a 95% interval. z standard deviations are a difference of z^2 / 2 between log-likelihoods.
	intervalDeviations = 1.96
	// rejectionMargin is the difference of log-likelihoods that rejects a count. Noise gives it with a probability below 1e-6.
	rejectionMargin = 5 * 5 / 2.0
	// ordinaryLoad is a load of the main level that the bits must reject before an estimate may come from a reserve level.
	ordinaryLoad = 0.5
	// saturationDeviations is the least signal of a single level, in standard deviations, that yields an estimate.
	saturationDeviations = 5
	// lowerBoundDeviations is the margin of a saturated single level's lower bound, in standard deviations.
	lowerBoundDeviations = 4
	// minEmptySignal keeps the variance finite if the flips leave no signal.
	minEmptySignal = 1e-6
)

// Estimate is a distinct count.
type Estimate struct {
	// Value is not clamped: noise can make a count near zero negative.
	Value float64
	// StandardError covers noise, hash collisions and sampling. It is 0 if Saturated.
	StandardError float64
	// Low and High are the ends of a 95% interval, which contains Value. Only High can be infinite.
	Low, High float64
	// Saturated reports that the bits are too close to uniform. Value is then a lower bound.
	Saturated bool
}

// ComputeEmptySignal returns the expected mean of (-1)^bit of a sketch without identifiers, in which each of sliceCount slices
// flipped each bit with probability flipThreshold/2^64.
func ComputeEmptySignal(flipThreshold uint64, sliceCount int) float64 {
	signal := math.Pow(max(1-math.Ldexp(float64(flipThreshold), -63), 0), float64(sliceCount))
	return min(max(signal, minEmptySignal), maxSignal)
}

// EstimateGroups returns the number of distinct identifiers of each group. oneCounts is the result of CountOnes.
func (p Parameters) EstimateGroups(shape Shape, oneCounts []int, emptySignal float64) (estimates []Estimate) {
	for _, levels := range p.ListGroups(shape) {
		o := observation{levels: levels, emptySignal: emptySignal}
		for _, oneCount := range oneCounts[:len(levels)] {
			o.oneCounts = append(o.oneCounts, float64(oneCount))
		}
		oneCounts = oneCounts[len(levels):]
		estimates = append(estimates, o.estimateCount())
	}
	return estimates
}

// PredictGroups returns the estimates of a round in which each group has its element of counts, and the mean number of set bits.
func (p Parameters) PredictGroups(shape Shape, counts []float64, emptySignal float64) (estimates []Estimate) {
	for index, levels := range p.ListGroups(shape) {
		o := observation{levels: levels, emptySignal: emptySignal}
		for _, level := range levels {
			o.oneCounts = append(o.oneCounts, float64(level.Bits)*(1-emptySignal*math.Exp(-counts[index]*level.GetDensity()))/2)
		}
		estimate := o.estimateCount()
		if !estimate.Saturated {
			estimate = o.buildEstimate(o.scanLikelihood(), o.computePoint(math.Asinh(counts[index]*levels[0].GetDensity())))
		}
		estimates = append(estimates, estimate)
	}
	return estimates
}

func newLowerBound(count float64) Estimate {
	return Estimate{Value: max(count, 0), Low: max(count, 0), High: math.Inf(1), Saturated: true}
}

// estimateCount maximizes a penalized likelihood. Without a penalty the logarithm of a noisy signal has a bias, which adds up over
// the groups. Both penalties cancel it to first order. The linear one also ignores the modes that noise gives the reserve levels
// of a small group, at hundreds of times its count.
func (o *observation) estimateCount() Estimate {
	grid := o.scanLikelihood()
	if len(o.levels) == 1 {
		return o.estimateSingleLevel(grid)
	}
	ordinary := o.findMaximum(grid, func(position float64) float64 { return math.Sinh(position) / 2 })
	rejectingLikelihood := o.computeLikelihood(min(ordinary.position, math.Asinh(ordinaryLoad))) + rejectionMargin
	best := ordinary
	if o.boundLikelihood() >= rejectingLikelihood {
		best = o.findMaximum(grid, func(position float64) float64 { return -math.Log(o.computeInformation(o.convertToCount(position))) / 4 })
	}
	if best.likelihood < rejectingLikelihood {
		return o.buildEstimate(grid, ordinary)
	}
	estimate := o.buildEstimate(grid, best)
	if math.IsInf(estimate.High, 1) {
		return newLowerBound(estimate.Low)
	}
	estimate.StandardError = max(estimate.StandardError, (estimate.High-estimate.Low)/(2*intervalDeviations))
	return estimate
}

// estimateSingleLevel returns the only mode of the likelihood, which has a closed form.
func (o *observation) estimateSingleLevel(grid []point) Estimate {
	bitCount := float64(o.levels[0].Bits)
	signal := min(1-2*o.oneCounts[0]/bitCount, maxSignal*maxSignal)
	deviation := 1 / math.Sqrt(bitCount)
	if min(signal, o.emptySignal) < saturationDeviations*deviation {
		return newLowerBound(math.Log(o.emptySignal/(max(signal, 0)+lowerBoundDeviations*deviation)) / o.levels[0].GetDensity())
	}
	return o.buildEstimate(grid, o.computePoint(math.Asinh(math.Log(o.emptySignal/signal))))
}

// buildEstimate returns the estimate whose value is the count at center.
func (o *observation) buildEstimate(grid []point, center point) Estimate {
	count := o.convertToCount(center.position)
	information := o.computeInformation(count)
	// Bits would be independent for a Poisson number of identifiers, whose own variance is count.
	varianceRatio := 1 - max(count, 0)*information
	low, high := o.findInterval(grid, center, varianceRatio*intervalDeviations*intervalDeviations/2)
	return Estimate{Value: count, StandardError: math.Sqrt(varianceRatio / information), Low: low, High: high}
}

// SumEstimates returns the total of groups that share no identifier. Their errors are independent, so the distances to each
// end of the interval add in quadrature.
func SumEstimates(groups []Estimate) (total Estimate) {
	var lowDistance, highDistance float64
	for _, group := range groups {
		total.Value += group.Value
		total.StandardError = math.Hypot(total.StandardError, group.StandardError)
		total.Saturated = total.Saturated || group.Saturated
		lowDistance = math.Hypot(lowDistance, group.Value-group.Low)
		highDistance = math.Hypot(highDistance, group.High-group.Value)
	}
	total.Low = total.Value - lowDistance
	total.High = total.Value + highDistance
	if total.Saturated {
		return newLowerBound(total.Low)
	}
	return total
}
