package results

import (
	"time"

	"github.com/kalvane/kalcount/internal/roster"
)

// Document is the content of totals.json. Only the lists that are omitted if empty can be nil.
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
	Derived      []DocumentDerived  `json:"derived"`
	// Statistics has those with a description, a unit or a scale.
	Statistics []DocumentStatistic `json:"statistics,omitempty"`
	// Withheld names the statistics that the other lists lack, because too few relays of their role are included.
	Withheld []string `json:"withheld,omitempty"`
	// Disputed names the included relays whose counts may lack the events of a copy. It is omitted if it is empty.
	Disputed []string `json:"disputed,omitempty"`
	// LateDisputedCount is that of the View. The API omits it, so that totals.json never changes.
	LateDisputedCount int `json:"late_disputed_count,omitempty"`
}

// DocumentCoverage holds the included share of the weight of guard, exit and each further role that the measurement names.
type DocumentCoverage map[roster.Role]float64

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

// DocumentDistinct is one group of a distinct count, or with an empty Bin its total. If Saturated is set, Estimate is a lower bound.
type DocumentDistinct struct {
	Statistic     string  `json:"statistic"`
	Bin           string  `json:"bin"`
	Estimate      float64 `json:"estimate"`
	StandardError float64 `json:"standard_error"`
	// Low and High are the ends of the 95% interval. One without a limit is nil.
	Low         *float64 `json:"low"`
	High        *float64 `json:"high"`
	Saturated   bool     `json:"saturated"`
	Implausible bool     `json:"implausible"`
}

// DocumentDerived is one bin of a ratio, or one quantile, whose Bin is its fraction. An unknown number is nil.
type DocumentDerived struct {
	Statistic string   `json:"statistic"`
	Bin       string   `json:"bin"`
	Kind      Kind     `json:"kind"`
	Value     *float64 `json:"value"`
	Low       *float64 `json:"low"`
	High      *float64 `json:"high"`
	// WeightedBy has the fields that a quantile's statistic sums. Without them, each event has the weight 1.
	WeightedBy []string `json:"weighted_by,omitempty"`
}

// DocumentStatistic says what the values of a statistic mean. Scale converts them to Unit.
type DocumentStatistic struct {
	Name        string  `json:"name"`
	Description string  `json:"description"`
	Unit        string  `json:"unit"`
	Scale       float64 `json:"scale"`
}

func convertFinite(value float64) *float64 {
	if !isFinite(value) {
		return nil
	}
	return &value
}

// BuildDocument returns the content of totals.json. It requires v.Result.
func (v *View) BuildDocument() *Document {
	document := v.buildOutline()
	for _, s := range v.ListStatistics() {
		for index, bin := range s.ListBins {
			document.addValue(s, bin, s.GetValue(index))
		}
	}
	return document
}

// buildOutline returns the document without values. Without v.Result it names no relay.
func (v *View) buildOutline() *Document {
	budget := v.Round.Measurement.Privacy
	document := &Document{
		Round: v.Round.ID.String(), Start: v.Round.ID.Time(), End: v.Round.Times.GetEndTime(),
		Epsilon: budget.Epsilon.ToFloat(), Delta: budget.Delta.ToFloat(), TotalEpsilon: v.ComputeTotalEpsilon(),
		Coverage: DocumentCoverage{}, Scope: v.GetScope(),
		Counters: []DocumentCounter{}, Distinct: []DocumentDistinct{}, Disputed: v.listDisputed(),
		Derived: []DocumentDerived{}, LateDisputedCount: v.LateDisputedCount,
	}
	if v.Result != nil {
		document.Included, document.Excluded = v.ListRelays()
	}
	for _, role := range v.Totals.ListCoveredRoles() {
		document.Coverage[role] = v.ComputeCoverage(role)
	}
	for _, s := range v.ListStatistics() {
		if s.IsWithheld {
			document.Withheld = append(document.Withheld, s.Name)
		}
		if s.Kind != KindQuantile && (s.Description+s.Unit != "" || s.Scale != 1) {
			document.Statistics = append(document.Statistics, DocumentStatistic{s.Name, s.Description, s.Unit, s.Scale})
		}
	}
	return document
}

func (d *Document) addValue(s *Statistic, bin string, value Value) {
	switch s.Kind {
	case KindCounter:
		counter := DocumentCounter{
			Statistic: s.Name, Bin: bin, Value: value.Total, Sigma: value.Sigma, Implausible: s.IsImplausible, Overflow: s.HasOverflow,
		}
		if network := value.Network; value.HasNetwork {
			counter.NetworkEstimate = &network.Value
			counter.NetworkLow = &network.Low
			counter.NetworkHigh = &network.High
		}
		d.Counters = append(d.Counters, counter)
	case KindDistinct:
		d.Distinct = append(d.Distinct, DocumentDistinct{
			Statistic: s.Name, Bin: bin, Estimate: float64(value.Total), StandardError: value.Sigma, Implausible: s.IsImplausible,
			Low: convertFinite(value.Low), High: convertFinite(value.High), Saturated: value.Kind == KindLowerBound,
		})
	default:
		derived := DocumentDerived{s.Name, bin, s.Kind, convertFinite(value.Estimate), convertFinite(value.Low), convertFinite(value.High), nil}
		if s.Kind == KindQuantile {
			derived.WeightedBy = s.Counter.Sum
		}
		d.Derived = append(d.Derived, derived)
	}
}
