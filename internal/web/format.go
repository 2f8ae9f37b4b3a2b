package web

import (
	"cmp"
	"fmt"
	"html/template"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/textfile"
)

const timeLayout = "2 Jan 2006, 15:04:05 UTC"

var templateFunctions = template.FuncMap{
	"formatCount":    func(count int) string { return results.FormatInteger(int64(count)) },
	"formatBound":    func(bound uint64) string { return results.FormatInteger(int64(bound)) },
	"formatPercent":  results.FormatPercent,
	"formatDuration": formatDuration,
	"formatPeriod":   formatPeriod,
	"formatState":    func(state string) string { return strings.ReplaceAll(state, "_", " ") },
	"formatTime":     func(instant time.Time) string { return instant.UTC().Format(timeLayout) },
	"listOutcomes":   func() any { return relayOutcomes },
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

// sortStatistics omits the quantiles, which only their statistic's page shows.
func sortStatistics(statistics []*results.Statistic) []*results.Statistic {
	statistics = slices.DeleteFunc(statistics, func(s *results.Statistic) bool { return s.Kind == results.KindQuantile })
	return slices.SortedStableFunc(slices.Values(statistics), func(a, b *results.Statistic) int {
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

// formatStatisticDefinition returns the measurement's description, and one sentence on what a statistic counts.
func formatStatisticDefinition(s *results.Statistic) string {
	var text string
	var filters []measurement.Grouping
	var dimensions []string
	switch {
	case s.Ratio != nil:
		text = s.Ratio.Numerator + " divided by " + s.Ratio.Denominator
	case s.Distinct != nil:
		text = fmt.Sprintf("Different values of %s in %s events", s.Distinct.Field, s.Distinct.Event)
		filters = s.Distinct.Where
		dimensions = []string{s.Distinct.GroupBy}
	case s.Counter.Event == "":
		return "Event lines that were malformed, or did not match the measurement."
	default:
		text = fmt.Sprintf("Number of %s events", s.Counter.Event)
		if len(s.Counter.Sum) > 0 {
			text = fmt.Sprintf("Sum of %s over %s events", strings.Join(s.Counter.Sum, " and "), s.Counter.Event)
		}
		filters = s.Counter.Where
		for _, grouping := range s.Counter.ListGroupings() {
			dimensions = append(dimensions, grouping.GroupBy)
		}
		if s.Counter.Interval > 0 {
			dimensions = append(dimensions, "interval of "+formatDuration(s.Counter.Interval))
		}
	}
	if s.Ratio == nil {
		text += " at " + cmp.Or(string(s.Role), "all") + " relays"
	}
	for _, filter := range filters {
		text += ", with " + formatClassDefinition(&filter, 0, maxBarMemberCount)
	}
	if names := strings.Join(dimensions, " and "); names != "" {
		text += ", by " + names
	}
	if s.Scale != 1 {
		text += fmt.Sprintf(", times %.6g", s.Scale)
	}
	if s.Description != "" {
		text = strings.TrimSuffix(s.Description, ".") + ". " + text
	}
	return text + "."
}

// heading introduces a statistic and links to its page.
type heading struct {
	Name, Title, Description, Link string
}

// encodeStatisticQuery returns the query that selects a statistic, or one bin, and keeps the period of query.
func encodeStatisticQuery(query url.Values, name, bin string) string {
	values := url.Values{}
	for key, value := range map[string]string{"name": name, "bin": bin, "rounds": query.Get("rounds"), "until": query.Get("until")} {
		if value != "" {
			values.Set(key, value)
		}
	}
	return values.Encode()
}

func buildStatisticLink(query url.Values, name, bin string) string {
	return "/statistic?" + encodeStatisticQuery(query, name, bin)
}

func newHeading(query url.Values, statistic *results.Statistic) heading {
	title, _ := findTitle(statistic.Name)
	return heading{statistic.Name, title, formatStatisticDefinition(statistic), buildStatisticLink(query, statistic.Name, "")}
}

// formatBinDefinition says which events a bin takes, if its name does not. It lists up to maxMemberCount members of a class.
func formatBinDefinition(statistic *results.Statistic, binIndex, maxMemberCount int) string {
	var g *measurement.Grouping
	if statistic.Distinct != nil {
		g = &statistic.Distinct.Grouping
		binIndex -= statistic.CountBins() - g.GetBinCount()
	} else if statistic.Kind == results.KindCounter && statistic.CountBins() == statistic.Counter.Grouping.GetBinCount() {
		g = &statistic.Counter.Grouping
	}
	hasNamedBins := g != nil && g.GroupBy != "" && len(g.Edges) == 0
	switch {
	case !hasNamedBins || binIndex < 0:
		return ""
	case binIndex < len(g.Classes) && g.Table == nil:
		return formatClassDefinition(g, binIndex, maxMemberCount)
	case binIndex < g.GetBinCount()-1:
		return ""
	case len(g.Classes) > 0:
		return fmt.Sprintf("any %s that is in none of the classes", g.GroupBy)
	}
	return fmt.Sprintf("any %s but the %s with a bin of their own", g.GroupBy, results.FormatInteger(int64(binIndex)))
}

func formatClassDefinition(g *measurement.Grouping, classIndex, maxMemberCount int) string {
	if g.Table != nil {
		return g.GroupBy + " in the listed address ranges"
	}
	var members []string
	for _, integers := range g.Classes[classIndex].Members.Ranges {
		members = append(members, integers.String())
	}
	members = append(members, g.Classes[classIndex].Members.Strings...)
	if omittedCount := len(members) - maxMemberCount; omittedCount > 0 {
		members = append(members[:maxMemberCount], fmt.Sprintf("and %d more", omittedCount))
	}
	return g.GroupBy + " " + strings.Join(members, ", ")
}
