// Package plan predicts the noise, the error and the privacy loss of a measurement on a roster.
package plan

import (
	"cmp"
	"math"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/noise"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/roster"
)

// usefulRelativeError is the standard error up to which a bin counts as accurate.
const usefulRelativeError = 0.1

// Plan describes a round in which every relay reports, apart from NetworkError and Outages.
// A nil field is a figure that needs an expected_total which the measurement omits.
type Plan struct {
	RelayCount  int `json:"relay_count"`
	HonestCount int `json:"honest_count"`
	// Epsilon covers the counters and the distinct counts of one round.
	Epsilon     float64       `json:"epsilon"`
	Delta       float64       `json:"delta"`
	Thresholds  []Threshold   `json:"thresholds"`
	Statistics  []Statistic   `json:"statistics"`
	Distincts   []Distinct    `json:"distinct"`
	PrivacyLoss []PrivacyLoss `json:"privacy_loss"`
	Outages     *Outages      `json:"outages"`
	Links       Links         `json:"links"`
	Audit       *Audit        `json:"audit,omitempty"`
	Comparison  *Comparison   `json:"comparison,omitempty"`
	// IsNetworkKnown is set if the roster records the weight outside it.
	IsNetworkKnown bool `json:"network_known"`
}

// Threshold is the least number of relays of one group that a published round includes.
type Threshold struct {
	Group            string `json:"group"`
	ListedCount      int    `json:"listed_count"`
	ColludingCount   int    `json:"colluding_count"`
	MinIncludedCount int    `json:"min_included_count"`
	// TargetCount is the number of included relays below which the collectors add noise.
	TargetCount int `json:"target_count"`
	// SegmentBytes is the size of the group's segment, which each of its relays sends.
	SegmentBytes int `json:"segment_bytes"`
}

// Statistic is the predicted noise of one statistic. Each sigma is per counter.
type Statistic struct {
	Name         string  `json:"name"`
	CounterCount int     `json:"counter_count"`
	UserBound    uint64  `json:"user_bound"`
	BudgetWeight float64 `json:"budget_weight"`
	BudgetShare  float64 `json:"budget_share"`
	// SigmaRequired is the least total noise that the budget demands.
	SigmaRequired float64 `json:"sigma_required"`
	// SigmaExpected is the noise of the slices of all relays of the statistic's role.
	SigmaExpected float64 `json:"sigma_expected"`
	// IsAtFloor reports that noise.MinSliceVariance, and not the budget, determines SigmaExpected.
	IsAtFloor bool `json:"at_slice_floor"`
	// RelativeError is SigmaExpected divided by expected_total.
	RelativeError *float64 `json:"relative_error"`
	// BinRelativeError is SigmaExpected divided by smallest_bin, or else by the mean bin.
	BinRelativeError *float64 `json:"bin_relative_error"`
	// SmallestAccurateBin is the value from which a bin's noise is within usefulRelativeError.
	SmallestAccurateBin float64 `json:"smallest_bin_within_10_percent"`
	// SuggestedWeight is the budget_weight that equalizes the values of BinRelativeError.
	SuggestedWeight        *float64     `json:"suggested_weight"`
	SuggestedRelativeError *float64     `json:"suggested_relative_error"`
	NetworkError           NetworkError `json:"network_error"`
}

// PrivacyLoss is the epsilon, at the plan's delta, of a user who is at every bound in every round.
type PrivacyLoss struct {
	DayCount   int     `json:"days"`
	RoundCount int     `json:"rounds"`
	Epsilon    float64 `json:"epsilon"`
}

// Compute returns the plan for m on r with keeperCount keepers, or the error with which the collectors would refuse them.
func Compute(m *measurement.Measurement, r *roster.Roster, keeperCount int) (*Plan, error) {
	thresholds, err := privacy.ComputeThresholds(m, r)
	if err != nil {
		return nil, err
	}
	parameters, err := privacy.CalibrateThresholds(m, thresholds)
	if err != nil {
		return nil, err
	}
	listedCounts := countListed(thresholds)
	p := &Plan{
		RelayCount:  len(r.Relays),
		HonestCount: parameters.HonestCount,
		Epsilon:     privacy.ComputeTotalEpsilon(m),
		Delta:       m.Privacy.Delta.ToFloat(),
		Distincts:   predictDistincts(m, parameters, listedCounts),
		Outages:     predictOutages(m, r, parameters, thresholds, keeperCount),
	}
	p.Statistics, err = predictStatistics(m, parameters, listedCounts)
	if err != nil {
		return nil, err
	}
	p.addSuggestions(m, thresholds, listedCounts)
	p.addNetworkErrors(m, r)
	for _, t := range thresholds {
		p.Thresholds = append(p.Thresholds, Threshold{t.FormatGroup(), t.ListedCount, t.ColludingCount, t.MinIncludedCount, t.TargetCount, computeSegmentBytes(m, t.Role)})
	}
	p.addAudit(m, r, parameters, thresholds)
	p.Links = predictLinks(m.Schedule, p.Thresholds, keeperCount, measureDocuments(m, r, parameters, keeperCount))
	for _, dayCount := range []int{30, 365} {
		roundCount := privacy.CountRounds(m, dayCount)
		p.PrivacyLoss = append(p.PrivacyLoss, PrivacyLoss{dayCount, roundCount, privacy.ComposeEpsilon(m, roundCount)})
	}
	return p, nil
}

func countListed(thresholds []privacy.Threshold) privacy.SliceCounts {
	counts := privacy.SliceCounts{}
	for _, threshold := range thresholds {
		counts[threshold.Role] = threshold.ListedCount
	}
	return counts
}

func computeSegmentBytes(m *measurement.Measurement, role roster.Role) int {
	byteCount := m.ComputeLayout(roster.NewRoleSet(role)).Shape.GetByteCount()
	if role != roster.Common {
		byteCount -= computeSegmentBytes(m, roster.Common)
	}
	return byteCount
}

func predictStatistics(m *measurement.Measurement, parameters privacy.Parameters, sliceCounts privacy.SliceCounts) ([]Statistic, error) {
	requiredVariances, err := privacy.ComputeRequiredVariances(m, parameters.Segments)
	if err != nil {
		return nil, err
	}
	statistics := make([]Statistic, len(m.Statistics))
	for index, share := range privacy.ComputeBudgetShares(m) {
		source := &m.Statistics[index]
		sigma := parameters.ComputeSigma(index, sliceCounts[source.Role])
		statistics[index] = Statistic{
			Name:                source.Name,
			CounterCount:        source.GetBinCount(),
			UserBound:           source.UserBound,
			BudgetWeight:        source.BudgetWeight.ToFloat(),
			BudgetShare:         share,
			SigmaRequired:       math.Sqrt(requiredVariances[index]),
			SigmaExpected:       sigma,
			IsAtFloor:           requiredVariances[index] < noise.MinSliceVariance*float64(parameters.GetSegment(source.Role).HonestCount),
			RelativeError:       computeRelativeError(sigma, source.ExpectedTotal.ToFloat()),
			BinRelativeError:    computeRelativeError(sigma, chooseBinTotal(source)),
			SmallestAccurateBin: sigma / usefulRelativeError,
		}
	}
	return statistics, nil
}

// chooseBinTotal returns the value by which a statistic's error is judged: its smallest_bin, or else its mean bin, or else 0.
func chooseBinTotal(s *measurement.Statistic) float64 {
	return cmp.Or(s.SmallestBin.ToFloat(), s.ExpectedTotal.ToFloat()/float64(s.GetBinCount()))
}

func computeRelativeError(sigma, total float64) *float64 {
	if total > 0 {
		return new(sigma / total)
	}
	return nil
}
