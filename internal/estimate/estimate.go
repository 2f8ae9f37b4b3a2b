// Package estimate extrapolates a published total to the relays that it lacks. docs/results.md states the model, and
// journal/network-estimate.md the alternatives.
//
// A relay's traffic is its weight times a factor of its own and one of its operator, both log-normal with mean 1. The
// upper end of an interval is a quantile of that model. The lower end assumes nothing, because an excluded relay may
// have been offline.
package estimate

import (
	"errors"
	"math"

	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	// ConfidenceSigmas is the half-width of a two-sided 95% interval, in standard deviations.
	ConfidenceSigmas = 1.96
	// upperSigmas is the one-sided 95% quantile. The lower end uses none of the 5% unless the noise dominates.
	upperSigmas = 1.645
	// The variances of the logarithms of the two factors. Together they put one weight in three off by a factor of 2.
	relayLogVariance, operatorLogVariance = 0.25, 0.25
	// minTrafficLogVariance is the least skew of traffic between relays. What the weights do not explain of it counts
	// as their error, so that nearly equal placeholders give a wide interval.
	minTrafficLogVariance = 1.5
	// uniformShare is the part of the traffic that the upper end divides equally, so that a relay of weight 0 counts.
	uniformShare = 0.1
	// MaxMagnitude leaves room in an int64 to round an interval outward.
	MaxMagnitude = 8e18
)

// The reasons for which a total has no estimate.
var (
	ErrNoWeights        = errors.New("the roster has no weights, or equal ones")
	ErrNoIncludedWeight = errors.New("every included relay has weight 0")
	ErrOldFormat        = errors.New("results of v0.1.0 do not record how the weight is distributed")
)

// Group describes a set of relays. Its counts are real numbers, so that it can be the expectation of a random set.
type Group struct {
	Count, Weight float64
	// The sums of the squared weights of the relays, and of their operators.
	RelaySquares, OperatorSquares float64
}

// SplitCoverage returns the two groups of listed relays of a coverage of format 2.
func SplitCoverage(c *protocol.Coverage) (included, excluded Group) {
	included = Group{float64(c.IncludedCount), float64(c.IncludedWeight), c.IncludedRelaySquares.ToFloat(), c.IncludedOperatorSquares.ToFloat()}
	excluded = Group{
		float64(c.ListedCount - c.IncludedCount), float64(c.ListedWeight - c.IncludedWeight),
		c.ExcludedRelaySquares.ToFloat(), c.ExcludedOperatorSquares.ToFloat(),
	}
	return included, excluded
}

// addUnlisted returns excluded with the relays outside the roster. Their sizes are taken to be like those of the listed
// relays. They are no random sample, so they count as one operator, whose error does not average out.
func addUnlisted(included, excluded Group, unlistedWeight float64) Group {
	ratio := unlistedWeight / (included.Weight + excluded.Weight)
	square := unlistedWeight * unlistedWeight
	return Group{
		Count:           excluded.Count + ratio*(included.Count+excluded.Count),
		Weight:          excluded.Weight + unlistedWeight,
		RelaySquares:    excluded.RelaySquares + min(ratio*(included.RelaySquares+excluded.RelaySquares), square),
		OperatorSquares: excluded.OperatorSquares + square,
	}
}

// SelectFraction returns the expectation of a subset that contains each operator of g with probability fraction.
func (g Group) SelectFraction(fraction float64) Group {
	return Group{fraction * g.Count, fraction * g.Weight, fraction * g.RelaySquares, fraction * g.OperatorSquares}
}

// computeLogVariance returns the variance of the logarithm of g's traffic per weight, by the log-normal distribution
// that has the mean and the variance of the sum. No group varies more than a single relay.
func (g Group) computeLogVariance(relayVariance float64) float64 {
	if g.Weight == 0 {
		return relayVariance + operatorLogVariance
	}
	variance := math.Expm1(operatorLogVariance)*g.OperatorSquares + math.Exp(operatorLogVariance)*math.Expm1(relayVariance)*g.RelaySquares
	return min(math.Log1p(variance/(g.Weight*g.Weight)), relayVariance+operatorLogVariance)
}

// computeWeightSkew returns the squared coefficient of variation of the weights of both groups.
func computeWeightSkew(included, excluded Group) float64 {
	weight := included.Weight + excluded.Weight
	return (included.Count+excluded.Count)*(included.RelaySquares+excluded.RelaySquares)/(weight*weight) - 1
}

// HasWeights reports whether the weights of the relays of both groups differ by more than rounding errors.
func HasWeights(included, excluded Group) bool { return computeWeightSkew(included, excluded) > 1e-12 }

// Extrapolation gives the excluded relays' traffic as a multiple of the included relays'. The zero value is that of a
// round without excluded relays.
type Extrapolation struct {
	// Ratio follows from the weights, and HighRatio is exceeded in 5% of rounds.
	Ratio, HighRatio float64
}

// NewExtrapolation returns the extrapolation from included to excluded and to unlistedWeight outside the roster, or the
// reason for which there is none.
func NewExtrapolation(included, excluded Group, unlistedWeight float64) (Extrapolation, error) {
	switch {
	case excluded.Count == 0 && unlistedWeight == 0:
		return Extrapolation{}, nil
	case !HasWeights(included, excluded):
		return Extrapolation{}, ErrNoWeights
	case included.Weight == 0:
		return Extrapolation{}, ErrNoIncludedWeight
	}
	relayVariance := max(relayLogVariance, minTrafficLogVariance-operatorLogVariance-math.Log1p(computeWeightSkew(included, excluded)))
	excluded = addUnlisted(included, excluded, unlistedWeight)
	includedVariance := included.computeLogVariance(relayVariance)
	excludedVariance := excluded.computeLogVariance(relayVariance)
	factor := math.Exp(upperSigmas*math.Sqrt(includedVariance+excludedVariance) + (includedVariance-excludedVariance)/2)
	weight := included.Weight + excluded.Weight
	highWeight := excluded.Weight + uniformShare*max(weight*excluded.Count/(included.Count+excluded.Count)-excluded.Weight, 0)
	return Extrapolation{excluded.Weight / included.Weight, factor * highWeight / (weight - highWeight)}, nil
}

// Interval is a value with its 95% interval.
type Interval struct{ Value, Low, High int64 }

// Apply returns the network's total for a published value with noise of standard deviation sigma. ok is false if an
// end of the interval overflows.
func (e Extrapolation) Apply(value int64, sigma float64) (interval Interval, ok bool) {
	total, noise := float64(value), ConfidenceSigmas*sigma
	// The three are offsets from value, which keeps the digits of a value above 2^53.
	middle := total * e.Ratio
	low := -noise + min(total-noise, 0)*e.Ratio
	high := middle + math.Hypot(noise*(1+e.Ratio), math.Hypot(max(total, 0), sigma)*(e.HighRatio-e.Ratio))
	if math.Abs(total)+max(high, -low) >= MaxMagnitude {
		return Interval{}, false
	}
	return Interval{value + int64(math.Round(middle)), value + int64(math.Floor(low)), value + int64(math.Ceil(high))}, true
}
