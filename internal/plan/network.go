package plan

import (
	"fmt"
	"io"
	"slices"

	"github.com/kalvane/kalcount/internal/estimate"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
)

// typicalMissingFraction is the share of each role's relays that an ordinary round excludes.
const typicalMissingFraction = 0.03

// NetworkError predicts the 95% interval of a statistic's network estimate in an ordinary round, which lacks 3% of the
// operators of its role, at least one relay, and the weight outside the roster. Errors are shares of the estimate.
type NetworkError struct {
	// DropoutBelow and DropoutAbove are the two sides of the interval without noise. They are nil without weights.
	DropoutBelow *float64 `json:"dropout_below"`
	DropoutAbove *float64 `json:"dropout_above"`
	// Noise is each side of the interval without dropouts, for the bin of Statistic.BinRelativeError.
	Noise *float64 `json:"noise"`
	// BreakEvenTotal is the value of a counter at which both errors give an interval of the same width.
	BreakEvenTotal *float64 `json:"break_even_total"`
	// Dominant is "dropouts" or "noise" for that bin, and "unknown" without it or without weights.
	Dominant string `json:"dominant"`
	// LargestOperatorShare is the share of the role's weight that a round lacks if its largest operator is excluded.
	LargestOperatorShare *float64 `json:"largest_operator_share"`
}

func (p *Plan) addNetworkErrors(m *measurement.Measurement, r *roster.Roster) {
	p.IsNetworkKnown = r.UnlistedWeights != nil
	operatorIndexes := r.IndexOperators()
	errorsByRole := map[roster.Role]NetworkError{}
	for index := range p.Statistics {
		role := m.Statistics[index].Role
		statistic := &p.Statistics[index]
		if _, isKnown := errorsByRole[role]; !isKnown {
			errorsByRole[role] = predictDropouts(r, operatorIndexes, role)
		}
		statistic.NetworkError = errorsByRole[role]
		statistic.NetworkError.addNoise(estimate.ConfidenceSigmas*statistic.SigmaExpected, chooseBinTotal(&m.Statistics[index]))
	}
}

func predictDropouts(r *roster.Roster, operatorIndexes []int, role roster.Role) NetworkError {
	coverage := protocol.ComputeCoverage(r, operatorIndexes, slices.Repeat([]protocol.Inclusion{protocol.Included}, len(r.Relays)), role)
	listed, _ := estimate.SplitCoverage(&coverage)
	fraction := max(typicalMissingFraction, 1/listed.Count)
	unlistedWeight := float64(coverage.UnlistedWeight)
	extrapolation, err := estimate.NewExtrapolation(listed.SelectFraction(1-fraction), listed.SelectFraction(fraction), unlistedWeight)
	if err != nil {
		return NetworkError{}
	}
	operatorWeights := make([]uint64, len(r.Relays))
	for index, relay := range r.Relays {
		operatorWeights[operatorIndexes[index]] += relay.GetWeight(role)
	}
	return NetworkError{
		DropoutBelow:         new(fraction + (1-fraction)*unlistedWeight/(listed.Weight+unlistedWeight)),
		DropoutAbove:         new((extrapolation.HighRatio - extrapolation.Ratio) / (1 + extrapolation.Ratio)),
		LargestOperatorShare: new(float64(slices.Max(operatorWeights)) / listed.Weight),
	}
}

func (e *NetworkError) addNoise(margin float64, binTotal float64) {
	e.Noise = computeRelativeError(margin, binTotal)
	e.Dominant = "unknown"
	if e.DropoutBelow == nil {
		return
	}
	e.BreakEvenTotal = new(2 * margin / (*e.DropoutBelow + *e.DropoutAbove))
	if e.Noise != nil && binTotal > *e.BreakEvenTotal {
		e.Dominant = "dropouts"
	} else if e.Noise != nil {
		e.Dominant = "noise"
	}
}

func (p *Plan) writeNetworkErrors(table io.Writer) {
	fmt.Fprintf(table, "95%% interval of the network estimate when %g%% of the relays, and at least one, drop out\n", 100*typicalMissingFraction)
	fmt.Fprintln(table, "STATISTIC\tFROM DROPOUTS\tFROM NOISE\tDOMINANT ERROR\tBREAK-EVEN TOTAL\tLARGEST OPERATOR")
	lacksWeights := false
	for _, s := range p.Statistics {
		e := s.NetworkError
		dropouts := "no weights"
		if e.DropoutBelow != nil {
			dropouts = "-" + formatPercent(e.DropoutBelow) + " +" + formatPercent(e.DropoutAbove)
		}
		lacksWeights = lacksWeights || e.DropoutBelow == nil
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", s.Name, dropouts, formatPercent(e.Noise), e.Dominant, formatNumber(e.BreakEvenTotal), formatPercent(e.LargestOperatorShare))
	}
	fmt.Fprintln(table, "Dropouts dominate the error of a counter above the break-even total, where more budget gains little.")
	if p.IsNetworkKnown {
		fmt.Fprintln(table, "The weight outside the roster counts among the dropouts.")
	} else {
		fmt.Fprintln(table, "Estimates cover only the listed relays, until kalcount roster weights records the weight outside the roster.")
	}
	if lacksWeights {
		fmt.Fprintln(table, "Warning: without unequal weights in the roster, the error from dropouts is unbounded, and a round that lacks a relay has no network estimate.")
	}
	fmt.Fprintln(table)
}
