package results

import (
	"math/rand/v2"
	"testing"
)

func compareTotals(sigma float64, total int64, earlierTotals ...int64) Comparison {
	var earlier []Value
	for _, other := range earlierTotals {
		earlier = append(earlier, new(Statistic).newCounterValue(other, sigma))
	}
	return compareValues(new(Statistic).newCounterValue(total, sigma), earlier)
}

func TestAnomalyNeedsAFactorOfThreeBeyondTheInterval(t *testing.T) {
	for total, expected := range map[int64]bool{
		30_000: false, 90_000: false, 90_015: false, 90_100: true, 210_000: true, 10_000: false, 9_990: false, 9_950: true, -25: true,
	} {
		// The outlier does not move the median.
		if comparison := compareTotals(10, total, 29_000, 9e9, 30_000); comparison.IsAnomalous != expected || comparison.Median != 30_000 {
			t.Errorf("total %d gives %+v, expected anomalous: %t", total, comparison, expected)
		}
	}
	if comparison := compareTotals(10, 1e9, 30_000, 30_000); comparison != (Comparison{}) {
		t.Errorf("two earlier totals give %+v, expected no comparison", comparison)
	}
}

func TestNoiseAloneIsNoAnomaly(t *testing.T) {
	const sigma = 1000
	random := rand.New(rand.NewPCG(3, 4))
	for trial := range 500_000 {
		totals := make([]int64, RecentRoundCount+1)
		for index := range totals {
			totals[index] = int64(sigma * (float64(trial%10) + random.NormFloat64()))
		}
		if compareTotals(sigma, totals[0], totals[1:]...).IsAnomalous {
			t.Fatalf("total %d is anomalous after %v", totals[0], totals[1:])
		}
	}
}
