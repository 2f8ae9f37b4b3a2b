package results

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/internal/estimate"
)

// journal/anomalous-results.md gives the reasons for these values.
const (
	// RecentRoundCount is the number of earlier published rounds whose median a value is compared with.
	RecentRoundCount = 7
	// minComparableCount is the least number of values of which one outlier is not the median.
	minComparableCount = 3
	anomalyFactor      = 3
	// minReportedShare is the share of its statistic's total by which an anomalous bin must change to be reported.
	minReportedShare = 0.1
)

// Comparison relates a value to the comparable ones of recent rounds. The zero value means that they are too few.
type Comparison struct {
	// Median is not negative. Factor is the value over Median, or 0 if either is lost in the noise.
	Median, Factor float64
	// IsAnomalous is set if the value's whole interval is over anomalyFactor times Median, or as far under it.
	IsAnomalous bool
}

// compareValues allows for the noise of the median too, or every empty bin would be anomalous whenever noise lifts it.
func compareValues(value Value, earlier []Value) (c Comparison) {
	var estimates, sigmas []float64
	for _, other := range earlier {
		if other.Kind != KindLowerBound && isFinite(other.Estimate) {
			estimates = append(estimates, other.GetBestInterval().Estimate)
			sigmas = append(sigmas, other.Sigma)
		}
	}
	interval := value.GetBestInterval()
	if len(estimates) < minComparableCount || !isFinite(interval.Estimate) {
		return c
	}
	c.Median = max(computeMedian(estimates), 0)
	sigma := computeMedian(sigmas)
	if c.Median > NoiseSigmas*sigma && !value.IsLost {
		c.Factor = max(interval.Estimate, 0) / c.Median
	}
	margin := estimate.ConfidenceSigmas * sigma
	isHigh := interval.Low > anomalyFactor*(c.Median+margin)
	// A negative estimate counts as 0, because no true total is negative.
	isLow := anomalyFactor*(interval.High-min(interval.Estimate, 0)) < c.Median-margin
	c.IsAnomalous = (isHigh || isLow) && !value.Kind.IsDerived()
	return c
}

func computeMedian(values []float64) float64 {
	slices.Sort(values)
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}

// listRecent yields the plausible statistics of the view's Recent rounds that have the name and the kind of s.
func (s *Statistic) listRecent(yield func(*Statistic) bool) {
	for _, view := range s.view.Recent {
		other := view.FindStatistic(s.Name)
		if other != nil && s.Kind == KindQuantile {
			other = other.Quantiles
		}
		isComparable := other != nil && other.Kind == s.Kind && !other.IsImplausible
		if isComparable && !s.IsImplausible && !yield(other) {
			return
		}
	}
}

// CompareBin compares a bin with those values of the view's Recent rounds that have its definition.
func (s *Statistic) CompareBin(binIndex int) Comparison {
	earlier := make([]Value, 0, RecentRoundCount)
	for other := range s.listRecent {
		if index := other.FindBin(s.GetBin(binIndex), binIndex); index >= 0 && other.GetDefinition(index) == s.GetDefinition(binIndex) {
			earlier = append(earlier, other.GetValue(index))
		}
	}
	return compareValues(s.GetValue(binIndex), earlier)
}

func (s *Statistic) compareTotal() Comparison {
	total, ok := s.computeTotal()
	if !ok {
		return Comparison{}
	}
	var earlier []Value
	for other := range s.listRecent {
		if value, ok := other.computeTotal(); ok && other.defineTotal() == s.defineTotal() {
			earlier = append(earlier, value)
		}
	}
	return compareValues(total, earlier)
}

// FindAnomaly names the statistic if its total is anomalous, or else its anomalous bin with the largest change, if that
// reaches minReportedShare. It returns "" if there is neither.
func (s *Statistic) FindAnomaly() (name string) {
	if s.Kind.IsDerived() || len(s.view.Recent) < minComparableCount {
		return ""
	}
	total := s.compareTotal()
	if total.IsAnomalous {
		return s.Name
	}
	comparisons := make([]Comparison, s.CountBins())
	medianSum := 0.0
	for index := range comparisons {
		comparisons[index] = s.CompareBin(index)
		medianSum += comparisons[index].Median
	}
	// A total that is absent, or was a lower bound, has no median.
	leastChange := minReportedShare * cmp.Or(total.Median, medianSum)
	for index, comparison := range comparisons {
		value := s.GetValue(index)
		if change := math.Abs(value.GetBestInterval().Estimate - comparison.Median); comparison.IsAnomalous && change >= leastChange {
			leastChange = change
			name = strings.TrimSpace(s.Name + " " + s.GetBin(index))
		}
	}
	return name
}

// FormatAnomalies returns a sentence on the anomalous totals, or "" if there is none.
func (v *View) FormatAnomalies() string {
	return v.formatStatistics("Anomalous", (*Statistic).FindAnomaly, fmt.Sprintf(
		"A total is over %d times, or under 1/%[1]d of, its recent median. Either the usage has changed, or a relay sent false values.",
		anomalyFactor))
}
