package web

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/internal/results"
)

const (
	// maxMarkerCount is the number of points above which only isolated and flagged ones get a marker.
	maxMarkerCount = 45
	// minRelativeSpan keeps tick labels of three significant digits distinct.
	minRelativeSpan = 0.06
)

// chart is the geometry of a trend. Coordinates are shares of the plot's size, from the top left, so that the plot
// stretches to any width while its text keeps its size. Line and Band are SVG paths in a 1000 x 1000 view box.
type chart struct {
	Label      string
	Line, Band string
	YTicks     []chartTick
	XTicks     []chartTick
	Columns    []chartColumn
	Markers    []chartMarker
	// Changes holds the positions at which the definition of the statistic changes.
	Changes     []float64
	ColumnWidth float64
}

type chartTick struct {
	Position      float64
	Label, Anchor string
}

// chartColumn is the area of one round, which shows Tooltip on hover.
type chartColumn struct {
	X       float64
	Tooltip string
	// Class is "column" for a value, "gap" for a round without a usable one, or "unmeasured".
	Class string
}

type chartMarker struct {
	X, Y  float64
	Class string
}

// closeInterval replaces each unknown or infinite number by the first finite one, or else by 0, so that it can be drawn.
func closeInterval(interval results.Interval) results.Interval {
	numbers := []float64{interval.Estimate, interval.Low, interval.High, 0}
	isFinite := func(number float64) bool { return math.Abs(number) <= math.MaxFloat64 }
	for index, number := range numbers {
		if !isFinite(number) {
			numbers[index] = numbers[slices.IndexFunc(numbers, isFinite)]
		}
	}
	return results.Interval{Estimate: numbers[0], Low: numbers[1], High: numbers[2]}
}

// axis maps values to vertical positions. low and high are multiples of step.
type axis struct{ low, high, step float64 }

func newAxis(points []point) axis {
	low, high := math.Inf(1), math.Inf(-1)
	for _, p := range points {
		if p.Absence == "" {
			low = min(low, p.Scaled.Low)
			high = max(high, p.Scaled.High)
		}
	}
	if low > high || low == 0 && high == 0 {
		return axis{0, 1, 1}
	}
	padding := max(minRelativeSpan*max(-low, high)-(high-low), 0) / 2
	low, high = low-padding, high+padding
	leastStep := (high - low) / 4
	step := math.Pow(10, math.Floor(math.Log10(leastStep)))
	step *= []float64{1, 2, 5, 10}[slices.IndexFunc([]float64{1, 2, 5, math.Inf(1)}, func(factor float64) bool { return factor*step >= leastStep })]
	return axis{math.Floor(low/step) * step, math.Ceil(high/step) * step, step}
}

func (a axis) computePosition(value float64) float64 { return (a.high - value) / (a.high - a.low) }

// newChart returns the chart of t, which must have at least one point.
func newChart(title string, t *trend) *chart {
	first, last := t.points[0].Entry, t.points[len(t.points)-1].Entry
	c := &chart{
		Label:       fmt.Sprintf("%s, %s to %s", title, formatPeriod(first), formatPeriod(last)),
		ColumnWidth: 1 / float64(len(t.points)), XTicks: buildXTicks(t.points),
	}
	// An implausible value is not drawn, because its magnitude would flatten all others.
	t = &trend{isBytes: t.isBytes, points: slices.Clone(t.points)}
	for index := range t.points {
		p := &t.points[index]
		p.Scaled = closeInterval(p.Scaled)
		if isUnknown := math.IsInf(p.Low, 0) && math.IsInf(p.High, 0); p.IsImplausible || isUnknown {
			p.Absence, p.definition = p.formatTooltip(), ""
		} else if p.Absence != "" && !p.isUnmeasured {
			p.Absence = "no result, " + p.Absence
		}
	}
	yAxis := newAxis(t.points)
	for index := range int(math.Round((yAxis.high-yAxis.low)/yAxis.step)) + 1 {
		value := (math.Round(yAxis.low/yAxis.step) + float64(index)) * yAxis.step
		c.YTicks = append(c.YTicks, chartTick{Position: yAxis.computePosition(value), Label: results.FormatQuantity(value, t.isBytes)})
	}
	var previous *point
	runStart := 0
	for index := range t.points {
		p := &t.points[index]
		x := float64(index) * c.ColumnWidth
		if p.Absence != "" {
			column := chartColumn{x, formatPeriod(p.Entry) + ": " + p.Absence, "gap"}
			if p.isUnmeasured {
				column.Class = "unmeasured"
			}
			c.Columns = append(c.Columns, column)
			runStart = index + 1
			continue
		}
		c.Columns = append(c.Columns, chartColumn{x, formatPeriod(p.Entry) + ": " + p.formatTooltip(), "column"})
		if previous != nil && previous.definition != p.definition {
			c.Changes = append(c.Changes, x)
		}
		previous = p
		next := index + 1
		continuesRun := next < len(t.points) && t.points[next].definition == p.definition && !t.points[next].isBound()
		if p.isBound() || !continuesRun {
			c.addRun(yAxis, runStart, t.points[runStart:next], len(t.points) <= maxMarkerCount)
			runStart = next
		}
	}
	return c
}

// addRun draws consecutive comparable points, the first of which has index firstIndex.
func (c *chart) addRun(yAxis axis, firstIndex int, points []point, marksAll bool) {
	formatVertex := func(column, value float64) string {
		return fmt.Sprintf("%.1f,%.1f", 1000*column*c.ColumnWidth, 1000*yAxis.computePosition(value))
	}
	var line, upper, lower []string
	for index, p := range points {
		column, value := float64(firstIndex+index)+0.5, p.Scaled.Estimate
		line = append(line, formatVertex(column, value))
		// The band of a single point needs a width of its own.
		bandColumns := []float64{column}
		if len(points) == 1 {
			halfWidth := min(0.4, 0.02/c.ColumnWidth)
			bandColumns = []float64{column - halfWidth, column + halfWidth}
		}
		for _, bandColumn := range bandColumns {
			upper, lower = append(upper, formatVertex(bandColumn, p.Scaled.High)), append(lower, formatVertex(bandColumn, p.Scaled.Low))
		}
		marker := chartMarker{column * c.ColumnWidth, yAxis.computePosition(value), "value"}
		if p.IsAnomalous {
			marker.Class = "anomalous"
		} else if p.isBound() {
			marker.Class = "saturated"
		} else if p.IsLost {
			marker.Class = "lost"
		} else if p.IsPartial || p.IsDisputed {
			marker.Class = "partial"
		}
		if marksAll || len(points) == 1 || marker.Class != "value" {
			c.Markers = append(c.Markers, marker)
		}
	}
	slices.Reverse(lower)
	c.Line += "M" + strings.Join(line, " ")
	c.Band += "M" + strings.Join(append(upper, lower...), " ") + "Z"
}

// buildXTicks labels the first and the last point, and the middle one if there are enough.
func buildXTicks(points []point) []chartTick {
	first, last := points[0].Entry, points[len(points)-1].Entry
	layout := "2 Jan"
	switch spanDays := last.Start.Sub(first.Start).Hours() / 24; {
	case spanDays > 300:
		layout = "Jan 2006"
	case coversWholeDays(last) || spanDays > 7:
	case spanDays >= 1:
		layout = "Mon 15:04"
	default:
		layout = "15:04:05"
	}
	newTick := func(index int, anchor string) chartTick {
		return chartTick{(float64(index) + 0.5) / float64(len(points)), points[index].Entry.Start.Format(layout), anchor}
	}
	switch {
	case len(points) == 1:
		return []chartTick{newTick(0, "middle")}
	case len(points) < 7:
		return []chartTick{newTick(0, "middle"), newTick(len(points)-1, "middle")}
	}
	return []chartTick{newTick(0, "start"), newTick((len(points)-1)/2, "middle"), newTick(len(points)-1, "end")}
}
