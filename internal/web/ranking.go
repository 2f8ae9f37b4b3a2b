package web

import (
	"cmp"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/internal/results"
)

// maxBarMemberCount is the number of members of a class that its bar lists. Its own page lists all.
const maxBarMemberCount = 10

// figure is a value with the share of the network behind it.
type figure struct {
	results.Figure
	Coverage string
}

func newFigure(view *results.View, statistic *results.Statistic, binIndex int) figure {
	f := figure{statistic.BuildFigure(binIndex), view.FormatCoverage(statistic.Role)}
	if statistic.IsInBytes() && statistic.Scale == 1 && f.Digits != "" {
		f.Digits += "\u00a0B"
	}
	return f
}

// isBound reports whether a plausible, known value has only one end.
func (f figure) isBound() bool { return f.Ends == "" }

// formatTooltip returns the figure with its notes as plain text.
func (f figure) formatTooltip() string {
	text := f.FormatText()
	for _, note := range f.ListNotes() {
		text += ", " + note.Text
	}
	return text
}

// FormatChange returns the change from the recent median, such as "+12%", or "" if it is unknown.
func (f figure) FormatChange() string {
	switch {
	case f.Factor == 0:
		return ""
	case math.Abs(f.Factor-1) < 0.005:
		return "0%"
	case f.Factor >= 10:
		return "×" + results.FormatQuantity(math.Round(f.Factor), false)
	}
	return fmt.Sprintf("%+d%%", int(math.Round(100*(f.Factor-1))))
}

// IsUnchanged reports whether the figure's interval contains the recent median.
func (f figure) IsUnchanged() bool {
	interval := f.GetBestInterval()
	return interval.Low <= f.Median && f.Median <= interval.High
}

// bar is one bin of a breakdown.
type bar struct {
	figure
	Bin, Definition, Link, Share string
	// Rank counts from 1, for the largest bin. Only a ranking sets it.
	Rank int
	// Length, Start and End are shares of the chart's width: the value and the ends of its interval.
	Length, Start, End float64
}

// breakdown shows some of the BinCount bins of one statistic in one round.
type breakdown struct {
	heading
	Bars     []bar
	BinCount int
}

// listLargestBins returns the index of each bin but the total, largest first.
func listLargestBins(statistic *results.Statistic) []int {
	binIndexes := statistic.SelectLargestBins(statistic.CountBins())
	if statistic.HasTotalBin() {
		binIndexes = binIndexes[1:]
	}
	statistic.SortBins(binIndexes)
	return binIndexes
}

// hasOrderedBins reports whether the bins are ranges of one quantity, which are best shown in their own order.
func hasOrderedBins(statistic *results.Statistic) bool {
	counter := statistic.FindBinSource().Counter
	return counter != nil && counter.GetBinCount() == max(len(counter.Edges)+1, counter.IntervalCount)
}

// newBreakdown returns the bars of binIndexes. largest is the result of listLargestBins.
func newBreakdown(query url.Values, view *results.View, statistic *results.Statistic, largest, binIndexes []int) *breakdown {
	b := &breakdown{heading: newHeading(query, statistic), BinCount: len(largest)}
	shareBase := view.FindShareBase(statistic)
	width := max(closeInterval(statistic.BuildFigure(largest[0]).Scaled).High, math.SmallestNonzeroFloat64)
	computeLength := func(value float64) float64 { return min(max(value, 0)/width, 1) }
	for _, index := range binIndexes {
		f := newFigure(view, statistic, index)
		interval := closeInterval(f.Scaled)
		b.Bars = append(b.Bars, bar{
			figure: f, Bin: statistic.FormatBin(index), Definition: formatBinDefinition(statistic, index, maxBarMemberCount),
			Link: buildStatisticLink(query, statistic.Name, statistic.GetBin(index)), Share: shareBase.FormatShare(f.Value),
			Length: computeLength(interval.Estimate), Start: computeLength(interval.Low), End: computeLength(interval.High),
		})
	}
	return b
}

// sortLink is a sortable column's header. Order is its aria-sort value, and empty unless the ranking is sorted by it.
type sortLink struct{ Label, Link, Order string }

// ranking is one page of all bins of a statistic.
type ranking struct {
	*breakdown
	Columns []sortLink
	Pager   pager
}

// buildRanking sorts by the query parameter "sort": a column's key, after "-" for descending order.
func (p *pageRequest) buildRanking(view *results.View, statistic *results.Statistic) (*ranking, error) {
	defaultOrder := "-value"
	if hasOrderedBins(statistic) {
		defaultOrder = "bin"
	}
	order := cmp.Or(p.query.Get("sort"), defaultOrder)
	key, isDescending := strings.CutPrefix(order, "-")
	largest := listLargestBins(statistic)
	sortKeys := make([]float64, statistic.CountBins())
	ranks := make([]int, statistic.CountBins())
	for rank, index := range largest {
		ranks[index] = rank + 1
		switch key {
		case "bin":
			sortKeys[index] = float64(index)
		case "value":
			sortKeys[index] = float64(-rank)
		case "change":
			sortKeys[index] = computeChangeKey(statistic, index, isDescending)
		default:
			return nil, invalidQueryError(fmt.Sprintf(`query parameter "sort" is %.40q, expected bin, value or change, after an optional "-"`, order))
		}
		if isDescending {
			sortKeys[index] = -sortKeys[index]
		}
	}
	sorted := slices.SortedStableFunc(slices.Values(largest), func(a, b int) int { return cmp.Compare(sortKeys[a], sortKeys[b]) })
	binIndexes, links := selectPage(p, sorted)
	r := &ranking{breakdown: newBreakdown(p.query, view, statistic, largest, binIndexes), Pager: links}
	for row, index := range binIndexes {
		r.Bars[row].Rank = ranks[index]
	}
	for _, column := range [][3]string{{"Bin", "bin", "-bin"}, {"Estimate (95% interval)", "-value", "value"}, {"Change", "-change", "change"}} {
		link := sortLink{Label: column[0]}
		nextOrder := column[1]
		if order == nextOrder {
			nextOrder = column[2]
		}
		if slices.Contains(column[1:], order) {
			link.Order = map[bool]string{false: "ascending", true: "descending"}[isDescending]
		}
		link.Link = r.Link + "&sort=" + nextOrder + "#ranking"
		r.Columns = append(r.Columns, link)
	}
	return r, nil
}

// computeChangeKey returns the factor that the column Change shows. A bin without one is last in both orders, unless it is anomalous.
func computeChangeKey(statistic *results.Statistic, binIndex int, isDescending bool) float64 {
	switch comparison := statistic.CompareBin(binIndex); {
	case comparison.Factor > 0:
		return comparison.Factor
	case comparison.IsAnomalous:
		// The value or the median is lost in the noise.
		if value := statistic.GetValue(binIndex); value.GetBestInterval().Estimate > comparison.Median {
			return math.MaxFloat64
		}
		return 0
	case isDescending:
		return math.Inf(-1)
	}
	return math.Inf(1)
}
