package noise

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

// testVariances covers both ends of the range, squares and their neighbors, and both words.
var testVariances = []Variance{
	{Low: 1}, {Low: 4}, {Low: 5}, {Low: 8}, {Low: 437}, {Low: 1e12 + 1},
	{Low: math.MaxUint64}, {High: 1}, {High: 123_456, Low: 789}, {High: 1 << 48},
}

// chiSquare accumulates a goodness-of-fit statistic.
type chiSquare struct{ statistic, cellCount float64 }

func (c *chiSquare) addCell(difference, variance float64) {
	c.statistic += difference * difference / variance
	c.cellCount++
}

// getScore returns the Wilson-Hilferty normal score of the statistic.
func (c *chiSquare) getScore() float64 {
	variance := 2 / (9 * c.cellCount)
	return (math.Cbrt(c.statistic/c.cellCount) - 1 + variance) / math.Sqrt(variance)
}

func (c *chiSquare) requireFit(t *testing.T) {
	t.Helper()
	if score := c.getScore(); !(score < 4.5) {
		t.Errorf("chi-square is %.1f over %.0f cells (score %.1f), expected a score below 4.5", c.statistic, c.cellCount, score)
	}
}

// histogram has cells of sigma/8, or of one integer, from -4 sigma to 4 sigma, and two tail cells.
type histogram struct {
	cellWidth, halfCellCount float64
	counts                   []float64
}

func newHistogram(samples []uint64, variance float64) histogram {
	h := histogram{cellWidth: math.Ceil(math.Sqrt(variance) / 8)}
	h.halfCellCount = math.Ceil(4 * math.Sqrt(variance) / h.cellWidth)
	h.counts = make([]float64, 2*int(h.halfCellCount)+1)
	for _, sample := range samples {
		h.counts[h.getCellIndex(float64(int64(sample)))]++
	}
	return h
}

func (h histogram) getCellIndex(value float64) int {
	return int(min(max(math.Floor(value/h.cellWidth), -h.halfCellCount), h.halfCellCount) + h.halfCellCount)
}

// computeCellProbabilities sums the mass function for a small variance, and integrates otherwise.
func (h histogram) computeCellProbabilities(variance float64) []float64 {
	probabilities := make([]float64, len(h.counts))
	if variance < 1e6 {
		for value := -2e4; value <= 2e4; value++ {
			probabilities[h.getCellIndex(value)] += math.Exp(-value*value/(2*variance)) / math.Sqrt(2*math.Pi*variance)
		}
		return probabilities
	}
	previous := 0.0
	for index := range probabilities {
		upperEdge := (float64(index)-h.halfCellCount+1)*h.cellWidth - 0.5
		cumulative := math.Erfc(-upperEdge/math.Sqrt(2*variance)) / 2
		if index == len(probabilities)-1 {
			cumulative = 1
		}
		probabilities[index], previous = cumulative-previous, cumulative
	}
	return probabilities
}

func fitGaussian(samples []uint64, variance float64) (fit chiSquare) {
	h := newHistogram(samples, variance)
	for index, probability := range h.computeCellProbabilities(variance) {
		expected := probability * float64(len(samples))
		fit.addCell(h.counts[index]-expected, expected)
	}
	return fit
}

func drawSamples(seed byte, sampleCount int, variance Variance) []uint64 {
	samples := make([]uint64, sampleCount)
	NewGenerator([32]byte{seed}).AddGaussian(samples, variance)
	return samples
}

func TestGaussianFitsMassFunction(t *testing.T) {
	for index, variance := range testVariances {
		t.Run(fmt.Sprint(variance.ToFloat()), func(t *testing.T) {
			samples := drawSamples(byte(index), 1_000_000, variance)
			fit := fitGaussian(samples, variance.ToFloat())
			fit.requireFit(t)
			if control := fitGaussian(samples, 1.03*variance.ToFloat()); control.getScore() < 4.5 {
				t.Errorf("score against a variance 3%% too large is %.1f, expected a rejection", control.getScore())
			}
		})
	}
}

func TestGaussianMatchesReference(t *testing.T) {
	for index, variance := range testVariances {
		t.Run(fmt.Sprint(variance.ToFloat()), func(t *testing.T) {
			reference := newReferenceSampler(int64(index))
			referenceSamples := make([]uint64, 20_000)
			for sampleIndex := range referenceSamples {
				referenceSamples[sampleIndex] = uint64(reference.drawGaussian(variance))
			}
			actual := newHistogram(drawSamples(byte(index), len(referenceSamples), variance), variance.ToFloat())
			var fit chiSquare
			for cellIndex, expected := range newHistogram(referenceSamples, variance.ToFloat()).counts {
				if sum := actual.counts[cellIndex] + expected; sum >= 10 {
					fit.addCell(actual.counts[cellIndex]-expected, sum)
				}
			}
			fit.requireFit(t)
		})
	}
}

// A floating-point sampler leaves a pattern in the low bits once sigma exceeds 2^53.
func TestGaussianLowBitsAreUniformAtMaxVariance(t *testing.T) {
	var counts [256]float64
	for _, sample := range drawSamples(1, 256_000, CeilVariance(MaxVariance)) {
		counts[byte(sample)]++
	}
	var fit chiSquare
	for _, count := range counts {
		fit.addCell(count-1000, 1000)
	}
	fit.requireFit(t)
}

func TestSeedDeterminesNoiseOnEveryArchitecture(t *testing.T) {
	generator := NewGenerator([32]byte{1})
	words := []uint64{10, 10, 10, 0, 0, 0, 0, 0, 0}
	generator.AddGaussian(words[:3], Variance{Low: 437})
	generator.AddGaussian(words[3:4], Variance{High: 1 << 20, Low: 1})
	generator.FlipBits(words[4:5], 1<<60)
	generator.FlipBits(words[5:], denseFlipThreshold-1)
	if expected := []uint64{0xb, 0x10, 0xffffffffffffffe3, 0xfffffe300e9ee506, 0x1080000000, 0x10, 0, 0, 1 << 53}; !slices.Equal(words, expected) {
		t.Errorf("noise is %#v, expected %#v", words, expected)
	}
	generator.Erase()
	if *generator != (Generator{}) {
		t.Error("Erase left generator state")
	}
}

func TestZeroAndOversizedNoisePanics(t *testing.T) {
	for name, addNoise := range map[string]func(*Generator){
		"zero variance":   func(g *Generator) { g.AddGaussian(nil, Variance{}) },
		"large variance":  func(g *Generator) { g.AddGaussian(nil, Variance{High: 1 << 49}) },
		"zero threshold":  func(g *Generator) { g.FlipBits(nil, 0) },
		"large threshold": func(g *Generator) { g.FlipBits(nil, MaxFlipThreshold+1) },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Error("returned, expected a panic")
				}
			}()
			addNoise(NewGenerator([32]byte{}))
		})
	}
}

// Statistical tests cannot reach a comparison that one digit leaves undecided.
func TestCompareDigitMatchesBigArithmetic(t *testing.T) {
	source := rand.New(rand.NewPCG(1, 2))
	undecidedCount := 0
	for range 20_000 {
		denominator := uint128{source.Uint64() >> source.IntN(80), source.Uint64()>>source.IntN(64) | 1}
		numerator := uint128{source.Uint64N(denominator.high/2 + 1), source.Uint64N(denominator.low)}
		bigDenominator, scaled := convertToBig(denominator), new(big.Int).Lsh(convertToBig(numerator), 64)
		quotient := new(big.Int).Div(scaled, bigDenominator).Uint64()
		for _, digit := range []uint64{0, quotient - 1, quotient, quotient + 1, source.Uint64(), math.MaxUint64} {
			isDecided, isBelow, remainder := compareDigit(digit, numerator, denominator)
			if isDecided != (digit != quotient) || (isDecided && isBelow != (digit < quotient)) {
				t.Fatalf("digit %d against %v/%v: decided %t, below %t; quotient is %d", digit, numerator, denominator, isDecided, isBelow, quotient)
			}
			if expected := new(big.Int).Mod(scaled, bigDenominator); !isDecided {
				undecidedCount++
				if convertToBig(remainder).Cmp(expected) != 0 {
					t.Fatalf("remainder is %v, expected %v", remainder, expected)
				}
			}
		}
	}
	if undecidedCount < 20_000 {
		t.Errorf("%d comparisons were undecided, expected at least 20000", undecidedCount)
	}
}

func TestInverseEConstantsMatchSeries(t *testing.T) {
	passCount, oddCount := inverseEOutcomes, 0
	for step := 1; step <= inverseETerms; step++ {
		oddCount += step % 2 * (passCount - passCount/step)
		passCount /= step
	}
	if passCount != 1 || oddCount != inverseEOddOutcomes {
		t.Errorf("%d outcomes pass and %d fail at an odd step, expected 1 and %d", passCount, oddCount, inverseEOddOutcomes)
	}
}

func TestCeilSquareRoot(t *testing.T) {
	for _, root := range []uint64{2, 3, 1 << 32, 1<<32 + 1, 1<<56 - 1, 1 << 56} {
		exact, one := computeSquare(root), uint128{low: 1}
		actual := [3]uint64{exact.subtract(one).ceilSquareRoot(), exact.ceilSquareRoot(), exact.add(one).ceilSquareRoot()}
		if expected := [3]uint64{root, root, root + 1}; actual != expected {
			t.Errorf("roots around %d squared are %v, expected %v", root, actual, expected)
		}
	}
}

func TestCeilVariance(t *testing.T) {
	for value, expected := range map[float64]Variance{
		4: {Low: 4}, 4.001: {Low: 5}, 0x1p64: {High: 1}, 0x1p70 + 0x1p63: {High: 64, Low: 1 << 63},
	} {
		if actual := CeilVariance(value); actual != expected || actual.ToFloat() != math.Ceil(value) {
			t.Errorf("CeilVariance(%g) is %v, expected %v", value, actual, expected)
		}
	}
}

func BenchmarkGaussian2000(b *testing.B) {
	for _, variance := range []Variance{{Low: 4}, {Low: 5}, {Low: 1e6}, {High: 1 << 10}} {
		b.Run(fmt.Sprint(variance.ToFloat()), func(b *testing.B) {
			generator := NewGenerator([32]byte{})
			counters := make([]uint64, 2000)
			for b.Loop() {
				generator.AddGaussian(counters, variance)
			}
		})
	}
	b.Run("reference", func(b *testing.B) {
		reference := newReferenceSampler(1)
		for b.Loop() {
			for range 2000 {
				reference.drawGaussian(Variance{High: 1 << 10})
			}
		}
	})
}
