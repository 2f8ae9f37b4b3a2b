package results

import (
	"cmp"
	"math"
	"regexp"
	"slices"

	"github.com/kalvane/kalcount/internal/estimate"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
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
	// KindLowerBound is the lower bound that a saturated sketch gives. Only a Value has it.
	KindLowerBound Kind = "lower_bound"
	KindRatio      Kind = "ratio"
	KindQuantile   Kind = "quantile"
	// KindMissing marks a row without a value.
	KindMissing Kind = "missing"
)

// IsDerived reports whether values of the kind are computed from totals.
func (k Kind) IsDerived() bool { return k == KindRatio || k == KindQuantile }

// Interval is an estimate with its 95% interval. An end without a limit is infinite, and an unknown Estimate is NaN.
type Interval struct{ Estimate, Low, High float64 }

// Value is one bin of one statistic in one round, before its scale. Every output is built from it.
type Value struct {
	Kind Kind
	// Interval covers the noise. Only a ratio's can cover missing relays too. An implausible value's has no ends.
	Interval
	// Total is a counter's published value with all its digits, or a rounded distinct count.
	Total int64
	// Sigma is the standard deviation of the error of Total.
	Sigma float64
	// Network is the total of the round's Scope, if HasNetwork is set.
	Network    estimate.Interval
	HasNetwork bool
	// IsLost marks a Total that cannot be distinguished from zero. An implausible one is not.
	IsLost bool
	// IsPartial marks a value whose best interval says nothing about missing relays.
	IsPartial bool
}

// GetBestInterval returns the network estimate if there is one, and otherwise v.Interval.
func (v *Value) GetBestInterval() Interval {
	if v.HasNetwork {
		return Interval{float64(v.Network.Value), float64(v.Network.Low), float64(v.Network.High)}
	}
	return v.Interval
}

// Statistic is a statistic, its quantiles, a distinct count or a ratio in one round. It computes values, bin names and
// definitions on demand, because a trend needs one bin of thousands. It is not safe for concurrent use.
type Statistic struct {
	Name string
	Kind Kind
	// Description is the measurement's text. Scale converts a value to Unit.
	Description, Unit string
	Scale             float64
	// Coverage is the included share of the weight of Role. A ratio has the role of its less covered operand.
	Role     roster.Role
	Coverage float64
	// IsImplausible marks values that no honest traffic and noise explain. It applies to all bins.
	IsImplausible bool
	// HasOverflow marks a statistic with a total of 2^63 or more, whose Values are not its totals. It implies IsImplausible.
	HasOverflow bool
	// IsWithheld marks a statistic of a role with too few included relays. It has no bins.
	IsWithheld bool
	// Exactly one of these is set. Quantiles have the Counter of their histogram.
	Counter  *measurement.Statistic
	Distinct *measurement.Distinct
	Ratio    *measurement.Ratio

	// Only KindCounter has these: the total of each bin, their noise, and the extrapolation to a network estimate, if any.
	Values        []int64
	Sigma         float64
	extrapolation *estimate.Extrapolation
	// Quantiles is nil unless the measurement lists some.
	Quantiles *Statistic

	// A ratio has operands, and every other kind has its values in estimates.
	operands  *ratioOperands
	estimates []Value
	bins      *binNames
	// defineBin is set by the first call of GetDefinition.
	defineBin func(binIndex int) string
	view      *View
}

func (v *View) newStatistic(name string, kind Kind, role roster.Role, presentation measurement.Presentation) *Statistic {
	return &Statistic{
		Name: name, Kind: kind, Description: presentation.Description, Unit: presentation.Unit, Scale: presentation.GetScale(),
		Role: role, Coverage: v.ComputeCoverage(role), IsWithheld: v.Totals.IsWithheld(role), view: v,
	}
}

// bytesWordPattern matches "bytes_read" and "bytesRead", but not "kilobytes".
var bytesWordPattern = regexp.MustCompile(`(^|[^A-Za-z])bytes($|[^a-z])`)

// inferUnit returns unitBytes if the name of each field has that word, and else "".
func inferUnit(fields ...string) string {
	if len(fields) == 0 || slices.ContainsFunc(fields, func(field string) bool { return !bytesWordPattern.MatchString(field) }) {
		return ""
	}
	return unitBytes
}

func (v *View) newCounter(index int, values []int64) *Statistic {
	counter := &v.Round.Measurement.Statistics[index]
	s := v.newStatistic(counter.Name, KindCounter, counter.Role, counter.Presentation)
	s.Counter = counter
	if s.Unit == "" && s.Scale == 1 {
		s.Unit = inferUnit(counter.Sum...)
	}
	if s.IsWithheld {
		return s
	}
	s.Values = values
	s.Sigma = v.Round.ComputeSigma(v.Totals, index)
	s.HasOverflow = slices.Contains(v.Totals.Overflows, index)
	s.IsImplausible = s.HasOverflow || protocol.IsImplausible(values, s.Sigma, counter.ExpectedTotal.ToFloat())
	if extrapolation, err := v.extrapolate(counter.Role); err == nil && !s.IsImplausible {
		s.extrapolation = &extrapolation
	}
	if len(counter.Quantiles) > 0 {
		s.Quantiles = v.newQuantiles(s)
	}
	return s
}

func (v *View) newDistinct(index int) *Statistic {
	distinct := &v.Round.Measurement.Distincts[index]
	s := v.newStatistic(distinct.Name, KindDistinct, distinct.Role, distinct.Presentation)
	s.Distinct = distinct
	if s.IsWithheld {
		return s
	}
	count := v.Estimates.loadCount(v, index)
	s.bins = newBinNames(count.Bins)
	s.IsImplausible = count.IsImplausible
	for _, group := range count.Estimates {
		value := Value{
			Kind: KindDistinct, Interval: Interval{math.Round(group.Value), math.Floor(group.Low), math.Ceil(group.High)},
			Total: int64(math.Round(group.Value)), Sigma: group.StandardError, IsPartial: v.lacksRelays(s.Role),
			IsLost: group.Low <= 0 || !group.Saturated && group.Significance < NoiseSigmas,
		}
		if group.Saturated {
			value.Kind = KindLowerBound
		}
		s.estimates = append(s.estimates, s.clearIfImplausible(value))
	}
	return s
}

// clearIfImplausible removes what the noise says about value, if the noise does not explain the statistic.
func (s *Statistic) clearIfImplausible(value Value) Value {
	if s.IsImplausible {
		value.Interval = Interval{value.Estimate, unknownInterval.Low, unknownInterval.High}
		value.IsLost = false
	}
	return value
}

// GetValue returns the value of one bin.
func (s *Statistic) GetValue(binIndex int) Value {
	if s.Kind == KindRatio {
		return s.computeRatio(binIndex)
	} else if s.Kind != KindCounter {
		return s.estimates[binIndex]
	}
	return s.newCounterValue(s.Values[binIndex], s.Sigma)
}

func (s *Statistic) newCounterValue(total int64, sigma float64) Value {
	margin := math.Ceil(estimate.ConfidenceSigmas * sigma)
	value := Value{
		Kind: KindCounter, Interval: Interval{float64(total), float64(total) - margin, float64(total) + margin},
		Total: total, Sigma: sigma, IsLost: float64(total) < NoiseSigmas*sigma,
	}
	if s.extrapolation != nil {
		value.Network, value.HasNetwork = s.extrapolation.Apply(total, sigma)
	}
	value.IsPartial = !value.HasNetwork && !s.IsImplausible
	return s.clearIfImplausible(value)
}

// getExactInterval returns the Interval of a plausible counter with the digits that a float64 lacks above 2^53.
func (v *Value) getExactInterval() (interval estimate.Interval, ok bool) {
	if v.Kind != KindCounter || max(-v.Low, v.High) >= estimate.MaxMagnitude {
		return interval, false
	}
	margin := int64(math.Ceil(estimate.ConfidenceSigmas * v.Sigma))
	return estimate.Interval{Value: v.Total, Low: v.Total - margin, High: v.Total + margin}, true
}

// HasTotalBin reports whether the first bin is the empty one, which is the total over any others.
func (s *Statistic) HasTotalBin() bool { return s.CountBins() > 0 && s.GetBin(0) == "" }

// computeTotal returns the value of all bins together. ok is false if they do not add up, or overflow.
func (s *Statistic) computeTotal() (total Value, ok bool) {
	if s.Kind != KindCounter && s.HasTotalBin() {
		return s.GetValue(0), true
	}
	sum := 0.0
	for _, value := range s.Values {
		sum += float64(value)
	}
	return s.newCounterValue(int64(sum), s.Sigma*math.Sqrt(float64(len(s.Values)))), s.Values != nil && math.Abs(sum) < math.MaxInt64
}

// DivideByCoverage extrapolates value to the excluded relays, on the assumption that their traffic is proportional to their
// weight. ok is false for a distinct count, which is not linear in the set of relays, after an overflow,
// and if Coverage is so small that the estimate is undefined or overflows.
func (s *Statistic) DivideByCoverage(value int64) (quotient int64, ok bool) {
	// Adding an offset keeps the digits of a value above 2^53.
	offset := math.Round(float64(value) * (1 - s.Coverage) / s.Coverage)
	return value + int64(offset), s.Kind == KindCounter && !s.HasOverflow && math.Abs(float64(value)+offset) < math.MaxInt64
}

// SelectLargestBins returns the indexes of the limit largest values, largest first. If there are no more than
// limit bins, it returns all in their own order.
func (s *Statistic) SelectLargestBins(limit int) []int {
	indexes := make([]int, min(s.CountBins(), limit))
	for index := range indexes {
		indexes[index] = index
	}
	if s.CountBins() <= limit {
		return indexes
	}
	s.SortBins(indexes)
	for index := limit; index < s.CountBins(); index++ {
		if s.compareBins(index, indexes[limit-1]) > 0 {
			indexes[limit-1] = index
			s.SortBins(indexes)
		}
	}
	return indexes
}

// SortBins sorts the indexes of bins by descending value.
func (s *Statistic) SortBins(indexes []int) {
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Or(s.compareBins(b, a), a-b) })
}

func (s *Statistic) compareBins(a, b int) int {
	if s.Kind == KindCounter {
		return cmp.Compare(s.Values[a], s.Values[b])
	}
	return cmp.Compare(s.GetValue(a).Estimate, s.GetValue(b).Estimate)
}
