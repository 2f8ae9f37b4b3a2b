package sketch

import "math"

const (
	// intervalDeviations gives a 95% interval. z standard deviations are a difference of z^2 / 2 between log-likelihoods.
	intervalDeviations = 1.96
	// rejectionMargin is the difference of log-likelihoods that rejects a count. Noise gives it with a probability below 1e-6.
	rejectionMargin = 5 * 5 / 2.0
	// ordinaryLoad is a load of the main level that the bits must reject before an estimate may come from a reserve level.
	ordinaryLoad = 0.5
	// uniformMargin is the difference of log-likelihoods by which an estimate of several levels must exclude uniform bits.
	uniformMargin = 3 * 3 / 2.0
	// maxErrorMultiple bounds the distance from an estimate to its interval's high end, in standard errors.
	maxErrorMultiple = 3
	// saturationDeviations is the least signal, in standard deviations, of a group without identifiers and of a single level.
	saturationDeviations = 5
	// lowerBoundDeviations is the margin of the lower bound of a saturated single level or total, in standard deviations.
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
	// Saturated reports that the bits are too close to uniform to exclude a far larger count. Value is then a lower bound.
	Saturated bool
	// Significance is the number of standard deviations by which the bits exclude a count of 0. It is 0 if Saturated.
	Significance float64
	// likelyCount is the best guess for a saturated group of several levels. Only the allocation may use it.
	likelyCount float64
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
	center := ordinary
	if o.boundLikelihood() >= rejectingLikelihood {
		best := o.findMaximum(grid, func(position float64) float64 { return -math.Log(o.computeInformation(o.convertToCount(position))) / 4 })
		if best.likelihood >= rejectingLikelihood {
			center = best
		}
	}
	if _, high := o.findInterval(grid, center, uniformMargin); math.IsInf(high, 1) || !o.hasSignal() {
		bound := newLowerBound(o.findLeastCount(grid))
		bound.likelyCount = o.guessCount()
		return bound
	}
	estimate := o.buildEstimate(grid, center)
	// A continuity correction by half a set bit, which matters to a group with few of them.
	estimate.Low -= o.computeResolution() / 2
	estimate.High += o.computeResolution() / 2
	estimate.StandardError = max(estimate.StandardError, (estimate.High-estimate.Value)/maxErrorMultiple)
	if center != ordinary {
		estimate.StandardError = max(estimate.StandardError, (estimate.High-estimate.Low)/(2*intervalDeviations))
	}
	return estimate
}

// computeResolution returns the mean number of identifiers that set one bit of an empty group.
func (o *observation) computeResolution() float64 { return 2 / ComputeSampleFraction(o.levels) }

// hasSignal reports whether the levels can tell an empty group from uniform bits. It ignores the set bits, so noise cannot pass it.
func (o *observation) hasSignal() bool {
	bitCount := 0
	for _, level := range o.levels {
		bitCount += level.Bits
	}
	return o.emptySignal*math.Sqrt(float64(bitCount)) >= saturationDeviations
}

// estimateSingleLevel returns the only mode of the likelihood, which has a closed form.
func (o *observation) estimateSingleLevel(grid []point) Estimate {
	bitCount := float64(o.levels[0].Bits)
	signal := min(1-2*o.oneCounts[0]/bitCount, maxSignal*maxSignal)
	deviation := 1 / math.Sqrt(bitCount)
	if signal < saturationDeviations*deviation || !o.hasSignal() {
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
	// Without flips or set bits the information is unlimited.
	estimate := Estimate{Value: count, StandardError: max(math.Sqrt(varianceRatio/information), o.computeResolution()), Low: low, High: max(high, 0)}
	if count > 0 {
		estimate.Significance = math.Sqrt(2 * max(center.likelihood-o.computeLikelihood(0), 0))
	}
	return estimate
}

// SumEstimates returns the total of groups that share no identifier. Their errors are independent, so the distances to each
// end of the interval add in quadrature.
func SumEstimates(groups []Estimate) (total Estimate) {
	var lowDistance, highDistance float64
	for _, group := range groups {
		total.Value += group.Value
		total.StandardError = math.Hypot(total.StandardError, group.StandardError)
		total.Saturated = total.Saturated || group.Saturated
		if group.Significance > saturationDeviations {
			total.Significance = max(total.Significance, group.Significance)
		}
		lowDistance = math.Hypot(lowDistance, group.Value-group.Low)
		highDistance = math.Hypot(highDistance, group.High-group.Value)
	}
	total.Low = total.Value - lowDistance
	total.High = total.Value + highDistance
	if total.Saturated {
		return newLowerBound(total.Value - lowDistance*lowerBoundDeviations/intervalDeviations)
	}
	if total.Value > 0 {
		total.Significance = max(total.Significance, intervalDeviations*total.Value/lowDistance)
	}
	return total
}
