package sketch

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

var isWideSweep = flag.Bool("wide", false, "sweep more signals, sizes and rounds, for several minutes")

// sweepCase is one measurement and its traffic. Epsilon, the keepers and the missing relays act only through emptySignal.
type sweepCase struct {
	shape       Shape
	emptySignal float64
	// total is divided between the groups by Zipf's law with exponent. The first layout expects equal shares of expectedTotal.
	total, expectedTotal, exponent float64
}

func (c sweepCase) listCounts() []float64 {
	counts := make([]float64, c.shape.GroupCount)
	sum := 0.0
	for index := range counts {
		counts[index] = math.Pow(float64(index+1), -c.exponent)
		sum += counts[index]
	}
	for index := range counts {
		counts[index] = math.Round(counts[index] / sum * c.total)
	}
	return counts
}

// drawBinomial is exact for a small mean, and otherwise draws from the normal approximation.
func (s *series) drawBinomial(trialCount, probability float64) (successCount float64) {
	if mean := trialCount * probability; mean > 50 {
		return min(math.Round(mean+s.random.NormFloat64()*math.Sqrt(mean*(1-probability))), trialCount)
	}
	for ; ; successCount++ {
		if trialCount -= math.Floor(s.random.ExpFloat64()/-math.Log1p(-probability)) + 1; trialCount < 0 {
			return successCount
		}
	}
}

// drawDiscreteOneCounts is drawOneCounts for levels in which few bits are set.
func (s *series) drawDiscreteOneCounts(counts []float64, emptySignal float64) (oneCounts []int) {
	for index, levels := range s.parameters.ListGroups(s.shape) {
		for _, level := range levels {
			bitCount := float64(level.Bits)
			load := s.drawBinomial(counts[index], bitCount*level.GetDensity()) / bitCount
			empty := math.Exp(load * bitCount * math.Log1p(-1/bitCount))
			deviation := math.Sqrt(max(bitCount*empty*(1-empty*(1+load)), 0))
			emptyCount := min(max(math.Round(bitCount*empty+s.random.NormFloat64()*deviation), 0), bitCount)
			oneCounts = append(oneCounts, int(s.drawBinomial(bitCount-emptyCount, 0.5)+s.drawBinomial(emptyCount, (1-emptySignal)/2)))
		}
	}
	return oneCounts
}

// sweepScore counts the claims of estimates, and those that the truth refutes.
type sweepScore struct{ estimateCount, missCount, outlierCount, boundCount, falseBoundCount float64 }

func (s *sweepScore) addEstimate(estimate Estimate, truth float64) {
	increment := func(count *float64, condition bool) {
		if condition {
			*count++
		}
	}
	increment(&s.boundCount, estimate.Saturated)
	increment(&s.falseBoundCount, estimate.Saturated && estimate.Value > truth)
	increment(&s.estimateCount, !estimate.Saturated)
	increment(&s.missCount, !estimate.Saturated && (truth < estimate.Low || truth > estimate.High))
	increment(&s.outlierCount, !estimate.Saturated && math.Abs(estimate.Value-truth) > 5.5*estimate.StandardError)
}

// exceedsRate reports whether eventCount is over 4 standard deviations above its mean. Its square root has the deviation 1/2.
func exceedsRate(eventCount, trialCount, rate float64) bool {
	return math.Sqrt(eventCount) > math.Sqrt(rate*trialCount)+2
}

func (s *sweepScore) check(t *testing.T, name string) {
	t.Helper()
	count := s.estimateCount + s.boundCount
	if exceedsRate(s.missCount+s.falseBoundCount, count, 0.06) || exceedsRate(s.outlierCount, count, 0.003) {
		t.Errorf("%s: %+v, expected at most 6%% outside their intervals, and 0.3%% beyond 5.5 standard errors", name, *s)
	}
}

func (c sweepCase) run(t *testing.T, roundCount int) {
	counts := c.listCounts()
	s := newSeries(c.shape, c.expectedTotal, c.shape.Bits+c.shape.GroupCount)
	var groups, totals sweepScore
	var estimates []Estimate
	lateBoundCount := 0.0
	for round := range roundCount {
		estimates = s.runRound(s.drawDiscreteOneCounts, counts, c.emptySignal)
		sum := 0.0
		for index, estimate := range estimates {
			groups.addEstimate(estimate, counts[index])
			sum += counts[index]
		}
		if !c.shape.HasDisjointHashes {
			total := SumEstimates(estimates)
			totals.addEstimate(total, sum)
			if total.Saturated && round >= roundCount/2 {
				lateBoundCount++
			}
		}
	}
	groups.check(t, fmt.Sprintf("groups of %+v", c))
	totals.check(t, fmt.Sprintf("total of %+v", c))
	c.shape.EmptySignal = c.emptySignal
	predictions, predictedTotal := Allocate(c.shape, counts, nil).PredictGroups(c.shape, counts, c.emptySignal)
	if !predictedTotal.Saturated && exceedsRate(lateBoundCount, float64(roundCount/2), maxBoundProbability) {
		t.Errorf("%+v: %.0f of the last %d totals are lower bounds, expected the prediction %+v", c, lateBoundCount, roundCount/2, predictedTotal)
	}
	// Groups whose equal shares have no signal cannot show that they are small, so they keep those shares.
	if c.emptySignal*math.Sqrt(float64(c.shape.Bits/c.shape.GroupCount)) < saturationDeviations {
		return
	}
	best := predictions[0]
	if last := estimates[0]; !best.Saturated && best.StandardError < 0.1*counts[0] && (last.Saturated || last.StandardError > 2*best.StandardError) {
		t.Errorf("%+v: the largest group ends as %+v, expected at most twice the error of %+v", c, last, best)
	}
}

func TestEveryFigureKeepsItsClaimAndTheAllocationRecovers(t *testing.T) {
	signals, groupCounts, roundCount := []float64{1e-6, 0.03, 0.1, 0.25, 0.99}, []int{1, 5, 250}, 24
	if *isWideSweep {
		signals, groupCounts, roundCount = append(signals, 0.003, 0.015, 0.06, 0.16, 0.4, 0.7, maxSignal), append(groupCounts, 2, 30, 4000), 40
	}
	for _, emptySignal := range signals {
		for _, groupCount := range groupCounts {
			t.Run(fmt.Sprint(emptySignal, "/", groupCount), func(t *testing.T) {
				t.Parallel()
				roundCount := min(roundCount, 64_000/groupCount)
				for _, bitCount := range slices.Compact([]int{64 * groupCount, min(512*groupCount, 1<<19), 1 << 19, 1 << 21, 1 << 24}) {
					shape := Shape{Bits: bitCount, GroupCount: groupCount}
					sweepCase{shape, emptySignal, 787_005, 787_005, 1.2}.run(t, roundCount)
					sweepCase{shape, emptySignal, 1e7, 1e5, 0}.run(t, roundCount)
					sweepCase{shape, emptySignal, 60_000, 1e6, 3}.run(t, roundCount)
					sweepCase{shape, emptySignal, 2000, 1e6, 0}.run(t, roundCount)
					shape.HasDisjointHashes = true
					sweepCase{shape, emptySignal, 2e6, 2e6, 1}.run(t, roundCount)
				}
			})
		}
	}
}

func TestBoundOfATotalHoldsBesideASmallSaturatedGroup(t *testing.T) {
	const trialCount, count, standardError = 100_000, 1e6, 1e4
	random := rand.New(rand.NewPCG(1, 2))
	falseBoundCount := 0.0
	for range trialCount {
		value := count + random.NormFloat64()*standardError
		distance := intervalDeviations * standardError
		large := Estimate{Value: value, StandardError: standardError, Low: value - distance, High: value + distance}
		if total := SumEstimates([]Estimate{large, newLowerBound(0)}); !total.Saturated || total.Value < 0.9*count {
			t.Fatalf("total %+v, expected a lower bound near %.0f", total, count)
		} else if total.Value > count {
			falseBoundCount++
		}
	}
	if exceedsRate(falseBoundCount, trialCount, 1e-4) {
		t.Errorf("%.0f of %d lower bounds exceed the count, expected at most 0.01%%", falseBoundCount, trialCount)
	}
}
