package web

import (
	"net/url"
	"slices"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/results"
)

const (
	// The overview opens with leadCardCount trends and leadBreakdownCount breakdowns, and shows a limited number of others.
	leadCardCount, maxCardCount           = 4, 12
	leadBreakdownCount, maxBreakdownCount = 2, 8
	// maxBarCount is the number of bins up to which a breakdown shows all.
	maxBarCount = 12
	// largestBarCount is the number of bars of a longer breakdown on the overview.
	largestBarCount  = 6
	maxBinChartCount = 4
)

// card shows the latest value of one bin and its trend.
type card struct {
	heading
	Latest figure
	Chart  *chart
	trend  *trend
}

func newCard(query url.Values, view *results.View, statistic *results.Statistic, binIndex int) *card {
	bin := statistic.GetBin(binIndex)
	c := &card{heading: newHeading(query, statistic), Latest: newFigure(view, statistic, binIndex), trend: &trend{name: statistic.Name, bin: bin}}
	if bin != "" {
		c.Title = c.Title + ": " + statistic.FormatBin(binIndex)
		c.Link = buildStatisticLink(query, statistic.Name, bin)
	}
	return c
}

// addCharts also calls each of visitors with every round of w, as walkRounds does.
func (p *pageRequest) addCharts(w *window, cards []*card, visitors ...func(results.RoundEntry, *results.View)) error {
	if len(cards)+len(visitors) == 0 {
		return nil
	}
	err := p.walkRounds(w, func(entry results.RoundEntry, view *results.View) {
		for _, c := range cards {
			c.trend.points = append(c.trend.points, c.trend.extractPoint(entry, view))
		}
		for _, visit := range visitors {
			visit(entry, view)
		}
	})
	if err != nil {
		return err
	}
	for _, c := range cards {
		c.Chart = newChart(c.Title, c.trend)
	}
	return nil
}

// published describes a published round.
type published struct {
	*results.View
	Entry results.RoundEntry
}

func newPublished(view *results.View) *published {
	return &published{view, view.GetEntry()}
}

// section is one group of the overview.
type section struct {
	Cards      []*card
	Breakdowns []breakdown
}

type overviewPage struct {
	page
	Window     *window
	Latest     *published
	Open       []results.RoundEntry
	Lead, More section
	// FirstPublished is set if the requested period precedes it.
	FirstPublished *results.RoundEntry
}

func (p *pageRequest) buildOverview() (any, error) {
	w, err := p.selectChartWindow()
	if err != nil {
		return nil, err
	}
	data := overviewPage{page: p.newPage("Overview", "/"), Window: w}
	for _, entry := range p.entries {
		if entry.IsInProgress() {
			data.Open = append(data.Open, entry)
		}
	}
	view, err := p.loadLatestSummary(w.end)
	if err != nil || view == nil {
		if index := slices.IndexFunc(p.entries, isPublished); index >= 0 {
			data.FirstPublished = &p.entries[index]
		}
		return data, err
	}
	data.Latest = newPublished(view)
	var cards []*card
	var breakdowns []breakdown
	for _, statistic := range sortStatistics(view.ListStatistics()) {
		if statistic.CountBins() > 1 && len(breakdowns) < maxBreakdownCount {
			largest := listLargestBins(statistic)
			binIndexes := largest
			if len(largest) > maxBarCount {
				binIndexes = largest[:largestBarCount]
			} else if hasOrderedBins(statistic) {
				binIndexes = slices.Sorted(slices.Values(largest))
			}
			breakdowns = append(breakdowns, *newBreakdown(p.query, view, statistic, largest, binIndexes))
		}
		if statistic.HasTotalBin() && len(cards) < maxCardCount && statistic.Name != measurement.RejectedEventsName {
			cards = append(cards, newCard(p.query, view, statistic, 0))
		}
	}
	cardCount := min(len(cards), leadCardCount)
	breakdownCount := min(len(breakdowns), leadBreakdownCount)
	data.Lead = section{cards[:cardCount], breakdowns[:breakdownCount]}
	data.More = section{cards[cardCount:], breakdowns[breakdownCount:]}
	return data, p.addCharts(w, cards)
}

// statisticRow is a statistic in a list. Figure is its total bin, which BinCount omits, or nil.
type statisticRow struct {
	heading
	BinCount                               int
	Figure                                 *figure
	IsImplausible, IsAnomalous, IsWithheld bool
}

// statisticTable is one page of the statistics of a round.
type statisticTable struct {
	Rows  []statisticRow
	Pager pager
}

func (p *pageRequest) buildStatisticTable(view *results.View, query url.Values) statisticTable {
	statistics, links := selectPage(p, sortStatistics(view.ListStatistics()))
	table := statisticTable{Pager: links}
	for _, statistic := range statistics {
		row := statisticRow{
			heading: newHeading(query, statistic), BinCount: statistic.CountBins(),
			IsImplausible: statistic.IsImplausible, IsAnomalous: statistic.FindAnomaly() != "", IsWithheld: statistic.IsWithheld,
		}
		if statistic.HasTotalBin() {
			row.Figure = new(newFigure(view, statistic, 0))
			row.BinCount--
		}
		table.Rows = append(table.Rows, row)
	}
	return table
}

func (p *pageRequest) buildStatisticList() (any, error) {
	data := struct {
		page
		Latest *published
		Table  statisticTable
	}{page: p.newPage("Statistics", "/statistics")}
	view, err := p.loadLatestSummary(p.now)
	if view != nil {
		data.Latest = newPublished(view)
		data.Table = p.buildStatisticTable(view, nil)
	}
	return data, err
}
