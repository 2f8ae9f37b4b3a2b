package noise

import (
	"fmt"
	"math"
	"math/bits"
	"testing"
)

func convertToThreshold(probability float64) uint64 { return uint64(math.Ldexp(probability, 64)) }

// Short arrays make the first bit, the last bit and partial blocks frequent.
func TestEveryBitFlipsWithTheSameProbability(t *testing.T) {
	const trialCount = 200_000
	for _, probability := range []float64{0.5, 0.13, 1.0 / 256, 0.0039, 0.0004} {
		t.Run(fmt.Sprint(probability), func(t *testing.T) {
			generator := NewGenerator([32]byte{2})
			var counts [5 * 64]float64
			for range trialCount {
				var words [5]uint64
				generator.FlipBits(words[:], convertToThreshold(probability))
				for wordIndex, word := range words {
					for ; word != 0; word &= word - 1 {
						counts[64*wordIndex+bits.TrailingZeros64(word)]++
					}
				}
			}
			var perBit chiSquare
			expected, totalDifference := trialCount*probability, 0.0
			for _, count := range counts {
				perBit.addCell(count-expected, expected*(1-probability))
				totalDifference += count - expected
			}
			perBit.requireFit(t)
			if score := totalDifference / math.Sqrt(float64(len(counts))*expected*(1-probability)); math.Abs(score) > 4.5 {
				t.Errorf("flip count is %.1f standard deviations from its mean", score)
			}
		})
	}
}

func TestGapsBetweenFlipsAreGeometric(t *testing.T) {
	for _, probability := range []float64{0.2, 0.003, 1.2e-4} {
		t.Run(fmt.Sprint(probability), func(t *testing.T) {
			words := make([]uint64, min(int(1500/probability), 1<<22))
			NewGenerator([32]byte{3}).FlipBits(words, convertToThreshold(probability))
			cellWidth := math.Ceil(0.125 / probability)
			var counts [25]float64
			previousIndex := -1
			flipCount := 0.0
			for wordIndex, word := range words {
				for ; word != 0; word &= word - 1 {
					bitIndex := 64*wordIndex + bits.TrailingZeros64(word)
					counts[min((bitIndex-previousIndex-1)/int(cellWidth), len(counts)-1)]++
					previousIndex = bitIndex
					flipCount = flipCount + 1
				}
			}
			var fit chiSquare
			for cellIndex, count := range counts {
				expected := flipCount * math.Pow(1-probability, float64(cellIndex)*cellWidth)
				if cellIndex < len(counts)-1 {
					expected *= 1 - math.Pow(1-probability, cellWidth)
				}
				fit.addCell(count-expected, expected)
			}
			fit.requireFit(t)
		})
	}
}

func TestFlipsAreAppliedByXOR(t *testing.T) {
	for _, threshold := range []uint64{1, 1 << 55, 1 << 60} {
		words := make([]uint64, 100)
		for range 2 {
			NewGenerator([32]byte{4}).FlipBits(words, threshold)
		}
		if [100]uint64(words) != [100]uint64{} {
			t.Errorf("threshold %d: the same flips twice left %x, expected zeros", threshold, words)
		}
	}
}

// flipEachBit is the plain method with one draw per bit, kept for comparison.
func (g *Generator) flipEachBit(words []uint64, threshold uint64) {
	for bitIndex := range 64 * len(words) {
		_, isBelow := bits.Sub64(g.source.Uint64(), threshold, 0)
		words[bitIndex/64] ^= isBelow << (bitIndex % 64)
	}
}

func BenchmarkFlipSketch(b *testing.B) {
	generator := NewGenerator([32]byte{})
	words := make([]uint64, 1<<19/64)
	methods := []struct {
		name     string
		flipBits func([]uint64, uint64)
	}{{"sparse", generator.flipSparse}, {"dense", generator.flipDense}, {"each-bit", generator.flipEachBit}}
	for _, method := range methods {
		for _, probability := range []float64{1.2e-4, 1.0 / 256, 0.13} {
			b.Run(fmt.Sprint(method.name, "/", probability), func(b *testing.B) {
				for b.Loop() {
					method.flipBits(words, convertToThreshold(probability))
				}
			})
		}
	}
}
