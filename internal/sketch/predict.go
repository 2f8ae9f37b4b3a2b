package sketch

import "math"

// maxBoundProbability is the share of rounds with a lower bound above which a prediction is saturated.
const maxBoundProbability = 0.1

// PredictGroups returns the estimates of a round in which each group has its element of counts, and then their sum. Each is
// saturated if more than maxBoundProbability of such rounds would give only a lower bound.
func (p Parameters) PredictGroups(shape Shape, counts []float64, emptySignal float64) (groups []Estimate, total Estimate) {
	totalProbability := 1.0
	for index, levels := range p.ListGroups(shape) {
		o := observation{levels: levels, emptySignal: emptySignal}
		for _, level := range levels {
			o.oneCounts = append(o.oneCounts, float64(level.Bits)*(1-emptySignal*math.Exp(-counts[index]*level.GetDensity()))/2)
		}
		truth := o.computePoint(math.Asinh(counts[index] * levels[0].GetDensity()))
		probability := o.predictEstimateProbability(truth)
		totalProbability *= probability
		if probability < 1-maxBoundProbability {
			groups = append(groups, newLowerBound(0))
		} else {
			groups = append(groups, o.buildEstimate(o.scanLikelihood(), truth))
		}
	}
	if totalProbability < 1-maxBoundProbability {
		return groups, newLowerBound(0)
	}
	return groups, SumEstimates(groups)
}

// predictEstimateProbability returns the probability that estimateCount gives no lower bound. o has the mean set bits of truth.
func (o *observation) predictEstimateProbability(truth point) float64 {
	if !o.hasSignal() {
		return 0
	}
	minDeviations := math.Sqrt(2 * uniformMargin)
	if len(o.levels) == 1 {
		minDeviations = saturationDeviations
	}
	return math.Erfc((minDeviations-math.Sqrt(2*max(truth.likelihood, 0)))/math.Sqrt2) / 2
}
