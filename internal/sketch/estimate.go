package sketch

import "math"

const (
	// saturationDeviations is the least signal, in standard deviations, that yields an estimate.
	saturationDeviations = 5
	// lowerBoundDeviations is the margin of a saturated sketch's lower bound, in standard deviations.
	lowerBoundDeviations = 4
	// saturatedRateDivisor reduces the sample rate after a saturated round.
	saturatedRateDivisor = 4
	// maxRateGrowth limits the increase of the sample rate per round, so that one round with few
	// identifiers does not saturate the next.
	maxRateGrowth = 2
)

// Estimate is a distinct count.
type Estimate struct {
	// Value is not clamped: noise can make a count near zero negative.
	Value float64
	// StandardError covers noise, hash collisions and sampling. It is 0 if Saturated.
	StandardError float64
	// Saturated reports that the bits are too close to uniform. Value is then a lower bound.
	Saturated bool
}

// model relates the number of identifiers to the signal, which is the mean of (-1)^bit:
// signal = emptySignal * exp(-load), where load is the number of sampled identifiers per bit.
type model struct {
	bitCount, sampleFraction, emptySignal float64
}

func newModel(bits int, sampleRate, flipThreshold uint64, sliceCount int) model {
	flipProbability := min(math.Ldexp(float64(flipThreshold), -64), 0.5)
	return model{
		bitCount:       float64(max(bits, 1)),
		sampleFraction: float64(clampSampleRate(float64(sampleRate))) / FullSampleRate,
		emptySignal:    math.Pow(1-2*flipProbability, float64(max(sliceCount, 0))),
	}
}

func (m model) estimateFromSignal(signal float64) Estimate {
	deviation := 1 / math.Sqrt(m.bitCount) // of the signal of uniform bits
	identifiersPerLoad := m.bitCount / m.sampleFraction
	if min(signal, m.emptySignal) < saturationDeviations*deviation {
		maxSignal := max(signal, 0) + lowerBoundDeviations*deviation
		return Estimate{Value: max(0, math.Log(m.emptySignal/maxSignal)) * identifiersPerLoad, Saturated: true}
	}
	load := math.Log(m.emptySignal / signal)
	// The last factor is the negative covariance between bits: an identifier occupies at most one.
	signal = min(signal, m.emptySignal)
	variance := max(0, 1-signal*signal*(1+max(load, 0)*m.sampleFraction))
	return Estimate{
		Value:         load * identifiersPerLoad,
		StandardError: math.Sqrt(variance) * deviation / signal * identifiersPerLoad,
	}
}

// EstimateDistinct returns the number of distinct identifiers in an unmasked sketch with oneCount
// set bits, in which each of sliceCount slices flipped each bit with probability
// flipThreshold/2^64. The result is always finite.
func EstimateDistinct(oneCount, bits int, sampleRate, flipThreshold uint64, sliceCount int) Estimate {
	m := newModel(bits, sampleRate, flipThreshold, sliceCount)
	return m.estimateFromSignal(1 - 2*float64(oneCount)/m.bitCount)
}

// PredictEstimate returns what EstimateDistinct yields for the mean sketch of total identifiers.
func PredictEstimate(total float64, bits int, sampleRate, flipThreshold uint64, sliceCount int) Estimate {
	m := newModel(bits, sampleRate, flipThreshold, sliceCount)
	return m.estimateFromSignal(m.emptySignal * math.Exp(-total*m.sampleFraction/m.bitCount))
}

// ChooseSampleRate returns the rate that samples one of expectedTotal identifiers per bit, where
// the relative error is near its minimum. An unknown total, given as 0, yields FullSampleRate.
func ChooseSampleRate(bits int, expectedTotal float64) uint64 {
	if expectedTotal > float64(bits) {
		return clampSampleRate(float64(bits) / expectedTotal * FullSampleRate)
	}
	return FullSampleRate
}

// ComputeNextSampleRate returns the rate that follows a round with precedingRate. latest is the newest estimate, which may
// be of an earlier round, and latestRate the rate of that round.
func ComputeNextSampleRate(bits int, precedingRate, latestRate uint64, latest Estimate) uint64 {
	target := float64(precedingRate)
	switch {
	case latest.Saturated && latest.Value > 0:
		target = float64(latestRate) / saturatedRateDivisor
	case latest.Saturated:
		// A lower bound of 0 means that noise alone saturates the sketch, at any rate.
	default:
		// An upper estimate is the safer input, because too high a rate can lose the count.
		target = float64(ChooseSampleRate(bits, max(latest.Value, 0)+latest.StandardError))
	}
	return clampSampleRate(min(target, float64(precedingRate)*maxRateGrowth))
}

func clampSampleRate(rate float64) uint64 {
	return uint64(min(max(math.Round(rate), 1), FullSampleRate))
}
