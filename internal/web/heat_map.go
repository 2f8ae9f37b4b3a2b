package web

import (
	"cmp"
	"maps"
	"math"
	"net/url"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/results"
)

const (
	// maxCellCount bounds the size of a page. It gives 40 rows of hours.
	maxCellCount = 960
	// shadeCount is the number of the classes shade-N in style.css, besides shade-0.
	shadeCount = 8
	// maxColumnLabelCount is the number of vertical labels that fit on a phone.
	maxColumnLabelCount = 12
)

// heatMap shows the bins of a statistic with several dimensions or with intervals. It has RowCount rows, of which Rows are some.
type heatMap struct {
	// Columns has an empty label for the intervals that have no space for one. IsWide is set if all labels need more than a phone's width.
	Columns  []string
	IsWide   bool
	Rows     []heatRow
	RowCount int
	// IsByRound is set if the rows are rounds, which share their shades. Otherwise each row has its own.
	IsByRound bool
}

type heatRow struct {
	Label, Link string
	Cells       []heatCell
}

// heatCell has no Link if the round has no such value.
type heatCell struct {
	Link, Tooltip       string
	Shade               int
	IsAnomalous, IsLost bool
	magnitude           float64
}

// binGrid arranges bin names in rows and columns. A row's name is that of its bins without the columns' dimension.
type binGrid struct {
	columns []string
	// dimension is the index of the columns' dimension.
	dimension    int
	hasIntervals bool
}

// findBinGrid takes the intervals as columns, or else the dimension with the fewest labels. It returns nil if the statistic
// has no heat map.
func findBinGrid(statistic *results.Statistic) *binGrid {
	counter := statistic.FindBinSource().Counter
	if counter == nil || counter.Interval == 0 && len(counter.Subgroupings) == 0 {
		return nil
	}
	grid := &binGrid{hasIntervals: counter.Interval > 0}
	for index, labels := range counter.ListDimensions() {
		if index == 0 || grid.hasIntervals || len(labels) <= len(grid.columns) {
			grid.columns = labels
			grid.dimension = index
		}
	}
	if len(grid.columns) > maxCellCount {
		return nil
	}
	return grid
}

func (g *binGrid) findRow(bin string) string {
	labels := strings.Split(bin, measurement.BinSeparator)
	return strings.Join(slices.Delete(labels, g.dimension, g.dimension+1), measurement.BinSeparator)
}

func (g *binGrid) joinBin(row, column string) string {
	if row == "" {
		return column
	}
	return strings.Join(slices.Insert(strings.Split(row, measurement.BinSeparator), g.dimension, column), measurement.BinSeparator)
}

func (g *binGrid) newHeatMap(rowCount int) *heatMap {
	m := &heatMap{Columns: make([]string, len(g.columns)), RowCount: rowCount}
	// Only an interval's label follows from its neighbours.
	step := 1
	if g.hasIntervals {
		step = (len(g.columns) + maxColumnLabelCount - 1) / maxColumnLabelCount
	}
	m.IsWide = len(g.columns) > step*maxColumnLabelCount
	for index := 0; index < len(g.columns); index += step {
		m.Columns[index] = g.columns[index]
	}
	return m
}

// buildCells returns one row of statistic, which may be nil.
func (g *binGrid) buildCells(query url.Values, statistic *results.Statistic, row string) []heatCell {
	cells := make([]heatCell, len(g.columns))
	if statistic == nil {
		return cells
	}
	firstIndex := max(statistic.FindBin(g.joinBin(row, g.columns[0]), 0), 0)
	for column, label := range g.columns {
		bin := g.joinBin(row, label)
		if index := statistic.FindBin(bin, firstIndex+column); index >= 0 && !statistic.IsImplausible {
			f := figure{Figure: statistic.BuildFigure(index)}
			cells[column] = heatCell{
				Link: buildStatisticLink(query, statistic.Name, bin), Tooltip: bin + ": " + f.formatTooltip(),
				IsAnomalous: f.IsAnomalous, IsLost: f.IsLost || f.Ends == "",
			}
			if !cells[column].IsLost {
				cells[column].magnitude = max(f.Scaled.Estimate, 0)
			}
		}
	}
	return cells
}

// shadeRows gives the largest cell of rows the darkest shade.
func shadeRows(rows ...heatRow) {
	largest := math.SmallestNonzeroFloat64
	for _, row := range rows {
		for _, cell := range row.Cells {
			largest = max(largest, cell.magnitude)
		}
	}
	for _, row := range rows {
		for index, cell := range row.Cells {
			row.Cells[index].Shade = int(math.Ceil(cell.magnitude / largest * shadeCount))
		}
	}
}

// buildHeatMap returns the largest rows of one round. Recent medians count too, so that a country stays when it is blocked.
func (g *binGrid) buildHeatMap(query url.Values, statistic *results.Statistic) *heatMap {
	sums := map[string]float64{}
	for index, bin := range statistic.ListBins {
		sums[g.findRow(bin)] += max(closeInterval(statistic.GetValue(index).Interval).Estimate, statistic.CompareBin(index).Median)
	}
	names := slices.SortedFunc(maps.Keys(sums), func(a, b string) int { return cmp.Or(cmp.Compare(sums[b], sums[a]), cmp.Compare(a, b)) })
	m := g.newHeatMap(len(names))
	for _, name := range names[:min(len(names), maxCellCount/len(g.columns))] {
		row := heatRow{name, buildStatisticLink(query, statistic.Name, g.joinBin(name, g.columns[0])), g.buildCells(query, statistic, name)}
		shadeRows(row)
		m.Rows = append(m.Rows, row)
	}
	return m
}
