package web

import (
	"cmp"
	"fmt"
	"html/template"
	"math"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/textfile"
)

var templateFunctions = template.FuncMap{
	"formatCount":    func(count int) string { return results.FormatInteger(int64(count)) },
	"formatBound":    func(bound uint64) string { return results.FormatInteger(int64(bound)) },
	"formatInteger":  results.FormatInteger,
	"formatPercent":  results.FormatPercent,
	"formatDuration": formatDuration,
	"formatPeriod":   formatPeriod,
	"formatState":    func(state string) string { return strings.ReplaceAll(state, "_", " ") },
	"formatTime":     func(instant time.Time) string { return instant.UTC().Format("2 Jan 2006, 15:04:05 UTC") },
	"formatShare":    func(share float64) string { return fmt.Sprintf("%.2f%%", 100*share) },
}

// statisticTitle is the heading of a statistic of the default measurement.
type statisticTitle struct{ name, title string }

// statisticTitles is in the order of the site. Other statistics follow under their own names.
var statisticTitles = []statisticTitle{
	{"exit_circuits", "Circuits through exits"},
	{"exit_streams", "Streams through exits"},
	{"exit_bytes", "Bytes through exits"},
	{"guard_clients", "Distinct clients at guards"},
	{"exit_streams_by_port_class", "Streams by port class"},
	{"exit_bytes_by_port_class", "Bytes by port class"},
	{"exit_streams_by_port", "Streams by port"},
	{"exit_bytes_by_port", "Bytes by port"},
	{"exit_streams_by_bytes_read", "Streams by bytes read"},
	{"guard_circuits", "Circuits through guards"},
	{"guard_connections", "Connections to guards"},
}

// findTitle returns the heading of a statistic and its rank in the order of the site.
func findTitle(name string) (title string, rank int) {
	if index := slices.IndexFunc(statisticTitles, func(known statisticTitle) bool { return known.name == name }); index >= 0 {
		return statisticTitles[index].title, index
	}
	return name, len(statisticTitles)
}

func sortStatistics(statistics []results.Statistic) []results.Statistic {
	return slices.SortedStableFunc(slices.Values(statistics), func(a, b results.Statistic) int {
		_, rankA := findTitle(a.Name)
		_, rankB := findTitle(b.Name)
		return rankA - rankB
	})
}

func formatDuration(duration time.Duration) string {
	text, _ := textfile.Duration{Duration: duration}.MarshalText() // It cannot fail.
	return string(text)
}

func coversWholeDays(entry results.RoundEntry) bool {
	const day = 24 * time.Hour
	return entry.Start.Truncate(day).Equal(entry.Start) && entry.End.Sub(entry.Start)%day == 0
}

// formatPeriod names a round by its date, and by its time too unless it covers whole days.
func formatPeriod(entry results.RoundEntry) string {
	if coversWholeDays(entry) {
		return entry.Start.Format("2 Jan 2006")
	}
	return entry.Start.Format("2 Jan 2006, 15:04:05")
}

// describeStatistic returns one sentence on what a statistic counts.
func describeStatistic(statistic *results.Statistic) string {
	describeRole := func(role roster.Role) string { return cmp.Or(role.String(), "all") + " relays" }
	if distinct := statistic.Distinct; distinct != nil {
		return fmt.Sprintf("Different values of %s in %s events at %s.", distinct.Field, distinct.Event, describeRole(distinct.Role))
	}
	counter := statistic.Counter
	if counter.Event == "" {
		return "Event lines that relays rejected as malformed."
	}
	text := fmt.Sprintf("Number of %s events", counter.Event)
	if len(counter.Sum) > 0 {
		text = fmt.Sprintf("Sum of %s over %s events", strings.Join(counter.Sum, " and "), counter.Event)
	}
	text += " at " + describeRole(counter.Role)
	if counter.GroupBy != "" {
		text += ", by " + counter.GroupBy
	}
	return text + "."
}

// figure is one value with its uncertainty, ready to print.
type figure struct {
	Value int64
	// Quantity is the value in readable units, and Margin the half-width of its 95% interval.
	Quantity, Margin string
	// RelativeMargin is Margin as a percentage of the value. It is empty if the value is lost in the noise.
	RelativeMargin string
	// Scaled is the estimate for all listed relays. It is empty if there is none.
	Scaled                             string
	Coverage                           float64
	IsLost, IsSaturated, IsImplausible bool
}

func newFigure(statistic *results.Statistic, binIndex int) figure {
	value, isBytes := statistic.Values[binIndex], statistic.SumsBytes()
	f := figure{
		Value: value, Coverage: statistic.Coverage, Quantity: results.FormatQuantity(float64(value), isBytes),
		Margin: results.FormatQuantity(results.ConfidenceSigmas*statistic.Sigma, isBytes),
		IsLost: statistic.IsLostInNoise(value), IsSaturated: statistic.Kind == results.KindLowerBound, IsImplausible: statistic.IsImplausible,
	}
	if !f.IsLost && !f.IsSaturated && !f.IsImplausible && value > 0 {
		percent := 100 * results.ConfidenceSigmas * statistic.Sigma / float64(value)
		f.RelativeMargin = fmt.Sprintf("%.*f%%", min(max(1-int(math.Floor(math.Log10(percent))), 0), 9), percent)
	}
	if estimate, ok := statistic.Scale(value); ok {
		f.Scaled = results.FormatQuantity(float64(estimate), isBytes)
	}
	return f
}

// describe returns the figure as plain text.
func (f figure) describe() string {
	switch {
	case f.IsImplausible:
		return f.Quantity + " (implausible)"
	case f.IsSaturated:
		return "at least " + f.Quantity + " (saturated)"
	case f.IsLost:
		return f.Quantity + " ± " + f.Margin + " (lost in the noise)"
	}
	return f.Quantity + " ± " + f.Margin
}

// heading introduces a statistic and links to its page.
type heading struct {
	Name, Title, Description, Link string
}

// buildStatisticLink returns the URL of a statistic, or of one bin, that keeps the period of query.
func buildStatisticLink(query url.Values, name, bin string) string {
	values := url.Values{}
	for key, value := range map[string]string{"name": name, "bin": bin, "rounds": query.Get("rounds"), "until": query.Get("until")} {
		if value != "" {
			values.Set(key, value)
		}
	}
	return "/statistic?" + values.Encode()
}

func newHeading(query url.Values, statistic *results.Statistic) heading {
	title, _ := findTitle(statistic.Name)
	return heading{statistic.Name, title, describeStatistic(statistic), buildStatisticLink(query, statistic.Name, "")}
}

// bar is one bin of a breakdown.
type bar struct {
	figure
	Bin, Link string
	// Share is relative to the sum of all bins, and empty if that sum is lost in the noise.
	Share string
	// Length, Low and High are shares of the chart's width: the value and the ends of its interval.
	Length, Low, High float64
}

// newBars returns the bars of the given bins.
func newBars(query url.Values, statistic *results.Statistic, binIndexes []int) []bar {
	bins, margin := statistic.ListBins(), results.ConfidenceSigmas*statistic.Sigma
	width := max(float64(slices.Max(statistic.Values)), 0) + margin
	sum := 0.0
	for _, value := range statistic.Values {
		sum += float64(value)
	}
	sumVariance := statistic.Sigma * statistic.Sigma * float64(len(bins))
	hasShares := !statistic.IsImplausible && sum > 0 && sum*sum > results.NoiseSigmas*results.NoiseSigmas*sumVariance
	bars := make([]bar, len(binIndexes))
	for index, binIndex := range binIndexes {
		value := float64(statistic.Values[binIndex])
		bars[index] = bar{
			figure: newFigure(statistic, binIndex), Bin: bins[binIndex], Link: buildStatisticLink(query, statistic.Name, bins[binIndex]),
			Length: max(value, 0) / width, Low: max(value-margin, 0) / width, High: max(value+margin, 0) / width,
		}
		if hasShares && !bars[index].IsLost {
			bars[index].Share = results.FormatPercent(min(value/sum, 1))
		}
	}
	return bars
}
