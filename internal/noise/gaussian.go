package noise

import "fmt"

// maxBlockIndex keeps magnitudes below 2^63. The Gaussian mass beyond it is less than 2^-11000.
const maxBlockIndex = 126

// AddGaussian adds an independent sample to each counter, modulo 2^64. A sample is the integer x
// with probability proportional to exp(-x^2 / (2 * variance)). It panics unless variance is between
// 1 and MaxVariance, so that no parameter can turn the noise off.
func (g *Generator) AddGaussian(counters []uint64, variance Variance) {
	if value := variance.ToFloat(); value < 1 || value > MaxVariance {
		panic(fmt.Sprintf("noise variance is %g, expected 1 to %g", value, MaxVariance))
	}
	exactVariance := uint128{variance.High, variance.Low}
	blockSize := exactVariance.ceilSquareRoot()
	for index := range counters {
		counters[index] += g.drawGaussian(exactVariance, blockSize)
	}
}

// drawGaussian returns one sample in two's complement, by rejection sampling.
//
// The proposal has a block index k with weight exp(-k), a uniform magnitude x in that block of
// integers, and a fair sign. It is accepted with probability exp(k - 1/2 - x^2/(2*variance)),
// which leaves the Gaussian weight times a constant. That is a probability because
// x >= k*blockSize and blockSize^2 >= variance bound the exponent by -(k-1)^2/2.
func (g *Generator) drawGaussian(variance uint128, blockSize uint64) uint64 {
	denominator := variance.add(variance)
	for {
		var blockIndex uint64
		for g.drawBernoulliInverseE() {
			blockIndex++
		}
		offsetAndSign := g.drawUniform(2 * blockSize)
		magnitude, sign := blockIndex*blockSize+offsetAndSign>>1, offsetAndSign&1
		// Negative zero is rejected, or 0 would have twice its weight.
		if blockIndex > maxBlockIndex || (magnitude == 0 && sign == 1) {
			continue
		}
		numerator := computeSquare(magnitude).add(variance).subtract(denominator.multiply(blockIndex))
		if g.drawBernoulliExp(numerator, denominator) {
			return (magnitude ^ -sign) + sign
		}
	}
}
