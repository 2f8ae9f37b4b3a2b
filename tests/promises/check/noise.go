package check

import (
	"fmt"
	"math"
	"slices"

	"github.com/kalvane/kalcount/tests/harness/api"
	"github.com/kalvane/kalcount/tests/promises/record"
)

// Each of the five tests of a round fails falsely with probability of about 2e-9 or less, so the 60
// rounds of a default run stay below 1e-6 together.
const (
	maxZScore             = 6
	falseFailureKSLimit   = 1e-9
	minNoiseCounterCount  = 500
	discretizationPerUnit = 0.2 // a discrete Gaussian's CDF is within 0.2 / sigma of the normal CDF
)

// NoiseSummary describes a sample that should be standard normal.
type NoiseSummary struct {
	CounterCount   int
	Mean, Variance float64
	// KSDistance is the Kolmogorov-Smirnov distance from the standard normal distribution.
	KSDistance float64
}

// String formats the summary.
func (s NoiseSummary) String() string {
	return fmt.Sprintf("n=%d mean=%.3f variance=%.3f ks=%.3f", s.CounterCount, s.Mean, s.Variance, s.KSDistance)
}

// checkNoise tests that noise is standard normal and independent between counters and rounds, and
// that the declared sigma meets the privacy budget.
func (c *checker) checkNoise(totals *api.Totals, noise, previousNoise []float64) NoiseSummary {
	if len(noise) < minNoiseCounterCount {
		c.addViolation("declared-noise", "round %s has %d counters, expected at least %d", totals.Round, len(noise), minNoiseCounterCount)
		return NoiseSummary{}
	}
	count := float64(len(noise))
	summary := NoiseSummary{CounterCount: len(noise)}
	for index, value := range slices.Sorted(slices.Values(noise)) {
		summary.Mean += value / count
		summary.Variance += value * value / count
		cdf := math.Erfc(-value/math.Sqrt2) / 2
		summary.KSDistance = max(summary.KSDistance, cdf-float64(index)/count, float64(index+1)/count-cdf)
	}
	zScores := map[string]float64{
		"mean": summary.Mean * math.Sqrt(count),
		// The Wilson-Hilferty transform of a chi-squared variable.
		"variance":                         (math.Cbrt(summary.Variance) - 1 + 2/(9*count)) / math.Sqrt(2/(9*count)),
		"correlation of adjacent counters": computeCorrelationZScore(noise[1:], noise),
	}
	if len(previousNoise) == len(noise) {
		zScores["correlation with the previous result"] = computeCorrelationZScore(noise, previousNoise)
	}
	for name, zScore := range zScores {
		if !(math.Abs(zScore) <= maxZScore) {
			c.addViolation("declared-noise", "round %s: the %s has z-score %.1f (%s)", totals.Round, name, zScore, summary)
		}
	}
	// The Dvoretzky-Kiefer-Wolfowitz inequality.
	if limit := math.Sqrt(math.Log(2/falseFailureKSLimit)/(2*count)) + discretizationPerUnit/totals.Counters[0].Sigma; summary.KSDistance > limit {
		c.addViolation("declared-noise", "round %s: the distance from the normal distribution exceeds %.3f (%s)", totals.Round, limit, summary)
	}
	c.checkBudget(totals)
	return summary
}

// computeCorrelationZScore is standard normal if a is, and is independent of b.
func computeCorrelationZScore(a, b []float64) float64 {
	var product, norm float64
	for index := range a {
		product += a[index] * b[index]
		norm += b[index] * b[index]
	}
	return product / math.Sqrt(norm)
}

// checkBudget computes the exact delta of a Gaussian mechanism at record.Epsilon (Balle and Wang,
// 2018), for user_bound 1 and the declared noise less the slices of the relays that may collude and
// the top-up of all collectors but one.
func (c *checker) checkBudget(totals *api.Totals) {
	bridges := c.findRoster(totals).Bridges
	precisions := map[string]float64{}
	for _, counter := range totals.Counters {
		honestFraction := c.computeHonestFraction(len(totals.Included), c.Setup.CountListedRelays())
		if counter.Statistic == record.BridgeStatistic {
			honestFraction = c.computeHonestFraction(countIncluded(totals, bridges), len(bridges))
		}
		precisions[counter.Statistic] = max(precisions[counter.Statistic], 1/(counter.Sigma*counter.Sigma*honestFraction))
	}
	var totalPrecision float64
	for _, precision := range precisions {
		totalPrecision += precision
	}
	mu := math.Sqrt(totalPrecision)
	delta := (math.Erfc((record.Epsilon/mu-mu/2)/math.Sqrt2) - math.Exp(record.Epsilon)*math.Erfc((record.Epsilon/mu+mu/2)/math.Sqrt2)) / 2
	if !(delta <= record.Delta) {
		c.addViolation("enough-noise", "round %s: the declared noise gives delta %g at epsilon %g, expected at most %g", totals.Round, delta, record.Epsilon, record.Delta)
	}
}

// computeHonestFraction returns the share of a total's variance that no adversary knows.
func (c *checker) computeHonestFraction(includedCount, listedCount int) float64 {
	missingCount := max(0, math.Ceil(record.NoiseFraction*float64(listedCount))-float64(includedCount))
	colludingCount := math.Ceil(record.MaxColludingFraction * float64(listedCount))
	return (float64(includedCount) - colludingCount + missingCount) / (float64(includedCount) + float64(len(c.collectors))*missingCount)
}
