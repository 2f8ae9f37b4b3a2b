package results

import (
	"time"

	"github.com/kalvane/kalcount/internal/roster"
)

// Document is the content of totals.json. No list but Disputed is nil.
type Document struct {
	Round string    `json:"round"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	// Epsilon and Delta are the budget of the counters. TotalEpsilon adds that of the distinct counts.
	Epsilon      float64            `json:"epsilon"`
	Delta        float64            `json:"delta"`
	TotalEpsilon float64            `json:"total_epsilon"`
	Included     []string           `json:"included"`
	Excluded     []Exclusion        `json:"excluded"`
	Coverage     DocumentCoverage   `json:"coverage"`
	Scope        Scope              `json:"scope"`
	Counters     []DocumentCounter  `json:"counters"`
	Distinct     []DocumentDistinct `json:"distinct"`
	// Disputed names the included relays whose counts may lack the events of a copy. It is omitted if it is empty.
	Disputed []string `json:"disputed,omitempty"`
	// LateDisputedCount is that of the View. The API omits it, so that totals.json never changes.
	LateDisputedCount int `json:"late_disputed_count,omitempty"`
}

// DocumentCoverage holds the included share of each role's weight.
type DocumentCoverage struct {
	Guard float64 `json:"guard"`
	Exit  float64 `json:"exit"`
}

// DocumentCounter is one bin of a statistic. Value is not clamped to zero.
type DocumentCounter struct {
	Statistic string  `json:"statistic"`
	Bin       string  `json:"bin"`
	Value     int64   `json:"value"`
	Sigma     float64 `json:"sigma"`
	// Implausible is the same for all bins of a statistic.
	Implausible bool `json:"implausible"`
	// Overflow is set, with Implausible, in all bins of a statistic whose values are not its totals.
	Overflow bool `json:"overflow,omitempty"`
	// The total of Document.Scope with its 95% interval. All three are nil if no honest figure exists.
	NetworkEstimate *int64 `json:"network_estimate"`
	NetworkLow      *int64 `json:"network_low"`
	NetworkHigh     *int64 `json:"network_high"`
}

// DocumentDistinct is a distinct count. If Saturated is set, Estimate is a lower bound.
type DocumentDistinct struct {
	Statistic     string  `json:"statistic"`
	Estimate      float64 `json:"estimate"`
	StandardError float64 `json:"standard_error"`
	Saturated     bool    `json:"saturated"`
	Implausible   bool    `json:"implausible"`
}

// BuildDocument returns the content of totals.json. It requires v.Result.
func (v *View) BuildDocument() *Document {
	budget := v.Round.Measurement.Privacy
	document := &Document{
		Round: v.Round.ID.String(), Start: v.Round.ID.Time(), End: v.Round.Times.GetEndTime(),
		Epsilon: budget.Epsilon.Float(), Delta: budget.Delta.Float(), TotalEpsilon: v.ComputeTotalEpsilon(),
		Coverage: DocumentCoverage{v.ComputeCoverage(roster.Guard), v.ComputeCoverage(roster.Exit)}, Scope: v.GetScope(),
		Counters: make([]DocumentCounter, 0, len(v.Totals.Counters)), Distinct: []DocumentDistinct{}, Disputed: v.listDisputed(),
		LateDisputedCount: v.LateDisputedCount,
	}
	document.Included, document.Excluded = v.ListRelays()
	for _, statistic := range v.Statistics {
		if statistic.Kind != KindCounter {
			document.Distinct = append(document.Distinct,
				DocumentDistinct{statistic.Name, float64(statistic.Values[0]), statistic.Sigma, statistic.Kind == KindLowerBound, statistic.IsImplausible})
			continue
		}
		for index, bin := range statistic.ListBins() {
			counter := DocumentCounter{Statistic: statistic.Name, Bin: bin, Value: statistic.Values[index], Sigma: statistic.Sigma, Implausible: statistic.IsImplausible, Overflow: statistic.HasOverflow}
			if network, ok := statistic.EstimateNetwork(counter.Value); ok {
				counter.NetworkEstimate, counter.NetworkLow, counter.NetworkHigh = &network.Value, &network.Low, &network.High
			}
			document.Counters = append(document.Counters, counter)
		}
	}
	return document
}
