package sketch

import (
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/noise"
	"github.com/kalvane/kalcount/internal/testnet/countries"
)

var seed = flag.Uint64("seed", 1, "seed of the simulations of grouped counts")

var countriesShape = Shape{Bits: 1 << 21, GroupCount: len(countries.Counts)}

// computeSignal returns the empty signal at epsilon 0.5, with seven collectors and a quarter of the relays colluding.
func computeSignal(missingFraction, noiseFraction float64) float64 {
	includedFraction := 1 - missingFraction
	return math.Pow(1-math.Exp(-0.5), (includedFraction+7*max(0, noiseFraction-includedFraction))/(noiseFraction-0.25))
}

// series runs consecutive rounds. As in the tally, the results of three and four rounds earlier decide a layout.
type series struct {
	shape      Shape
	random     *rand.Rand
	forecasts  [][]float64
	fractions  []float64
	signals    []float64
	parameters Parameters
}

// newSeries starts with equal shares of expectedTotal.
func newSeries(shape Shape, expectedTotal float64, stream int) *series {
	equalCounts := slices.Repeat([]float64{expectedTotal / float64(shape.GroupCount)}, shape.GroupCount)
	return &series{shape: shape, random: rand.New(rand.NewPCG(*seed, uint64(stream))), forecasts: slices.Repeat([][]float64{equalCounts}, 4)}
}

// newWarmSeries returns a series after nine rounds with 15% missing, of which three have the default noise_fraction.
func newWarmSeries(stream int) *series {
	s := newSeries(countriesShape, 2e6, stream)
	for _, noiseFraction := range []float64{0.93, 0.93, 0.93, 0.82, 0.82, 0.82, 0.82, 0.82, 0.82} {
		s.runRound(s.drawOneCounts, countries.Counts, computeSignal(0.15, noiseFraction))
	}
	return s
}

func (s *series) runRound(draw func(counts []float64, emptySignal float64) []int, counts []float64, emptySignal float64) []Estimate {
	expected := make([]float64, len(counts))
	for index := range expected {
		expected[index] = max(s.forecasts[0][index], s.forecasts[1][index])
	}
	if len(s.signals) == 0 {
		s.signals = slices.Repeat([]float64{emptySignal}, len(s.forecasts))
	}
	s.shape.EmptySignal = max(s.signals[0], s.signals[1])
	s.signals = append(slices.Clone(s.signals[1:]), emptySignal)
	s.parameters = Allocate(s.shape, expected, s.fractions)
	binary.LittleEndian.PutUint64(s.parameters.Salt[:], s.random.Uint64())
	estimates := s.parameters.EstimateGroups(s.shape, draw(counts, emptySignal), emptySignal)
	s.fractions = nil
	for index, levels := range s.parameters.ListGroups(s.shape) {
		expected[index] = ForecastCount(levels, estimates[index])
		s.fractions = append(s.fractions, ComputeSampleFraction(levels))
	}
	s.forecasts = append(s.forecasts[1:], expected)
	return estimates
}

// drawOneCounts draws each level's set bits from their normal approximation.
func (s *series) drawOneCounts(counts []float64, emptySignal float64) (oneCounts []int) {
	for index, levels := range s.parameters.ListGroups(s.shape) {
		for _, level := range levels {
			bitCount, load := float64(level.Bits), counts[index]*level.GetDensity()
			signal := emptySignal * math.Exp(-load)
			variance := bitCount * (1 - signal*signal*(1+load*bitCount*level.GetDensity())) / 4
			oneCounts = append(oneCounts, int(math.Round(bitCount*(1-signal)/2+s.random.NormFloat64()*math.Sqrt(variance))))
		}
	}
	return oneCounts
}

// drawBits uses the product's hasher and flips. With disjoint hashes, the identifiers of a group are also those of all larger ones.
func (s *series) drawBits(counts []float64, emptySignal float64) []int {
	hasher := NewHasher(s.parameters, s.shape)
	words := make([]uint64, s.shape.Bits/64)
	var identifier [8]byte
	for groupIndex, count := range counts {
		if !s.shape.HasDisjointHashes {
			identifier[0] = byte(groupIndex)
		}
		for client := range uint32(count) {
			binary.LittleEndian.PutUint32(identifier[4:], client)
			if bitIndex, isSampled := hasher.Locate(identifier[:], groupIndex); isSampled {
				words[bitIndex/64] |= 1 << (bitIndex % 64)
			}
		}
	}
	for index := range words {
		words[index] &= s.random.Uint64()
	}
	noise.NewGenerator([32]byte(slices.Repeat(s.parameters.Salt[:], 2))).FlipBits(words, convertToThreshold((1-emptySignal)/2))
	return s.parameters.CountOnes(s.shape, words)
}

// accuracy compares estimates with true counts.
type accuracy struct {
	count, coveredCount, errorSum, errorSquares, variances float64
	// worstExcess is the greatest ratio of an interval's low end to the true count, or to 1,000 if that is more.
	worstExcess float64
}

// addEstimate weights errors by the square root of the count, to which they are about proportional.
func (a *accuracy) addEstimate(estimate Estimate, truth float64) {
	scale := math.Sqrt(max(truth, 1000))
	deviation, declared := (estimate.Value-truth)/scale, estimate.StandardError/scale
	a.count++
	a.errorSum += deviation
	a.errorSquares += deviation * deviation
	a.variances += declared * declared
	a.worstExcess = max(a.worstExcess, estimate.Low/max(truth, 1000))
	if estimate.Low <= truth && truth <= estimate.High {
		a.coveredCount++
	}
}

func addRound(groups, total *accuracy, estimates []Estimate, counts []float64) {
	sum := 0.0
	for index, estimate := range estimates {
		groups.addEstimate(estimate, counts[index])
		sum += counts[index]
	}
	total.addEstimate(SumEstimates(estimates), sum)
}

// checkCoverage expects at least 93% and, with isTwoSided, at most 97%. A small sample may deviate by four standard deviations.
func (a *accuracy) checkCoverage(t *testing.T, name string, isTwoSided bool) {
	t.Helper()
	coverage := a.coveredCount / a.count
	t.Logf("%s: %.1f%% of %.0f intervals contain the truth; the worst low end is %.1f times the truth", name, 100*coverage, a.count, a.worstExcess)
	if tolerance := max(0.02, 4*math.Sqrt(0.95*0.05/a.count)); coverage < 0.95-tolerance || isTwoSided && coverage > 0.95+tolerance {
		t.Errorf("%s: coverage is %.3f, expected 0.95", name, coverage)
	}
}

func (a *accuracy) checkErrors(t *testing.T, name string) {
	t.Helper()
	a.checkCoverage(t, name, true)
	ratio, bias := math.Sqrt(a.errorSquares/a.variances), a.errorSum/math.Sqrt(a.count*a.variances)
	t.Logf("%s: observed / declared error %.3f, bias %+.3f standard errors", name, ratio, bias)
	if tolerance := 0.05 + 3/math.Sqrt(a.count); !(math.Abs(ratio-1) <= tolerance && math.Abs(bias) <= tolerance) {
		t.Errorf("%s: expected a ratio of 1 and no bias, within %.3f", name, tolerance)
	}
}

func TestThirtyCountriesAreWithinTenPercentFromTheTenthRound(t *testing.T) {
	t.Parallel()
	const seriesCount, roundCount = 10, 10
	var groups, total accuracy
	var preciseCounts [roundCount]float64
	for stream := range seriesCount {
		s := newWarmSeries(stream)
		for round := range roundCount {
			estimates := s.runRound(s.drawBits, countries.Counts, computeSignal(0.15, 0.82))
			addRound(&groups, &total, estimates, countries.Counts)
			for index, estimate := range estimates {
				if !estimate.Saturated && estimate.StandardError <= 0.1*countries.Counts[index] {
					preciseCounts[round] += 1.0 / seriesCount
				}
			}
			if sum := SumEstimates(estimates); sum.Saturated || sum.StandardError > 20_000 {
				t.Errorf("series %d, round %d: the total is %+v, expected a standard error within 1%%", stream, 10+round, sum)
			}
		}
	}
	t.Logf("mean number of countries within 10%%, by round: %.1f", preciseCounts)
	if slices.Min(preciseCounts[:]) < 31 {
		t.Error("expected a mean of at least 31 countries in every round")
	}
	groups.checkErrors(t, "countries")
	total.checkErrors(t, "total")
}

func scaleCountry(rank int, factor float64) []float64 {
	counts := slices.Clone(countries.Counts)
	counts[rank-1] *= factor
	return counts
}

func TestIntervalsContainTheTruthAfterASuddenChange(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name            string
		start           *series
		counts          []float64
		missingFraction float64
	}{
		{"first round", newSeries(countriesShape, 2e6, 0), countries.Counts, 0.15},
		{"27% missing", newWarmSeries(1), countries.Counts, 0.27},
		{"40% missing", newWarmSeries(2), countries.Counts, 0.4},
		{"surge of rank 1", newWarmSeries(3), scaleCountry(1, 200), 0.15},
		{"surge of rank 20", newWarmSeries(4), scaleCountry(20, 200), 0.15},
		{"surge of rank 100", newWarmSeries(5), scaleCountry(100, 200), 0.15},
		{"block of rank 2", newWarmSeries(6), scaleCountry(2, 0.1), 0.15},
	} {
		var groups, total accuracy
		for range 100 {
			s := *test.start
			s.forecasts = slices.Clone(s.forecasts)
			addRound(&groups, &total, s.runRound(s.drawOneCounts, test.counts, computeSignal(test.missingFraction, 0.82)), test.counts)
		}
		groups.checkCoverage(t, test.name, false)
		t.Logf("%s: %.0f%% of the total's intervals contain the truth", test.name, total.coveredCount)
		if total.coveredCount < 86 || groups.worstExcess > 4 {
			t.Errorf("%s: expected at least 86 of 100 totals covered, and no low end above 4 times the truth", test.name)
		}
	}
}

// The bits of 1,075 clients with 27% missing: noise has erased the signal of the first two levels.
func TestBoundStaysBelowTheModeOfTheOrdinaryCount(t *testing.T) {
	levels := buildLevels(1075, 1, 2048, 256, 256)
	o := observation{levels, []float64{1024, 128, 124}, computeSignal(0.27, 0.82)}
	mostLikely := o.convertToCount(o.findMaximum(o.scanLikelihood(), func(float64) float64 { return 0 }).position)
	if estimate := o.estimateCount(); mostLikely < 500_000 || !estimate.Saturated || estimate.Value > 1075 {
		t.Errorf("the estimate is %+v, expected a lower bound below 1,075 although the most likely count is %.0f", estimate, mostLikely)
	}
}

func TestAllocationFollowsASurge(t *testing.T) {
	s := newWarmSeries(0)
	counts := scaleCountry(20, 200)
	for round := range 7 {
		estimate := s.runRound(s.drawOneCounts, counts, computeSignal(0.15, 0.82))[19]
		if round >= 3 && (estimate.Saturated || estimate.StandardError > 0.05*counts[19]) {
			t.Errorf("round %d of the surge: the estimate of %.0f is %+v, expected a standard error within 5%%", round+1, counts[19], estimate)
		}
	}
}

func TestGroupsThatShareIdentifiersHaveTheirDeclaredErrors(t *testing.T) {
	t.Parallel()
	counts := []float64{60_000, 20_000, 5_000, 300, 40}
	for name, emptySignal := range map[string]float64{"epsilon 0.5": computeSignal(0.03, 0.93), "epsilon 5": 0.99} {
		s := newSeries(Shape{Bits: 1 << 16, GroupCount: len(counts), HasDisjointHashes: true}, 85_000, 0)
		var groups accuracy
		for range 400 {
			addRound(&groups, new(accuracy), s.runRound(s.drawBits, counts, emptySignal), counts)
		}
		groups.checkErrors(t, name)
	}
}

func BenchmarkEstimateCountries(b *testing.B) {
	s := newWarmSeries(0)
	emptySignal := computeSignal(0.15, 0.82)
	oneCounts := s.drawOneCounts(countries.Counts, emptySignal)
	for b.Loop() {
		s.parameters.EstimateGroups(s.shape, oneCounts, emptySignal)
	}
}

func BenchmarkAllocateCountries(b *testing.B) {
	for b.Loop() {
		Allocate(countriesShape, countries.Counts, nil)
	}
}
