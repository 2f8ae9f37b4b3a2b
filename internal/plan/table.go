package plan

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
)

// WriteTable writes the plan as text for a terminal.
func (p *Plan) WriteTable(output io.Writer) error {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, writeSection := range []func(io.Writer){
		p.writeNetworkErrors, p.writeStatistics, p.writeDistincts, p.writeExplanations, p.writeSuggestions,
		p.writeThresholds, p.writeOutages, p.writeLinks, p.writePrivacyLoss, p.writeAudit, p.writeComparison,
	} {
		writeSection(table)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	_, err := io.WriteString(output, text.String())
	return err
}

func (p *Plan) writeStatistics(table io.Writer) {
	fmt.Fprintf(table, "Noise per counter when all %d relays report\n", p.RelayCount)
	fmt.Fprintln(table, "STATISTIC\tCOUNTERS\tSIGMA REQUIRED\tSIGMA EXPECTED\tRELATIVE ERROR\tSMALLEST BIN WITHIN 10%")
	for _, s := range p.Statistics {
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\n", s.Name, s.CounterCount,
			formatNumber(&s.SigmaRequired), formatNumber(&s.SigmaExpected), formatPercent(s.BinRelativeError), formatNumber(&s.SmallestAccurateBin))
	}
	fmt.Fprintln(table, "The relative error is that of a bin of the size smallest_bin, or else expected_total / counters.")
}

func (p *Plan) writeExplanations(table io.Writer) {
	fmt.Fprintln(table, "\nSources of the noise: sigma expected = user bound x budget factor x slice factor")
	fmt.Fprintln(table, "STATISTIC\tUSER BOUND\tBUDGET SHARE\tBUDGET FACTOR\tSLICE FACTOR")
	for _, s := range p.Statistics {
		floorNote := ""
		if s.IsAtFloor {
			floorNote = " (floor)"
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s%s\n", s.Name, s.UserBound, formatPercent(&s.BudgetShare),
			formatNumber(new(s.SigmaRequired/float64(s.UserBound))), formatNumber(new(s.SigmaExpected/s.SigmaRequired)), floorNote)
	}
	fmt.Fprintln(table, "Four times the budget share halves the budget factor.")
	fmt.Fprintln(table, "The slice factor covers dropouts and collusion: every relay of a role adds noise, and a part of them adds enough.")
	if slices.ContainsFunc(p.Statistics, func(s Statistic) bool { return s.IsAtFloor }) {
		fmt.Fprintln(table, "At the floor each relay adds the minimum slice, so more budget does not lower the noise.")
	}
}

func (p *Plan) writeSuggestions(table io.Writer) {
	fmt.Fprintln(table, "\nSet expected_total on a statistic, or smallest_bin on one with several bins, to get a suggested budget_weight. Others keep their share.")
	if !slices.ContainsFunc(p.Statistics, func(s Statistic) bool { return s.SuggestedWeight != nil }) {
		return
	}
	fmt.Fprintln(table, "Budget weights that equalize the relative errors")
	fmt.Fprintln(table, "STATISTIC\tWEIGHT\tRELATIVE ERROR\tSUGGESTED WEIGHT\tRESULTING ERROR")
	for _, s := range p.Statistics {
		if s.SuggestedWeight != nil {
			fmt.Fprintf(table, "%s\t%g\t%s\t%g\t%s\n", s.Name, s.BudgetWeight, formatPercent(s.BinRelativeError),
				*s.SuggestedWeight, formatPercent(s.SuggestedRelativeError))
		}
	}
	fmt.Fprintln(table, "One rare statistic can take most of the weight, so compare both error columns before adopting these.")
}

func (p *Plan) writeThresholds(table io.Writer) {
	fmt.Fprintln(table, "\nRelays that a published round must include")
	fmt.Fprintln(table, "GROUP\tLISTED\tMAY COLLUDE\tMUST REPORT\tMAY DROP OUT\tTOP-UP BELOW\tSEGMENT BYTES")
	for _, t := range p.Thresholds {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\t%d\n", t.Group, t.ListedCount, t.ColludingCount, t.MinIncludedCount,
			t.ListedCount-t.MinIncludedCount, t.TargetCount, t.SegmentBytes)
	}
	fmt.Fprintf(table, "The consent's quorum is %d relays, which must still run when the round closes.\n", p.Outages.ConsentQuorum)
}

func (p *Plan) writePrivacyLoss(table io.Writer) {
	fmt.Fprintf(table, "\nPrivacy loss of a user who is at every bound in every round, at delta %g\n", p.Delta)
	fmt.Fprintln(table, "PERIOD\tROUNDS\tEPSILON")
	fmt.Fprintf(table, "1 round\t1\t%g\n", p.Epsilon)
	for _, loss := range p.PrivacyLoss {
		fmt.Fprintf(table, "%d days\t%d\t%s\n", loss.DayCount, loss.RoundCount, formatNumber(&loss.Epsilon))
	}
}

func (p *Plan) writeComparison(table io.Writer) {
	if p.Comparison == nil {
		return
	}
	other := p.Comparison.Other
	fmt.Fprintln(table, "\nComparison with the other measurement")
	fmt.Fprintln(table, "FIGURE\tTHIS\tOTHER\tOTHER / THIS")
	writeRow := func(figure string, value, otherValue *float64) {
		var ratio *float64
		if value != nil && otherValue != nil {
			ratio = new(*otherValue / *value)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", figure, formatNumber(value), formatNumber(otherValue), formatNumber(ratio))
	}
	for _, row := range p.Comparison.Rows {
		writeRow("sigma of "+row.Name, row.Sigma, row.OtherSigma)
	}
	writeRow("relays that must report", new(float64(p.Thresholds[0].MinIncludedCount)), new(float64(other.Thresholds[0].MinIncludedCount)))
	writeRow("delta", &p.Delta, &other.Delta)
	writeRow("epsilon of 1 round", &p.Epsilon, &other.Epsilon)
	for index, loss := range p.PrivacyLoss {
		writeRow(fmt.Sprintf("epsilon of %d days", loss.DayCount), &loss.Epsilon, &other.PrivacyLoss[index].Epsilon)
	}
}

// formatNumber returns at least three significant digits, or "-" for nil.
func formatNumber(value *float64) string {
	switch {
	case value == nil:
		return "-"
	case math.Round(*value) >= 100 && *value < 1e7:
		return fmt.Sprintf("%.0f", *value)
	default:
		return fmt.Sprintf("%.3g", *value)
	}
}

func formatPercent(fraction *float64) string {
	if fraction == nil {
		return "-"
	}
	return formatNumber(new(100**fraction)) + "%"
}
