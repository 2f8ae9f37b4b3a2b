package noise

import (
	"math"
	"testing"
)

func requireClose(t *testing.T, name string, actual, expected, relativeTolerance float64) {
	t.Helper()
	if !(math.Abs(actual/expected-1) <= relativeTolerance) {
		t.Errorf("%s is %.9g, expected %.9g", name, actual, expected)
	}
}

func TestComputeRhoReproducesKnownValues(t *testing.T) {
	requireClose(t, "rho at (0.3, 1e-3)", ComputeRho(0.3, 1e-3), 0.00752313, 1e-6)
	requireClose(t, "rho at (0.3, 1e-11)", ComputeRho(0.3, 1e-11), 0.00114835, 5e-6)
	requireClose(t, "rho at (1, 1e-6)", ComputeRho(1, 1e-6), 0.0243560, 3e-6)
	requireClose(t, "sigma of 1 statistic", math.Sqrt(1/(2*ComputeRho(0.3, 1e-11))), 20.866, 3e-5)
	requireClose(t, "sigma of 2000 statistics", math.Sqrt(2000/(2*ComputeRho(0.3, 1e-11))), 933, 6e-4)
}

func TestConversionMatchesGridSearchOverOrders(t *testing.T) {
	for _, epsilon := range []float64{1e-3, 0.3, 5, 100} {
		for _, delta := range []float64{1e-30, 1e-11, 1e-3, 0.1} {
			rho, minLogDelta := ComputeRho(epsilon, delta), 0.0
			for excess := 1e-3; excess < 1e7; excess *= 1.001 {
				order := 1 + excess
				minLogDelta = min(minLogDelta, excess*(order*rho-epsilon)+order*math.Log1p(-1/order)-math.Log(excess))
			}
			requireClose(t, "delta", math.Exp(minLogDelta), delta, 1e-4)
			requireClose(t, "epsilon", ComputeEpsilon(rho, delta), epsilon, 1e-10)
		}
	}
}

func TestSumPenaltyBoundsTheSeries(t *testing.T) {
	series := 0.0
	for k := 1.0; k < 100_000; k++ {
		series += 10 * math.Exp(-2*math.Pi*math.Pi*MinSliceVariance*k/(k+1))
		if penalty := ComputeSumPenalty(int(k) + 1); penalty < series || penalty > 1e-16 {
			t.Fatalf("penalty of %.0f parties is %g, expected %g to 1e-16", k+1, penalty, series)
		}
	}
	requireClose(t, "penalty of 6500 parties", ComputeSumPenalty(6500), 7.2e-17, 0.02)
}

func TestFlipProbabilityGivesEpsilon(t *testing.T) {
	for _, epsilon := range []float64{1e-3, 0.5, 1, 20} {
		for _, partyCount := range []int{1, 3, 3900} {
			probability, oddProbability := ComputeFlipProbability(epsilon, partyCount), 0.0
			for range partyCount {
				oddProbability += probability * (1 - 2*oddProbability)
			}
			requireClose(t, "log likelihood ratio of a set bit", math.Log(0.5/oddProbability), epsilon, 1e-9)
		}
	}
}

// The test computes the Renyi divergence of the one bit that an identifier changes, in both directions.
func TestSketchRhoBoundsEveryRenyiDivergence(t *testing.T) {
	for _, epsilon := range []float64{0.01, 0.1, 0.5, 1, 2, 8} {
		untouched, largestRatio := math.Exp(-epsilon)/2, 0.0
		for order := 1.001; order < 80; order *= 1.05 {
			for _, pair := range [][2]float64{{untouched, 0.5}, {0.5, untouched}} {
				p, q := pair[0], pair[1]
				divergence := math.Log(p*math.Pow(p/q, order-1)+(1-p)*math.Pow((1-p)/(1-q), order-1)) / (order - 1)
				largestRatio = max(largestRatio, divergence/order/ComputeSketchRho(epsilon))
			}
		}
		if largestRatio > 1 || epsilon <= 0.5 && largestRatio < 0.95 {
			t.Errorf("epsilon %g: the largest divergence is %.4f of the bound, expected at most 1, and near it for a small epsilon", epsilon, largestRatio)
		}
		t.Logf("epsilon %g: rho %.4g, of which the divergence reaches %.4f", epsilon, ComputeSketchRho(epsilon), largestRatio)
	}
}
