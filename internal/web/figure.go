package web

import (
	"math"
	"net/url"
	"slices"

	"github.com/kalvane/kalcount/internal/estimate"
	"github.com/kalvane/kalcount/internal/results"
)

// maxBarMemberCount is the number of members of a class that its bar lists. Its own page lists all.
const maxBarMemberCount = 10

// figure is one value with its uncertainty, ready to print.
type figure struct {
	// interval is the network estimate if there is one, and otherwise the published value with its noise.
	interval estimate.Interval
	// Quantity and Ends are the text of interval. A saturated or implausible value has no Ends.
	Quantity, Ends string
	// Total is the published value with all its digits, and Coverage the share of the network behind it.
	Total, Coverage string
	// IsPartial marks a counter that has no network estimate, and a distinct count that lacks some relays.
	IsPartial, IsDistinct              bool
	IsLost, IsSaturated, IsImplausible bool
	// IsDisputed marks every value of a round with a disputed relay.
	IsDisputed bool
}

func newFigure(view *results.View, statistic *results.Statistic, binIndex int) figure {
	value, isBytes := statistic.Values[binIndex], statistic.SumsBytes()
	f := figure{
		interval: estimate.Interval{Value: value, Low: value, High: value}, Quantity: results.FormatQuantity(float64(value), isBytes),
		Total: results.FormatInteger(value), Coverage: view.DescribeCoverage(statistic.GetRole()), IsDistinct: statistic.Distinct != nil,
		IsLost: statistic.IsLostInNoise(value), IsSaturated: statistic.Kind == results.KindLowerBound, IsImplausible: statistic.IsImplausible,
		IsDisputed: view.CountDisputed() > 0,
	}
	f.IsPartial = f.IsDistinct && statistic.Coverage < 1
	if isBytes {
		f.Total += "\u00a0B"
	}
	if f.IsSaturated {
		// A lower bound is rounded down to the three digits that are printed.
		step := math.Pow10(max(int(math.Log10(max(float64(value), 1)))-2, 0))
		f.Quantity = "at least " + results.FormatQuantity(math.Floor(float64(value)/step)*step, false)
	}
	if f.IsSaturated || f.IsImplausible {
		return f
	}
	interval, ok := statistic.EstimateNetwork(value)
	if !ok {
		f.IsPartial = f.IsPartial || !f.IsDistinct
		interval, ok = estimate.Extrapolation{}.Apply(value, statistic.Sigma)
	}
	if ok {
		f.interval = interval
		f.Quantity, f.Ends = results.FormatInterval(interval, isBytes)
	}
	return f
}

// describe returns the figure as plain text.
func (f figure) describe() string {
	text := f.Quantity
	if f.IsDisputed {
		text = "disputed, " + text
	}
	switch {
	case f.IsImplausible:
		return text + " (implausible)"
	case f.IsSaturated:
		return text + " (saturated)"
	}
	text += " (" + f.Ends + ")"
	if f.IsPartial {
		text += ", included relays only"
	}
	if f.IsLost {
		text += ", lost in the noise"
	}
	return text
}

// bar is one bin of a breakdown.
type bar struct {
	figure
	Bin, Definition, Link, Share string
	// Length, Low and High are shares of the chart's width: the value and the ends of its interval.
	Length, Low, High float64
}

// newBars returns the bars of the given bins.
func newBars(query url.Values, view *results.View, statistic *results.Statistic, binIndexes []int) []bar {
	bins, shareBase := statistic.ListBins(), view.FindShareBase(statistic)
	width := max(float64(newFigure(view, statistic, slices.Index(statistic.Values, slices.Max(statistic.Values))).interval.High), 1)
	computeLength := func(value int64) float64 { return min(max(float64(value), 0)/width, 1) }
	bars := make([]bar, len(binIndexes))
	for index, binIndex := range binIndexes {
		f := newFigure(view, statistic, binIndex)
		bars[index] = bar{
			figure: f, Bin: bins[binIndex], Definition: describeBin(statistic.Counter, binIndex, maxBarMemberCount),
			Link: buildStatisticLink(query, statistic.Name, bins[binIndex]), Share: shareBase.FormatShare(statistic.Values[binIndex]),
			Length: computeLength(f.interval.Value), Low: computeLength(f.interval.Low), High: computeLength(f.interval.High),
		}
	}
	return bars
}
