package results

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/internal/estimate"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/roster"
)

// NoiseSigmas is the threshold below which a value is lost in the noise. Of 2,000 empty bins about 3 exceed it by
// chance, whereas 50 would exceed estimate.ConfidenceSigmas.
const NoiseSigmas = 3

// Kind says how a value was obtained.
type Kind string

// The values of Kind.
const (
	// KindCounter is the exact sum of the included relays' counts and noise.
	KindCounter Kind = "counter"
	// KindDistinct is an estimate of a distinct count.
	KindDistinct Kind = "distinct"
	// KindLowerBound is the lower bound that a saturated sketch gives.
	KindLowerBound Kind = "lower_bound"
	// KindMissing marks the row of a round without a result.
	KindMissing Kind = "missing"
)

// Statistic holds the values of one statistic or distinct count in one round.
type Statistic struct {
	Name string
	Kind Kind
	// Values has one element per bin. A distinct count has one, rounded to an integer.
	Values []int64
	// Sigma is the standard deviation of the error of each value, and 0 for KindLowerBound.
	Sigma float64
	// Coverage is the included share of the weight of the relays that see the statistic's events.
	Coverage float64
	// IsImplausible marks values that no honest traffic and noise explain. It applies to all bins.
	IsImplausible bool
	// HasOverflow marks a statistic with a total of 2^63 or more, whose Values are not its totals. It implies IsImplausible.
	HasOverflow bool
	// Exactly one of Counter and Distinct is set.
	Counter  *measurement.Statistic
	Distinct *measurement.Distinct
	// extrapolation is nil if the statistic has no network estimate.
	extrapolation *estimate.Extrapolation
}

// ListBins returns the name of each value.
func (s *Statistic) ListBins() []string {
	if s.Counter == nil {
		return []string{""}
	}
	return s.Counter.ListBinNames()
}

// GetRole returns the role whose relays see the statistic's events, or 0 for all relays.
func (s *Statistic) GetRole() roster.Role {
	if s.Counter == nil {
		return s.Distinct.Role
	}
	return s.Counter.Role
}

// SumsBytes reports whether the names of the summed fields indicate that the values are in bytes.
func (s *Statistic) SumsBytes() bool {
	return s.Counter != nil && len(s.Counter.Sum) > 0 &&
		!slices.ContainsFunc(s.Counter.Sum, func(field string) bool { return !strings.Contains(field, "bytes") })
}

// IsLostInNoise reports whether value cannot be distinguished from zero. An implausible value is not.
func (s *Statistic) IsLostInNoise(value int64) bool {
	return !s.IsImplausible && float64(value) < NoiseSigmas*s.Sigma
}

// Scale extrapolates value to the excluded relays, on the assumption that their traffic is proportional to their
// weight. ok is false for a distinct count, which is not linear in the set of relays, after an overflow,
// and if Coverage is so small that the estimate is undefined or overflows.
func (s *Statistic) Scale(value int64) (scaledValue int64, ok bool) {
	// Adding an offset keeps the digits of a value above 2^53.
	offset := math.Round(float64(value) * (1 - s.Coverage) / s.Coverage)
	return value + int64(offset), s.Kind == KindCounter && !s.HasOverflow && math.Abs(float64(value)+offset) < math.MaxInt64
}

// EstimateNetwork returns the total of the round's Scope for value. ok is false if no honest figure exists.
func (s *Statistic) EstimateNetwork(value int64) (interval estimate.Interval, ok bool) {
	if s.extrapolation == nil {
		return estimate.Interval{}, false
	}
	return s.extrapolation.Apply(value, s.Sigma)
}

// SelectLargestBins returns the indexes of the limit largest values, largest first. If there are no more than
// limit bins, it returns all in their own order.
func (s *Statistic) SelectLargestBins(limit int) []int {
	indexes := make([]int, min(len(s.Values), limit))
	for index := range indexes {
		indexes[index] = index
	}
	if len(s.Values) <= limit {
		return indexes
	}
	s.SortBins(indexes)
	for index := limit; index < len(s.Values); index++ {
		if s.Values[index] > s.Values[indexes[limit-1]] {
			indexes[limit-1] = index
			s.SortBins(indexes)
		}
	}
	return indexes
}

// SortBins sorts the indexes of bins by descending value.
func (s *Statistic) SortBins(indexes []int) {
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Or(cmp.Compare(s.Values[b], s.Values[a]), a-b) })
}
