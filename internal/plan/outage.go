package plan

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/roster"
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
	// LastingRows are the same rounds once noise_fraction = "auto" has adapted to their attendance.
	LastingRows []Outage `json:"lasting_rows,omitempty"`
}

// Outage is one such round. Only a round that is published has figures.
type Outage struct {
	MissingFraction float64 `json:"missing_fraction"`
	IsPublished     bool    `json:"published"`
	// Withheld names the statistics and distinct counts whose role is withheld.
	Withheld []string `json:"withheld,omitempty"`
	// SigmaFactors holds, for each group of Plan.Thresholds, sigma as a multiple of that of the group's honest slices, or nil if
	// the group is withheld. Above the slice floor, the latter is SigmaRequired.
	SigmaFactors []*float64 `json:"sigma_factors"`
	// DistinctErrors holds the relative error of each distinct count, or nil if it is saturated or withheld.
	DistinctErrors []*float64 `json:"distinct_relative_errors"`
	// AccurateGroupCounts holds the Distinct.AccurateGroupCount of each.
	AccurateGroupCounts []int `json:"groups_within_10_percent"`
}

func predictOutages(m *measurement.Measurement, r *roster.Roster, parameters privacy.Parameters, thresholds []privacy.Threshold, keeperCount int) *Outages {
	outages := &Outages{KeeperCount: keeperCount, ConsentQuorum: thresholds[0].QuorumCount}
	listed := privacy.CountRoleSets(r, func(int) bool { return true })
	for _, percent := range outagePercents {
		outages.Rows = append(outages.Rows, predictOutage(m, parameters, thresholds, listed, keeperCount, percent))
		if !m.Privacy.IsNoiseAdaptive() {
			continue
		}
		if adapted, err := privacy.CalibrateThresholds(m, thresholds, func(roster.Role) (int, int) { return 100 - percent, 100 }); err == nil {
			outages.LastingRows = append(outages.LastingRows, predictOutage(m, adapted, thresholds, listed, keeperCount, percent))
		}
	}
	return outages
}

func predictOutage(m *measurement.Measurement, parameters privacy.Parameters, thresholds []privacy.Threshold, listed privacy.RoleSetCounts, keeperCount, percent int) Outage {
	row := Outage{MissingFraction: float64(percent) / 100}
	countIncluded := func(listedCount int) int { return listedCount - (listedCount*percent+50)/100 }
	included := privacy.RoleSetCounts{}
	for roles, listedCount := range listed {
		included[roles] = countIncluded(listedCount)
	}
	includedCounts := privacy.SliceCounts{}
	for _, threshold := range thresholds {
		includedCounts[threshold.Role] = countIncluded(threshold.ListedCount)
	}
	withheld, hasResult := privacy.SelectWithheldRoles(m, thresholds, includedCounts, included)
	if !hasResult {
		return row
	}
	row.IsPublished = true
	isWithheld := func(role roster.Role) bool { return slices.Contains(withheld.List(), role) }
	sliceCounts := parameters.CountSlices(includedCounts, keeperCount+1)
	row.SigmaFactors = make([]*float64, len(thresholds))
	for index, threshold := range thresholds {
		if !isWithheld(threshold.Role) {
			honestCount := parameters.GetSegment(threshold.Role).HonestCount
			row.SigmaFactors[index] = new(math.Sqrt(float64(sliceCounts[threshold.Role]) / float64(honestCount)))
		}
	}
	for _, statistic := range m.Statistics {
		if isWithheld(statistic.Role) {
			row.Withheld = append(row.Withheld, statistic.Name)
		}
	}
	for index, distinct := range predictDistincts(m, parameters, sliceCounts) {
		if isWithheld(m.Distincts[index].Role) {
			row.Withheld = append(row.Withheld, distinct.Name)
			distinct = Distinct{}
		}
		row.DistinctErrors = append(row.DistinctErrors, distinct.RelativeError)
		row.AccurateGroupCounts = append(row.AccurateGroupCounts, distinct.AccurateGroupCount)
	}
	return row
}

func (p *Plan) writeOutages(table io.Writer) {
	fmt.Fprintf(table, "\nSlice factors and distinct counts' errors when relays are missing, with %d keepers\n", p.Outages.KeeperCount)
	p.writeOutageRows(table, p.Outages.Rows)
	if len(p.Outages.LastingRows) == 0 {
		fmt.Fprintln(table, "A lower noise_fraction makes outages cheaper, and ordinary rounds noisier.")
		return
	}
	fmt.Fprintln(table, `The same once noise_fraction = "auto" has adapted to that share`)
	p.writeOutageRows(table, p.Outages.LastingRows)
}

func (p *Plan) writeOutageRows(table io.Writer, rows []Outage) {
	fmt.Fprint(table, "MISSING")
	for _, t := range p.Thresholds {
		fmt.Fprint(table, "\t", strings.ToUpper(t.Group))
	}
	for _, d := range p.Distincts {
		fmt.Fprint(table, "\t", d.Name)
	}
	for _, row := range rows {
		fmt.Fprint(table, "\n", formatPercent(&row.MissingFraction))
		if !row.IsPublished {
			fmt.Fprint(table, "\tno result")
		}
		for _, factor := range row.SigmaFactors {
			if factor == nil {
				fmt.Fprint(table, "\twithheld")
			} else {
				fmt.Fprintf(table, "\t%.2f", *factor)
			}
		}
		for index, relativeError := range row.DistinctErrors {
			cell := formatPercent(relativeError)
			switch {
			case slices.Contains(row.Withheld, p.Distincts[index].Name):
				cell = "withheld"
			case len(p.Distincts[index].Groups) > 0:
				cell += fmt.Sprintf(", %d groups within 10%%", row.AccurateGroupCounts[index])
			case relativeError == nil:
				cell = "saturated"
			}
			fmt.Fprint(table, "\t", cell)
		}
	}
	fmt.Fprintln(table)
}
