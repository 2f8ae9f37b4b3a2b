// Package noise samples discrete Gaussians and bit flips exactly, and accounts for their privacy
// under zero-concentrated differential privacy (zCDP).
//
// Sampling uses integer arithmetic only, so a seed yields the same noise on every architecture.
package noise

import (
	"math/bits"
	"math/rand/v2"
)

// Generator draws noise from the ChaCha8Rand stream of a seed. It is not safe for concurrent use.
type Generator struct {
	source rand.ChaCha8
}

// NewGenerator returns the generator for seed, which must be secret and have no other use.
func NewGenerator(seed [32]byte) *Generator {
	generator := new(Generator)
	generator.source.Seed(seed)
	return generator
}

// Erase overwrites the state, after which the generator must not be used. It is not inlined, so
// that the compiler cannot remove its stores as dead.
//
//go:noinline
func (g *Generator) Erase() { *g = Generator{} }

// drawUniform returns a uniform integer in [0, bound), by multiplication with rejection.
func (g *Generator) drawUniform(bound uint64) uint64 {
	for {
		value, remainder := bits.Mul64(g.source.Uint64(), bound)
		if remainder >= bound || remainder >= -bound%bound {
			return value
		}
	}
}

// drawBernoulli returns true with probability numerator/denominator, which is at most 1.
// It compares a uniform real with the fraction, and draws only the 64-bit digits that it needs.
func (g *Generator) drawBernoulli(numerator, denominator uint128) bool {
	for {
		isDecided, isBelow, remainder := compareDigit(g.source.Uint64(), numerator, denominator)
		if isDecided {
			return isBelow
		}
		numerator = remainder
	}
}

// compareDigit compares the interval [digit, digit+1) / 2^64 with numerator/denominator. If the
// fraction is inside the interval, remainder/denominator is its relative position there.
func compareDigit(digit uint64, numerator, denominator uint128) (isDecided, isBelow bool, remainder uint128) {
	// (top, middle, bottom) = numerator * 2^64 - digit * denominator
	lowCarry, bottom := bits.Mul64(digit, denominator.low)
	top, middle := bits.Mul64(digit, denominator.high)
	middle, carry := bits.Add64(middle, lowCarry, 0)
	bottom, borrow := bits.Sub64(0, bottom, 0)
	middle, borrow = bits.Sub64(numerator.low, middle, borrow)
	top, borrow = bits.Sub64(numerator.high, top+carry, borrow)
	remainder = uint128{middle, bottom}
	return borrow != 0 || top != 0 || !remainder.isLess(denominator), borrow == 0, remainder
}

// drawBernoulliExp returns true with probability exp(-x), for x = numerator/denominator.
//
// For x below 1 it draws Bernoulli(x/k) for k = 1, 2, ... until one fails. The first k all succeed
// with probability x^k/k!, so the failure is at an odd k with probability 1 - x + x^2/2! - ...
// (Canonne, Kamath and Steinke, 2020). With a denominator of at most 2^113, the divisor overflows
// only after 2^15 successes, which have probability below 2^-400000.
func (g *Generator) drawBernoulliExp(numerator, denominator uint128) bool {
	for !numerator.isLess(denominator) {
		if !g.drawBernoulliInverseE() {
			return false
		}
		numerator = numerator.subtract(denominator)
	}
	isOdd := true
	for divisor := denominator; g.drawBernoulli(numerator, divisor); divisor = divisor.add(denominator) {
		isOdd = !isOdd
	}
	return isOdd
}

// The first inverseETerms steps of drawBernoulliExp at x = 1 have inverseEOutcomes (12!) equally
// likely outcomes. One passes every step, and inverseEOddOutcomes fail at an odd step.
const (
	inverseETerms       = 12
	inverseEOutcomes    = 479_001_600
	inverseEOddOutcomes = 176_214_840
)

// drawBernoulliInverseE returns true with probability 1/e, almost always from a single draw.
func (g *Generator) drawBernoulliInverseE() bool {
	if outcome := g.drawUniform(inverseEOutcomes); outcome != 0 {
		return outcome <= inverseEOddOutcomes
	}
	step := uint64(inverseETerms + 1)
	for g.drawUniform(step) == 0 {
		step++
	}
	return step%2 == 1
}
