package noise

import (
	"fmt"
	"math"
)

// MaxFlipThreshold is the flip probability 1/2, which makes every bit uniform.
const MaxFlipThreshold = 1 << 63

// denseFlipThreshold is the probability 1/256. Below it, flipSparse is the faster method.
const denseFlipThreshold = 1 << 56

// FlipBits inverts each bit of words independently with probability threshold/2^64. It panics
// unless threshold is between 1 and MaxFlipThreshold, so that no parameter can turn the noise off.
func (g *Generator) FlipBits(words []uint64, threshold uint64) {
	switch {
	case threshold < 1 || threshold > MaxFlipThreshold:
		panic(fmt.Sprintf("flip threshold is %d, expected 1 to %d", threshold, uint64(MaxFlipThreshold)))
	case threshold < denseFlipThreshold:
		g.flipSparse(words, threshold)
	default:
		g.flipDense(words, threshold)
	}
}

// flipDense compares 64 uniform integers at once with threshold, from the most significant bit.
// Each draw decides half of the remaining comparisons, so a word takes about 7 draws.
func (g *Generator) flipDense(words []uint64, threshold uint64) {
	for index := range words {
		undecided, flips := uint64(math.MaxUint64), uint64(0)
		for rest := threshold; rest != 0 && undecided != 0; rest <<= 1 {
			differing := undecided & g.source.Uint64()
			flips |= differing & -(rest >> 63)
			undecided &^= differing
		}
		words[index] ^= flips
	}
}

// flipSparse draws the geometric gap before each flip, so its cost follows the number of flips.
// A gap is a number of whole blocks without a flip plus an offset in the next block.
func (g *Generator) flipSparse(words []uint64, threshold uint64) {
	bitCount := 64 * uint64(len(words))
	blockSize := min(math.MaxUint64/threshold, bitCount)
	for bitIndex := uint64(0); bitIndex < bitCount; {
		if g.drawNoFlip(blockSize, threshold) {
			bitIndex += blockSize
			continue
		}
		offset := g.drawUniform(blockSize)
		for !g.drawNoFlip(offset, threshold) {
			offset = g.drawUniform(blockSize)
		}
		bitIndex += offset
		if bitIndex < bitCount {
			words[bitIndex/64] ^= 1 << (bitIndex % 64)
		}
		bitIndex++
	}
}

// drawNoFlip returns true with probability (1-p)^bitCount, for p = threshold/2^64 and
// bitCount*p < 1. It is drawBernoulliExp for the binomial series: the first k steps all succeed
// with probability C(bitCount, k) * p^k.
func (g *Generator) drawNoFlip(bitCount, threshold uint64) bool {
	step := uint64(1)
	for g.source.Uint64() < (bitCount+1-step)*threshold && (step == 1 || g.drawUniform(step) == 0) {
		step++
	}
	return step%2 == 1
}
