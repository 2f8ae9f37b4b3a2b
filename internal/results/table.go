package results

import (
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/roster"
)

const (
	// maxTableBinCount is the number of bins of one statistic that a table shows by default.
	maxTableBinCount   = 12
	maxTableRelayCount = 10
	// Columns have fixed widths, because a series is written before its last row is known.
	tableRowLayout = "%-44s %18s %32s | %20s %14s %9s  %s"
	// rosterScopeNote marks the rows of ScopeRoster in a series.
	rosterScopeNote   = "listed relays only"
	tableLegendLayout = `
NETWORK ESTIMATE is %s.
Its interval covers the noise, the missing relays and errors of their weights.
TOTAL is the exact sum over the included relays, with noise of standard deviation SIGMA; a distinct count is an estimate.
`
)

// tableEncoder writes the rows of a series, and those of a single round, for a terminal.
type tableEncoder struct {
	showsAllBins bool
	omitsRound   bool
}

func (e tableEncoder) appendRow(text []byte, round string, cells ...any) []byte {
	if !e.omitsRound {
		text = fmt.Appendf(text, "%-18s", round)
	}
	return append(append(text, strings.TrimRight(fmt.Sprintf(tableRowLayout, cells...), " ")...), '\n')
}

func (e tableEncoder) getFraming() (header, separator, footer string) {
	header = string(e.appendRow(nil, "ROUND", "STATISTIC", "NETWORK ESTIMATE", "95% INTERVAL", "TOTAL", "SIGMA", "COVERAGE", ""))
	meaning := fmt.Sprintf("the total of the listed relays and, unless a row says %q, of those outside the roster", rosterScopeNote)
	return header, "", fmt.Sprintf(tableLegendLayout, meaning)
}

func (e tableEncoder) appendRound(text []byte, view *View) []byte {
	id := view.Round.ID.String()
	for _, statistic := range view.Statistics {
		bins, limit := statistic.ListBins(), maxTableBinCount
		if e.showsAllBins {
			limit = len(bins)
		}
		sigma, coverage := FormatInteger(int64(math.Ceil(statistic.Sigma))), FormatPercent(statistic.Coverage)
		for _, index := range statistic.SelectLargestBins(limit) {
			value, quantity, interval := statistic.Values[index], "-", "-"
			if network, ok := statistic.EstimateNetwork(value); ok {
				quantity, interval = FormatInterval(network, statistic.SumsBytes())
			}
			text = e.appendRow(text, id, statistic.Name+" "+bins[index], quantity, interval, FormatInteger(value), sigma, coverage,
				e.annotateValue(view, &statistic, value))
		}
		if omittedCount := len(bins) - limit; omittedCount > 0 {
			text = e.appendRow(text, id, fmt.Sprintf("%s (%d smaller bins)", statistic.Name, omittedCount), "", "", "", "", "", "select with --statistic")
		}
	}
	return text
}

func (e tableEncoder) annotateValue(view *View, s *Statistic, value int64) string {
	var notes []string
	if view.GetScope() == ScopeRoster && !e.omitsRound {
		notes = append(notes, rosterScopeNote)
	}
	if view.CountDisputed() > 0 {
		notes = append(notes, reasonDisputed+": may lack events")
	}
	if s.IsImplausible {
		notes = append(notes, "implausible")
	}
	if s.HasOverflow {
		notes = append(notes, "overflow: not the total")
	}
	if s.Kind == KindLowerBound {
		notes = append(notes, "lower bound: the sketch is saturated")
	} else if s.IsLostInNoise(value) {
		notes = append(notes, "lost in the noise")
	}
	return strings.Join(notes, "; ")
}

func (tableEncoder) appendMissing(text []byte, entry RoundEntry) []byte {
	return fmt.Appendf(text, "%-18sno result (%s): %s\n", entry.ID, entry.State, entry.ExplainAbsence())
}

func (v *View) writeTable(output io.Writer, showsAllBins bool) error {
	encoder := tableEncoder{showsAllBins: showsAllBins, omitsRound: true}
	header, _, _ := encoder.getFraming()
	meaning := "the whole network's total"
	if v.GetScope() == ScopeRoster {
		meaning = "the total of the listed relays only, because the roster has no record of the weight outside it"
	}
	footer := fmt.Sprintf(tableLegendLayout, meaning)
	_, err := fmt.Fprintf(output, "%s\n%s%s%s", v.DescribeRound(), header, encoder.appendRound(nil, v), footer)
	return err
}

// DescribeRound returns a few lines on the round's times, privacy budget and relays. Only a result names the excluded.
func (v *View) DescribeRound() string {
	var text strings.Builder
	budget := v.Round.Measurement.Privacy
	fmt.Fprintf(&text, "Round     %s of %s, %s to %s\n", v.Round.ID, v.Round.Network.Name,
		v.Round.ID.Time().Format(time.RFC3339), v.Round.Times.GetEndTime().Format(time.RFC3339))
	fmt.Fprintf(&text, "Privacy   epsilon %g and delta %g for the counters; epsilon %g with the distinct counts\n",
		budget.Epsilon.Float(), budget.Delta.Float(), v.ComputeTotalEpsilon())
	fmt.Fprintf(&text, "Included  %d of %d relays: %s, %s\n", v.Totals.IncludedCount,
		v.Totals.RelayCount, v.DescribeCoverage(roster.Guard), v.DescribeCoverage(roster.Exit))
	fmt.Fprintf(&text, "Scope     coverage and estimates refer to %s\n", v.GetScope().DescribeRelays())
	var excluded []Exclusion
	if v.Result != nil {
		_, excluded = v.ListRelays()
	}
	var names []string
	for _, exclusion := range excluded[:min(len(excluded), maxTableRelayCount)] {
		names = append(names, fmt.Sprintf("%s (%s)", exclusion.Relay, exclusion.Reason))
	}
	if len(excluded) > len(names) {
		names = append(names, fmt.Sprintf("and %d more", len(excluded)-len(names)))
	}
	if len(names) > 0 {
		fmt.Fprintf(&text, "Excluded  %s\n", strings.Join(names, ", "))
	}
	if topUp := v.DescribeTopUp(); topUp != "" {
		fmt.Fprintf(&text, "Noise     %s\n", topUp)
	}
	for _, warning := range v.ListWarnings() {
		fmt.Fprintf(&text, "Warning   %s\n", warning)
	}
	return text.String()
}
