package results

import (
	"math"
	"math/rand/v2"
	"testing"
)

const trialCount = 20_000

func drawInterval(random *rand.Rand, total, sigma float64) Interval {
	value := total + sigma*random.NormFloat64()
	return Interval{value, value - 1.96*sigma, value + 1.96*sigma}
}

// measureCoverage returns the share of drawn intervals that contain truth, and the share that have an estimate.
func measureCoverage(t *testing.T, truth float64, draw func(*rand.Rand) Interval) (coverage, knownShare float64) {
	random := rand.New(rand.NewPCG(1, 2))
	for range trialCount {
		interval := draw(random)
		if math.IsNaN(interval.Low) || math.IsNaN(interval.High) || interval.Low > interval.Estimate || interval.Estimate > interval.High {
			t.Fatalf("interval %+v is malformed", interval)
		}
		if interval.Low <= truth && truth <= interval.High {
			coverage += 1.0 / trialCount
		}
		if isFinite(interval.Estimate) {
			knownShare += 1.0 / trialCount
		}
	}
	return coverage, knownShare
}

func TestRatioIntervalContainsTheTruthIn95Percent(t *testing.T) {
	// The totals are in units of their noise.
	for _, totals := range [][2]float64{{1000, 1000}, {1e6, 10}, {10, 1e6}, {0, 50}, {1, 6}, {100, 6}, {100, 4}, {100, 2}, {5, 0.5}} {
		coverage, knownShare := measureCoverage(t, totals[0]/totals[1], func(random *rand.Rand) Interval {
			return divideIntervals(drawInterval(random, totals[0], 1), drawInterval(random, totals[1], 1))
		})
		t.Logf("%v: coverage %.3f, with an estimate %.3f", totals, coverage, knownShare)
		if coverage < 0.945 || totals[1] >= 6 && coverage > 0.955 {
			t.Errorf("totals %v: coverage is %.3f, expected 0.95", totals, coverage)
		}
	}
}

func TestRatioOfSkewedEstimatesKeepsItsCoverage(t *testing.T) {
	for _, logSigma := range []float64{0.02, 0.1, 0.3, 0.5} {
		drawSkewed := func(random *rand.Rand, total float64) Interval {
			logarithm := drawInterval(random, math.Log(total), logSigma)
			return Interval{math.Exp(logarithm.Estimate), math.Exp(logarithm.Low), math.Exp(logarithm.High)}
		}
		coverage, _ := measureCoverage(t, 25, func(random *rand.Rand) Interval {
			return divideIntervals(drawInterval(random, 5000, 500), drawSkewed(random, 200))
		})
		t.Logf("%v: coverage %.3f", logSigma, coverage)
		if math.Abs(coverage-0.95) > 0.01 {
			t.Errorf("logSigma %g: coverage is %.3f, expected 0.95", logSigma, coverage)
		}
	}
}

func TestRatioWithoutALimitOfAnOperand(t *testing.T) {
	infinity := math.Inf(1)
	if actual := divideIntervals(Interval{10, 8, infinity}, Interval{2, 2, 2}); actual != (Interval{5, 4, infinity}) {
		t.Errorf("ratio of an unlimited dividend is %v", actual)
	}
	if actual := divideIntervals(Interval{10, 10, 10}, Interval{2, 1, infinity}); actual != (Interval{5, 0, 10}) {
		t.Errorf("ratio of an unlimited divisor is %v", actual)
	}
}

var quantileEdges = []int64{0, 10, 20, 30, 40, 50, 60, 70, 80}

func TestQuantileIntervalContainsTheTruthWhereverItIsInItsBin(t *testing.T) {
	const sigma = 100
	for name, test := range map[string]struct {
		counts          []int64
		fraction, truth float64
	}{
		"large counts":            {[]int64{0, 1e6, 2e6, 3e6, 2e6, 1e6, 0, 0, 0, 0}, 0.5, 20.001},
		"just above an edge":      {[]int64{0, 1e6, 1e6, 2e6 + 2, 0, 0, 0, 0, 0, 0}, 0.5, 29},
		"between two modes":       {[]int64{0, 1e6, 0, 0, 0, 0, 0, 0, 1e6 + 2, 0}, 0.5, 79},
		"a tail in the noise":     {[]int64{0, 9800, 50, 40, 40, 30, 20, 10, 10, 0}, 0.99, 35},
		"counts near the noise":   {[]int64{0, 100, 100, 100, 100, 100, 100, 100, 0, 0}, 0.5, 31},
		"in the open-ended bin":   {[]int64{0, 1e6, 0, 0, 0, 0, 0, 0, 0, 1e6}, 0.9, 1e9},
		"a single event in total": {[]int64{0, 0, 1, 0, 0, 0, 0, 0, 0, 0}, 0.5, 15},
	} {
		coverage, knownShare := measureCoverage(t, test.truth, func(random *rand.Rand) Interval {
			var counts []int64
			for _, count := range test.counts {
				counts = append(counts, count+int64(math.Round(sigma*random.NormFloat64())))
			}
			return estimateQuantile(quantileEdges, counts, sigma, test.fraction)
		})
		t.Logf("%s: coverage %.3f, with an estimate %.3f", name, coverage, knownShare)
		if coverage < 0.95 {
			t.Errorf("%s: coverage is %.3f, expected at least 0.95", name, coverage)
		}
	}
}

func TestQuantileOfLargeCountsIsInterpolatedInOneBin(t *testing.T) {
	counts := []int64{0, 1e6, 4e6, 1e6, 0, 0, 0, 0, 0, 2e6}
	if actual := estimateQuantile(quantileEdges, counts, 100, 0.5); actual != (Interval{17.5, 10, 20}) {
		t.Errorf("median is %v, expected 17.5 in 10 to 20", actual)
	}
	if actual := estimateQuantile(quantileEdges, counts, 100, 0.9); !math.IsNaN(actual.Estimate) || actual.Low != 80 || isFinite(actual.High) {
		t.Errorf("quantile of the last bin is %v, expected only the lower bound 80", actual)
	}
}

func TestFormatRealInterval(t *testing.T) {
	for expected, interval := range map[string]Interval{
		"0.2500 (0.2441 to 0.2560)":              {0.25, 0.24411, 0.25591},
		"41,540 (41,280 to 41,790)":              {41536.4, 41288.4, 41784.4},
		"0.000012 (-0.000008 to 0.000033)":       {1.24e-5, -7.7e-6, 3.25e-5},
		"2.000 million (1.940 to 2.061 million)": {2e6, 1.94e6 + 0.5, 2.06e6 + 0.5},
		"2e+30 (1e+30 to 3e+30)":                 {2e30, 1e30, 3e30},
		"0.5 (0.5 to 0.5)":                       {0.5, 0.5, 0.5},
	} {
		if quantity, ends := formatRealInterval(interval, false); quantity+" ("+ends+")" != expected {
			t.Errorf("%v is %s (%s), expected %s", interval, quantity, ends, expected)
		}
	}
}
