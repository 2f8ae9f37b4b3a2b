package results

import (
	"math"

	"github.com/kalvane/kalcount/internal/estimate"
	"github.com/kalvane/kalcount/internal/measurement"
)

// journal/derived-values.md compares the methods of this file with simpler ones.

var unknownInterval = Interval{math.NaN(), math.Inf(-1), math.Inf(1)}

func (v *View) newRatio(ratio *measurement.Ratio) *Statistic {
	numerator := v.FindStatistic(ratio.Numerator)
	denominator := v.FindStatistic(ratio.Denominator)
	role := numerator.Role
	if denominator.IsWithheld || !numerator.IsWithheld && denominator.Coverage < numerator.Coverage {
		role = denominator.Role
	}
	s := v.newStatistic(ratio.Name, KindRatio, role, ratio.Presentation)
	s.Ratio = ratio
	dividesBytes := numerator.Unit == unitBytes && denominator.Unit != unitBytes
	if s.Unit == "" && s.Scale == 1 && dividesBytes {
		s.Unit = unitBytes
	}
	s.Scale *= numerator.Scale / denominator.Scale
	s.IsImplausible = !s.IsWithheld && (numerator.IsImplausible || denominator.IsImplausible)
	s.operands = &ratioOperands{numerator, denominator, numerator.CountBins()}
	if denominator.CountBins() != 1 {
		s.operands.binCount = min(numerator.CountBins(), denominator.CountBins())
	}
	return s
}

// ratioOperands have the same bins, but a distinct count may have a total before them, and the denominator may have only a total.
type ratioOperands struct {
	numerator, denominator *Statistic
	binCount               int
}

// findIndex returns the bin of operand that enters the ratio's bin binIndex.
func (o *ratioOperands) findIndex(operand *Statistic, binIndex int) int {
	return max(binIndex+operand.CountBins()-o.binCount, 0)
}

func (s *Statistic) computeRatio(binIndex int) Value {
	numerator, denominator := s.operands.numerator, s.operands.denominator
	dividend := numerator.GetValue(s.operands.findIndex(numerator, binIndex))
	divisor := denominator.GetValue(s.operands.findIndex(denominator, binIndex))
	value := Value{Kind: KindRatio, Interval: unknownInterval}
	// The extrapolations of one role cancel. Both operands have one scope, so neither is extrapolated if the other is partial.
	if numerator.Role == denominator.Role || dividend.IsPartial || divisor.IsPartial {
		dividend.HasNetwork = false
		divisor.HasNetwork = false
		value.IsPartial = s.view.lacksRelays(numerator.Role) || s.view.lacksRelays(denominator.Role)
	}
	isSaturated := dividend.Kind == KindLowerBound || divisor.Kind == KindLowerBound
	if !s.IsImplausible && !isSaturated && !divisor.IsLost {
		value.Interval = divideIntervals(dividend.GetBestInterval(), divisor.GetBestInterval())
	}
	return value
}

// divideIntervals returns the ratio of two independent estimates. Its interval holds each r for which that of
// dividend - r * divisor contains 0. For symmetric intervals that is Fieller's, which is exact.
func divideIntervals(dividend, divisor Interval) Interval {
	if divisor.Low <= 0 {
		return unknownInterval
	}
	ratio := dividend.Estimate / divisor.Estimate
	return Interval{
		ratio,
		-findRatioLimit(-dividend.Estimate, dividend.Estimate-dividend.Low, divisor),
		findRatioLimit(dividend.Estimate, dividend.High-dividend.Estimate, divisor),
	}
}

// findRatioLimit returns the r for which r * b - a = hypot(aMargin, r * bMargin), where b is divisor.Estimate and bMargin
// is its margin on the side that raises a / b.
func findRatioLimit(a, aMargin float64, divisor Interval) float64 {
	b := divisor.Estimate
	bMargin := b - divisor.Low
	if a+aMargin < 0 {
		bMargin = divisor.High - b
	}
	if math.IsInf(aMargin, 1) {
		return aMargin
	}
	root := math.Sqrt(aMargin*aMargin*b*b + bMargin*bMargin*(a*a-aMargin*aMargin))
	// Each of the two forms of the quadratic's solution avoids the other's division by zero.
	if a < 0 {
		return (a*a - aMargin*aMargin) / (a*b - root)
	}
	return (a*b + root) / (b*b - bMargin*bMargin)
}

func (v *View) newQuantiles(histogram *Statistic) *Statistic {
	counter := histogram.Counter
	s := v.newStatistic(counter.Name, KindQuantile, counter.Role, measurement.Presentation{Unit: inferUnit(counter.GroupBy)})
	s.Counter = counter
	s.IsImplausible = histogram.IsImplausible
	for _, fraction := range counter.Quantiles {
		value := Value{Kind: KindQuantile, Interval: unknownInterval, IsPartial: v.lacksRelays(s.Role)}
		if !s.IsImplausible {
			value.Interval = estimateQuantile(counter.Edges, histogram.Values, histogram.Sigma, fraction.ToFloat())
		}
		s.estimates = append(s.estimates, value)
	}
	s.bins = newBinNames(listQuantileBins(counter))
	return s
}

// estimateQuantile returns a quantile of a histogram whose counts have noise of standard deviation sigma. The interval's
// ends are edges, because the counts say nothing about the values within a bin. The estimate interpolates in its bin, and
// is unknown unless both ends are finite.
func estimateQuantile(edges, counts []int64, sigma, fraction float64) Interval {
	// excess is the count below an edge, less that below the quantile.
	excess := 0.0
	for _, count := range counts {
		excess -= fraction * float64(count)
	}
	interval := unknownInterval
	lowIndex := len(edges)
	highIndex := 0
	for index, edge := range edges {
		excess += float64(counts[index])
		variance := (1-fraction)*(1-fraction)*float64(index+1) + fraction*fraction*float64(len(edges)-index)
		margin := estimate.ConfidenceSigmas * sigma * math.Sqrt(variance)
		// Each end stops at the outermost edge that noise leaves in doubt, so that only one test can exclude the truth.
		if excess >= -margin {
			lowIndex = min(lowIndex, index)
		}
		if excess <= margin {
			highIndex = index + 1
		}
		if count := float64(counts[index]); index > 0 && excess >= 0 && excess < count {
			interval.Estimate = float64(edge) - excess/count*float64(edge-edges[index-1])
		}
	}
	if lowIndex > 0 {
		interval.Low = float64(edges[lowIndex-1])
	}
	if highIndex < len(edges) {
		interval.High = float64(edges[highIndex])
	}
	if !isFinite(interval.High - interval.Low) {
		interval.Estimate = math.NaN()
	}
	return interval
}

func isFinite(value float64) bool { return math.Abs(value) <= math.MaxFloat64 }

// FindBinSource returns the statistic whose bins s has: the numerator of a ratio, and else s.
func (s *Statistic) FindBinSource() *Statistic {
	if s.Ratio != nil {
		return s.view.FindStatistic(s.Ratio.Numerator)
	}
	return s
}
