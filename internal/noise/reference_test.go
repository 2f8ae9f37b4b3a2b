package noise

import (
	"math/big"
	"math/rand"
)

// referenceSampler is the sampler of Canonne, Kamath and Steinke (2020) in math/big. It shares no
// code with Generator, and its proposal distribution is a different one.
type referenceSampler struct{ source *rand.Rand }

func newReferenceSampler(seed int64) referenceSampler {
	return referenceSampler{rand.New(rand.NewSource(seed))}
}

func convertToBig(value uint128) *big.Int {
	result := new(big.Int).SetUint64(value.high)
	return result.Lsh(result, 64).Add(result, new(big.Int).SetUint64(value.low))
}

func (s referenceSampler) drawBernoulliExp(numerator, denominator *big.Int) bool {
	one := big.NewInt(1)
	for numerator.Cmp(denominator) > 0 {
		if !s.drawBernoulliExp(one, one) {
			return false
		}
		numerator = new(big.Int).Sub(numerator, denominator)
	}
	for step := int64(1); ; step++ {
		bound := new(big.Int).Mul(denominator, big.NewInt(step))
		if new(big.Int).Rand(s.source, bound).Cmp(numerator) >= 0 {
			return step%2 == 1
		}
	}
}

func (s referenceSampler) drawLaplace(scale *big.Int) *big.Int {
	one := big.NewInt(1)
	for {
		value := new(big.Int).Rand(s.source, scale)
		if !s.drawBernoulliExp(value, scale) {
			continue
		}
		for s.drawBernoulliExp(one, one) {
			value.Add(value, scale)
		}
		if s.source.Intn(2) == 0 {
			return value
		}
		if value.Sign() != 0 {
			return value.Neg(value)
		}
	}
}

func (s referenceSampler) drawGaussian(variance Variance) int64 {
	exactVariance := convertToBig(uint128{variance.High, variance.Low})
	scale := new(big.Int).Sqrt(exactVariance)
	scale.Add(scale, big.NewInt(1))
	denominator := new(big.Int).Mul(scale, scale)
	denominator.Mul(denominator, exactVariance).Lsh(denominator, 1)
	for {
		value := s.drawLaplace(scale)
		distance := new(big.Int).Abs(value)
		distance.Mul(distance, scale).Sub(distance, exactVariance)
		if s.drawBernoulliExp(distance.Mul(distance, distance), denominator) {
			return value.Int64()
		}
	}
}
