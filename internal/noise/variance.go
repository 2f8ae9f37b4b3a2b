package noise

import (
	"math"
	"math/bits"
)

// MaxVariance is the largest variance that AddGaussian accepts.
const MaxVariance = 0x1p112

// Variance is the parameter sigma^2 of a discrete Gaussian, as the integer High * 2^64 + Low.
type Variance struct {
	High uint64 `cbor:"high"`
	Low  uint64 `cbor:"low"`
}

// CeilVariance returns the least variance that is at least value, which must be in [0, 2^128).
func CeilVariance(value float64) Variance {
	high, fraction := math.Modf(math.Ldexp(math.Ceil(value), -64))
	return Variance{High: uint64(high), Low: uint64(math.Ldexp(fraction, 64))}
}

// ToFloat returns the variance with a relative error of at most 2^-52.
func (v Variance) ToFloat() float64 { return math.Ldexp(float64(v.High), 64) + float64(v.Low) }

// Multiply returns factor times the variance, which must be below 2^128.
func (v Variance) Multiply(factor uint64) Variance {
	product := uint128{v.High, v.Low}.multiply(factor)
	return Variance{High: product.high, Low: product.low}
}

// uint128 is an unsigned integer. Callers keep every result in range.
type uint128 struct{ high, low uint64 }

func computeSquare(value uint64) uint128 {
	high, low := bits.Mul64(value, value)
	return uint128{high, low}
}

func (a uint128) add(b uint128) uint128 {
	low, carry := bits.Add64(a.low, b.low, 0)
	high, _ := bits.Add64(a.high, b.high, carry)
	return uint128{high, low}
}

func (a uint128) subtract(b uint128) uint128 {
	low, borrow := bits.Sub64(a.low, b.low, 0)
	high, _ := bits.Sub64(a.high, b.high, borrow)
	return uint128{high, low}
}

func (a uint128) multiply(factor uint64) uint128 {
	high, low := bits.Mul64(a.low, factor)
	return uint128{high + a.high*factor, low}
}

func (a uint128) isLess(b uint128) bool {
	_, borrow := bits.Sub64(a.low, b.low, 0)
	_, borrow = bits.Sub64(a.high, b.high, borrow)
	return borrow != 0
}

// ceilSquareRoot returns the least integer whose square is at least a, for a in [1, 2^126].
func (a uint128) ceilSquareRoot() uint64 {
	var below uint64 // the largest integer whose square is less than a
	for bit := uint64(1) << 62; bit != 0; bit >>= 1 {
		if computeSquare(below | bit).isLess(a) {
			below |= bit
		}
	}
	return below + 1
}
