package web

import (
	"cmp"
	"math"
	"net/url"
	"slices"

	"github.com/kalvane/kalcount/internal/results"
)

// statisticPage shows either one trend with Points, or the largest bins' trends with Ranking. Without Latest, it
// only links to the other periods.
type statisticPage struct {
	page
	Window  *window
	Heading heading
	// Latest is the last round of Window with a value. Only Statistic is selected in it.
	Latest    *published
	Statistic *results.Statistic
	Cards     []*card
	Points    []point
	Ranking   *ranking
	HeatMap   *heatMap
	// BinDefinition is set on the page of a bin whose name does not define it.
	BinDefinition, HistoryLink string
	// Withholding is set if a round after Latest withholds the statistic.
	Withholding string
}

// findLatestValue sets data.Latest and data.Statistic, if a round of the window has bin. The empty bin stands for any.
func (p *pageRequest) findLatestValue(data *statisticPage, name, bin string) error {
	// The last published round counts even if an outage has moved it out of the window.
	for _, entry := range slices.Backward(slices.Concat(p.listPublished(data.Window.end, 1), data.Window.Entries)) {
		view, err := p.loadSummaryIfPublished(entry)
		if err != nil {
			return err
		} else if view == nil || view.FindStatistic(name) == nil {
			continue
		}
		statistic := view.FindStatistic(name)
		if statistic.IsWithheld {
			data.Withholding = cmp.Or(data.Withholding, "Withheld on "+formatPeriod(entry)+": "+statistic.ExplainWithholding()+".")
			continue
		} else if bin != "" {
			statistic, _ = view.FindValue(name, bin)
		}
		if statistic != nil {
			data.Latest = newPublished(view)
			data.Statistic = statistic
			view.Recent, err = p.loadRecent(entry.Start)
			return err
		}
	}
	return p.catchUpError
}

func (p *pageRequest) buildStatisticPage() (any, error) {
	w, err := p.selectChartWindow()
	if err != nil {
		return nil, err
	}
	name := p.query.Get("name")
	bin := p.query.Get("bin")
	data := &statisticPage{page: p.newPage("No value in this period", "/statistics"), Window: w}
	if err := p.findLatestValue(data, name, bin); err != nil {
		return nil, err
	} else if data.Latest == nil && w.Earlier+w.Later+data.Withholding == "" {
		return nil, notFoundError("no published round in this period has such a statistic or bin")
	} else if data.Latest == nil {
		// Another period may have the statistic, and a search of all periods would be unbounded.
		return data, nil
	}
	view := data.Latest.View
	statistic := data.Statistic
	// Shares need the other statistics, but the warnings must omit them.
	defer view.KeepStatistics([]string{name})
	data.Heading = newHeading(p.query, statistic)
	data.Title = data.Heading.Title
	data.HistoryLink = historyPath + "?" + encodeStatisticQuery(url.Values{"until": p.query["until"]}, name, bin)
	visitors := p.addHeatMap(data, bin)
	if bin != "" || statistic.CountBins() == 1 {
		binIndex := max(statistic.FindBin(bin, 0), 0)
		data.Cards = []*card{newCard(p.query, view, statistic, binIndex)}
		data.Title = data.Cards[0].Title
		data.BinDefinition = formatBinDefinition(statistic, binIndex, math.MaxInt)
		err := p.addCharts(w, data.Cards, visitors...)
		data.Points = data.Cards[0].trend.points
		slices.Reverse(data.Points)
		return data, err
	}
	if data.Ranking, err = p.buildRanking(view, statistic); err != nil {
		return nil, err
	}
	if data.HeatMap != nil {
		// The trends of a few cells would say little.
		return data, p.addCharts(w, nil, visitors...)
	}
	charted := cmp.Or(statistic.Quantiles, statistic)
	binIndexes := charted.SelectLargestBins(maxBinChartCount)
	if statistic.Quantiles != nil {
		binIndexes = charted.SelectLargestBins(charted.CountBins())
	} else if !hasOrderedBins(statistic) {
		statistic.SortBins(binIndexes)
	}
	for _, binIndex := range binIndexes {
		data.Cards = append(data.Cards, newCard(p.query, view, charted, binIndex))
	}
	return data, p.addCharts(w, data.Cards, visitors...)
}

// addHeatMap sets data.HeatMap, if the page has one. A single row of intervals is shown by round, which the returned visitor does.
func (p *pageRequest) addHeatMap(data *statisticPage, bin string) (visitors []func(results.RoundEntry, *results.View)) {
	grid := findBinGrid(data.Statistic)
	switch {
	case grid == nil:
	case bin == "" && data.Statistic.CountBins() > len(grid.columns):
		data.HeatMap = grid.buildHeatMap(p.query, data.Statistic)
	case grid.hasIntervals:
		entries := data.Window.Entries
		m := grid.newHeatMap(len(entries))
		m.IsByRound = true
		data.HeatMap = m
		first := entries[max(len(entries)-maxCellCount/len(grid.columns), 0)]
		visitors = append(visitors, func(entry results.RoundEntry, view *results.View) {
			if entry.Start.Before(first.Start) {
				return
			}
			var statistic *results.Statistic
			if view != nil {
				statistic = view.FindStatistic(data.Statistic.Name)
			}
			// A cell's page is headed by the last value of its period, which therefore ends with the cell's round.
			query := url.Values{"rounds": p.query["rounds"], "until": {entry.ID}}
			row := heatRow{formatPeriod(entry), "/rounds/" + entry.ID, grid.buildCells(query, statistic, grid.findRow(bin))}
			m.Rows = slices.Insert(m.Rows, 0, row)
			shadeRows(m.Rows...)
		})
	}
	return visitors
}
