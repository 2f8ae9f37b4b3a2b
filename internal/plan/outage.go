package plan

import (
	"math"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/privacy"
)

// outagePercents lists the shares of missing relays that a plan predicts.
var outagePercents = []int{0, 3, 10, 15, 30, 37, 40}

// Outages predicts rounds in which the same share of every role is missing.
type Outages struct {
	// KeeperCount matters because each keeper and the tally add the noise of missing relays.
	KeeperCount int `json:"keeper_count"`
	// ConsentQuorum is the number of listed relays that must still run when the round closes.
	ConsentQuorum int      `json:"consent_quorum"`
	Rows          []Outage `json:"rows"`
}

// Outage is one such round. Only a round that is published has figures.
type Outage struct {
	MissingFraction float64 `json:"missing_fraction"`
	IsPublished     bool    `json:"published"`
	// SigmaFactors holds, for each group of Plan.Thresholds, sigma as a multiple of that of the group's honest slices.
	// Above the slice floor, the latter is SigmaRequired.
	SigmaFactors []float64 `json:"sigma_factors"`
	// DistinctErrors holds the relative error of each distinct count, or nil if its sketch is saturated.
	DistinctErrors []*float64 `json:"distinct_relative_errors"`
}

func predictOutages(m *measurement.Measurement, parameters privacy.Parameters, thresholds []privacy.Threshold, keeperCount int) *Outages {
	outages := &Outages{KeeperCount: keeperCount, ConsentQuorum: thresholds[0].QuorumCount}
	for _, percent := range outagePercents {
		row := Outage{MissingFraction: float64(percent) / 100, IsPublished: true}
		var includedCounts privacy.SliceCounts
		for _, threshold := range thresholds {
			includedCounts[threshold.Role] = threshold.ListedCount - (threshold.ListedCount*percent+50)/100
			row.IsPublished = row.IsPublished && includedCounts[threshold.Role] >= threshold.MinIncludedCount
		}
		if row.IsPublished {
			sliceCounts := parameters.CountSlices(includedCounts, keeperCount+1)
			for _, threshold := range thresholds {
				honestCount := parameters.GetSegment(threshold.Role).HonestCount
				row.SigmaFactors = append(row.SigmaFactors, math.Sqrt(float64(sliceCounts[threshold.Role])/float64(honestCount)))
			}
			for _, distinct := range predictDistincts(m, parameters, sliceCounts) {
				row.DistinctErrors = append(row.DistinctErrors, distinct.RelativeError)
			}
		}
		outages.Rows = append(outages.Rows, row)
	}
	return outages
}
