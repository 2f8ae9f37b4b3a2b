package noise

import "math"

// MinSliceVariance is the least variance that a party adds to a counter. Below it, a sum of
// discrete Gaussians is measurably less private than one discrete Gaussian.
const MinSliceVariance = 4

// ComputeRho returns the largest rho for which the conversion of Canonne, Kamath and Steinke (2020)
// proves that rho-zCDP implies (epsilon, delta)-DP. It requires epsilon > 0 and 0 < delta < 1.
func ComputeRho(epsilon, delta float64) float64 {
	rho, _ := searchConversion(delta, func(_, candidate float64) bool { return candidate <= epsilon })
	return rho
}

// ComputeEpsilon is the inverse of ComputeRho.
func ComputeEpsilon(rho, delta float64) float64 {
	_, epsilon := searchConversion(delta, func(candidate, _ float64) bool { return candidate <= rho })
	return max(epsilon, 0)
}

// searchConversion returns the largest pair (rho, epsilon) that isAllowed accepts, among those
// whose conversion gives delta.
//
// The conversion is delta = exp((a-1)(a*rho - epsilon)) * (1 - 1/a)^a / (a-1), minimized over the
// Renyi order a. At the minimum, rho = -ln(a*delta) / (a-1)^2 and epsilon = (2a-1)*rho + ln(1 - 1/a).
// Both decrease with a, so one bisection on ln(a-1) suffices.
func searchConversion(delta float64, isAllowed func(rho, epsilon float64) bool) (rho, epsilon float64) {
	logInverseDelta := -math.Log(delta)
	low, high := -300.0, 300.0
	for range 64 {
		middle := (low + high) / 2
		excess := math.Exp(middle) // a - 1
		candidateRho := max(0, logInverseDelta-math.Log1p(excess)) / (excess * excess)
		candidateEpsilon := (2*excess+1)*candidateRho - math.Log1p(1/excess)
		if isAllowed(candidateRho, candidateEpsilon) {
			high, rho, epsilon = middle, candidateRho, candidateEpsilon
		} else {
			low = middle
		}
	}
	return rho, epsilon
}

// ComputeSumPenalty bounds the rho per counter that is lost because the noise is a sum of
// partyCount discrete Gaussians, each of at least MinSliceVariance, and not a single one.
//
// Kairouz, Liu and Steinke (2021) give 10 * sum(exp(-2 pi^2 variance k/(k+1))) over 0 < k < partyCount.
// The terms decrease, so the one at k = 2 bounds all that follow. The result counts partyCount of those, which
// also covers one more party, a collector, whose variance may be any multiple of the others'.
func ComputeSumPenalty(partyCount int) float64 {
	const exponent = -2 * math.Pi * math.Pi * MinSliceVariance
	return 10 * (math.Exp(exponent/2) + float64(partyCount)*math.Exp(exponent*2/3))
}

// ComputeFlipProbability returns the probability with which each of partyCount parties must flip
// a sketch bit so that a uniform bit and a zero bit are epsilon-indistinguishable:
// (1 - 2p)^partyCount = 1 - exp(-epsilon).
func ComputeFlipProbability(epsilon float64, partyCount int) float64 {
	// Each form of ln(1 - exp(-epsilon)) is accurate on its side of ln 2.
	logSignal := math.Log1p(-math.Exp(-epsilon))
	if epsilon < math.Ln2 {
		logSignal = math.Log(-math.Expm1(-epsilon))
	}
	return -math.Expm1(logSignal/float64(partyCount)) / 2
}

// ComputeSketchRho returns the zCDP cost of one sketch whose flips follow from ComputeFlipProbability.
//
// An identifier changes the probability of one bit being set from exp(-epsilon)/2 to 1/2. The log-likelihood ratio is
// epsilon for a set bit and -ln(2 - exp(-epsilon)) for a clear one. By Hoeffding's lemma, a ratio that stays within an
// interval of width w gives w^2/8.
func ComputeSketchRho(epsilon float64) float64 {
	width := epsilon + math.Log1p(-math.Expm1(-epsilon))
	return width * width / 8
}
