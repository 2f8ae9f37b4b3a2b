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
	"github.com/kalvane/kalcount/internal/roster"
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
		return "Event lines that were malformed, or did not match the measurement."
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
	return heading{statistic.Name, title, describeStatistic(statistic), buildStatisticLink(query, statistic.Name, "")}
}

// describeBin says which events a bin takes, if its name does not. It lists up to maxMemberCount members of a class.
func describeBin(counter *measurement.Statistic, binIndex, maxMemberCount int) string {
	switch {
	case counter == nil || counter.GroupBy == "" || len(counter.Edges) > 0:
		return ""
	case binIndex < len(counter.Classes):
		var members []string
		for _, integers := range counter.Classes[binIndex].Members.Ranges {
			members = append(members, integers.String())
		}
		members = append(members, counter.Classes[binIndex].Members.Strings...)
		if omittedCount := len(members) - maxMemberCount; omittedCount > 0 {
			members = append(members[:maxMemberCount], fmt.Sprintf("and %d more", omittedCount))
		}
		return counter.GroupBy + " " + strings.Join(members, ", ")
	case binIndex < counter.GetBinCount()-1:
		return ""
	case len(counter.Classes) > 0:
		return fmt.Sprintf("any %s that is in none of the classes", counter.GroupBy)
	}
	return fmt.Sprintf("any %s but the %s with a bin of their own", counter.GroupBy, results.FormatInteger(int64(binIndex)))
}
