package results

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"strings"
	"time"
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
TOTAL and SIGMA are not multiplied by a statistic's scale.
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

func (e tableEncoder) appendValues(text []byte, s *Statistic, binIndexes []int) []byte {
	id := s.view.Round.ID.String()
	omittedCount := 0
	if !e.showsAllBins && len(binIndexes) == s.CountBins() {
		binIndexes = s.SelectLargestBins(maxTableBinCount)
		omittedCount = s.CountBins() - len(binIndexes)
	}
	for _, index := range binIndexes {
		f := s.BuildFigure(index)
		cells := []any{s.Name + " " + s.FormatBin(index), "-", "-", "-", "-", FormatPercent(s.Coverage), e.annotateFigure(s, f)}
		if !f.IsPartial && !f.IsImplausible {
			copy(cells[1:], []any{strings.TrimSpace(f.Quantity + " " + f.Unit), cmp.Or(f.Ends, "-")})
		}
		if !s.Kind.IsDerived() {
			copy(cells[3:], []any{f.Digits, FormatInteger(int64(math.Ceil(f.Sigma)))})
		}
		text = e.appendRow(text, id, cells...)
	}
	if omittedCount > 0 {
		text = e.appendRow(text, id, fmt.Sprintf("%s (%d smaller bins)", s.Name, omittedCount), "", "", "", "", "", "select with --statistic")
	}
	return text
}

func (e tableEncoder) annotateFigure(s *Statistic, f Figure) string {
	var notes []string
	if s.view.GetScope() == ScopeRoster && !e.omitsRound {
		notes = append(notes, rosterScopeNote)
	}
	isInTotalColumn := s.Kind == KindCounter && s.Scale == 1 && f.Unit == ""
	for _, note := range f.ListNotes() {
		switch {
		case note.Text == reasonDisputed:
			notes = append(notes, note.Text+": may lack events")
		case note.Text != notePartial:
			notes = append(notes, note.Text)
		case !isInTotalColumn:
			notes = append(notes, note.Text+": "+f.FormatText())
		}
	}
	if s.HasOverflow {
		notes = append(notes, "overflow: not the total")
	}
	return strings.Join(notes, "; ")
}

func (e tableEncoder) appendMissing(text []byte, entry RoundEntry, name string) []byte {
	if name != "" {
		return e.appendRow(text, entry.ID, name, entry.State, "-", "-", "-", "-", entry.Reason)
	}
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
	_, err := fmt.Fprintf(output, "%s\n%s%s%s", v.FormatRound(), header, v.appendRows(nil, encoder), footer)
	return err
}

// FormatRound returns a few lines on the round's times, privacy budget and relays. Only a result names the excluded.
func (v *View) FormatRound() string {
	var text strings.Builder
	budget := v.Round.Measurement.Privacy
	fmt.Fprintf(&text, "Round     %s of %s, %s to %s\n", v.Round.ID, v.Round.Network.Name,
		v.Round.ID.Time().Format(time.RFC3339), v.Round.Times.GetEndTime().Format(time.RFC3339))
	fmt.Fprintf(&text, "Privacy   epsilon %g and delta %g for the counters; epsilon %g with the distinct counts\n",
		budget.Epsilon.ToFloat(), budget.Delta.ToFloat(), v.ComputeTotalEpsilon())
	fmt.Fprintf(&text, "Included  %d of %d relays: %s\n", v.Totals.IncludedCount,
		v.Totals.RelayCount, strings.Join(v.ListCoverages(), ", "))
	fmt.Fprintf(&text, "Scope     coverage and estimates refer to %s\n", v.GetScope().FormatRelays())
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
	if topUp := v.FormatTopUp(); topUp != "" {
		fmt.Fprintf(&text, "Noise     %s\n", topUp)
	}
	for _, warning := range v.ListWarnings() {
		fmt.Fprintf(&text, "Warning   %s\n", warning)
	}
	return text.String()
}
