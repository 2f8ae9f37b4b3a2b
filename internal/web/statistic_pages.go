package web

import (
	"cmp"
	"errors"
	"math"
	"net/url"
	"slices"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/roster"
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
	bin := statistic.ListBins()[binIndex]
	c := &card{heading: newHeading(query, statistic), Latest: newFigure(view, statistic, binIndex), trend: &trend{name: statistic.Name, bin: bin}}
	if bin != "" {
		c.Title, c.Link = c.Title+": "+bin, buildStatisticLink(query, statistic.Name, bin)
	}
	return c
}

func (p *pageRequest) addCharts(w *window, cards []*card) error {
	var trends []*trend
	for _, c := range cards {
		trends = append(trends, c.trend)
	}
	if err := p.loadTrends(w, trends); err != nil {
		return err
	}
	for _, c := range cards {
		c.Chart = newChart(c.Title, c.trend)
	}
	return nil
}

// breakdown shows the bins of one statistic in one round.
type breakdown struct {
	heading
	Bars     []bar
	BinCount int
}

// orderBins returns the indexes of the limit largest bins: largest first, but a whole histogram in its own order.
func orderBins(statistic *results.Statistic, limit int) []int {
	binIndexes := statistic.SelectLargestBins(limit)
	if len(statistic.Counter.Edges) == 0 {
		statistic.SortBins(binIndexes)
	}
	return binIndexes
}

// published describes a published round.
type published struct {
	*results.View
	Entry                       results.RoundEntry
	GuardCoverage, ExitCoverage string
}

func newPublished(view *results.View) *published {
	entry := results.NewRoundEntry(view.Round.Times, results.StatePublished, "")
	return &published{view, entry, view.DescribeCoverage(roster.Guard), view.DescribeCoverage(roster.Exit)}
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
	for _, statistic := range sortStatistics(view.Statistics) {
		if binCount := len(statistic.Values); binCount > 1 && len(breakdowns) < maxBreakdownCount {
			barCount := binCount
			if binCount > maxBarCount {
				barCount = largestBarCount
			}
			breakdowns = append(breakdowns, breakdown{newHeading(p.query, &statistic), newBars(p.query, view, &statistic, orderBins(&statistic, barCount)), binCount})
		} else if binCount == 1 && len(cards) < maxCardCount && statistic.Name != measurement.RejectedEventsName {
			cards = append(cards, newCard(p.query, view, &statistic, 0))
		}
	}
	cardCount, breakdownCount := min(len(cards), leadCardCount), min(len(breakdowns), leadBreakdownCount)
	data.Lead, data.More = section{cards[:cardCount], breakdowns[:breakdownCount]}, section{cards[cardCount:], breakdowns[breakdownCount:]}
	return data, p.addCharts(w, cards)
}

// statisticRow is a statistic in a list. Figure is nil if it has several bins.
type statisticRow struct {
	heading
	BinCount      int
	Figure        *figure
	IsImplausible bool
}

// statisticTable is one page of the statistics of a round.
type statisticTable struct {
	Rows  []statisticRow
	Pager pager
}

func (p *pageRequest) buildStatisticTable(view *results.View, query url.Values) statisticTable {
	statistics, links := selectPage(p, sortStatistics(view.Statistics))
	table := statisticTable{Pager: links}
	for _, statistic := range statistics {
		row := statisticRow{heading: newHeading(query, &statistic), BinCount: len(statistic.Values), IsImplausible: statistic.IsImplausible}
		if row.BinCount == 1 {
			row.Figure = new(newFigure(view, &statistic, 0))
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
		data.Latest, data.Table = newPublished(view), p.buildStatisticTable(view, nil)
	}
	return data, err
}

// statisticPage shows either one trend with Points, or the largest bins' trends with Breakdown. Without Latest, it
// only links to the other periods.
type statisticPage struct {
	page
	Window    *window
	Heading   heading
	Latest    *published
	Statistic *results.Statistic
	// Selection is the latest round with only this statistic, for its warnings.
	Selection *results.View
	Cards     []*card
	Points    []point
	Breakdown *breakdown
	Pager     pager
	// BinDefinition is set on the page of a bin whose name does not define it.
	BinDefinition, HistoryLink string
}

// findLatestWithBins returns the last round of w that has the statistic, and from which on each of bins occurs.
// The empty bin stands for all.
func (p *pageRequest) findLatestWithBins(w *window, name string, bins ...string) (*results.View, *results.Statistic, error) {
	remaining := slices.Clone(bins)
	for end := w.end; len(w.Entries) > 0 && end.After(w.Entries[0].Start); {
		view, err := p.loadLatestSummary(end)
		if err != nil {
			return nil, nil, err
		} else if view == nil {
			break
		}
		if statistic := view.FindStatistic(name); statistic != nil {
			measured := statistic.ListBins()
			remaining = slices.DeleteFunc(remaining, func(bin string) bool { return bin == "" || slices.Contains(measured, bin) })
			if len(remaining) == 0 {
				return view, statistic, nil
			}
		}
		end = view.Round.ID.Time()
	}
	return nil, nil, cmp.Or[error](p.catchUpError, notFoundError("no published round in this period has such a statistic or bin"))
}

func (p *pageRequest) buildStatisticPage() (any, error) {
	w, err := p.selectChartWindow()
	if err != nil {
		return nil, err
	}
	bin := p.query.Get("bin")
	view, statistic, err := p.findLatestWithBins(w, p.query.Get("name"), bin)
	if _, isAbsent := errors.AsType[notFoundError](err); isAbsent && (w.Earlier != "" || w.Later != "") {
		// Another period may have the statistic, and a search of all periods would be unbounded.
		return statisticPage{page: p.newPage("No value in this period", "/statistics"), Window: w}, nil
	} else if err != nil {
		return nil, err
	}
	data := statisticPage{Window: w, Heading: newHeading(p.query, statistic), Latest: newPublished(view), Statistic: statistic}
	data.Selection = &results.View{Round: view.Round, Totals: view.Totals, Statistics: []results.Statistic{*statistic}, LateDisputedCount: view.LateDisputedCount}
	data.page, data.HistoryLink = p.newPage(data.Heading.Title, "/statistics"), historyPath+"?"+encodeStatisticQuery(url.Values{"until": p.query["until"]}, statistic.Name, bin)
	if binIndex := slices.Index(statistic.ListBins(), bin); binIndex >= 0 {
		data.Cards = []*card{newCard(p.query, view, statistic, binIndex)}
		data.Title, data.BinDefinition = data.Cards[0].Title, describeBin(statistic.Counter, binIndex, math.MaxInt)
		err := p.addCharts(w, data.Cards)
		data.Points = data.Cards[0].trend.points
		slices.Reverse(data.Points)
		return data, err
	}
	for _, binIndex := range orderBins(statistic, maxBinChartCount) {
		data.Cards = append(data.Cards, newCard(p.query, view, statistic, binIndex))
	}
	var binIndexes []int
	binIndexes, data.Pager = selectPage(p, orderBins(statistic, len(statistic.Values)))
	data.Breakdown = &breakdown{data.Heading, newBars(p.query, view, statistic, binIndexes), len(statistic.Values)}
	return data, p.addCharts(w, data.Cards)
}
