// Package results turns verified results and summaries into tables, CSV and JSON, and fetches and verifies them
// from a collector's public HTTP API.
package results

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
)

// View is the readable form of a published round.
type View struct {
	Round  *protocol.Round
	Totals *protocol.Totals
	// Result is nil in the view of a summary.
	Result *protocol.Result
	// Statistics lists the measurement's statistics and then its distinct counts.
	Statistics []Statistic
	// Staleness is the warning of DescribeStaleness, if the round was fetched as the latest.
	Staleness string
	// LateDisputedCount is that of the round's RoundEntry. No signature covers it.
	LateDisputedCount int
	// LateDisputes has their ascending roster indexes. Only a collector's own site knows them.
	LateDisputes []int
}

// CountDisputed returns the number of included relays whose counts may lack events.
func (v *View) CountDisputed() int {
	return v.Totals.DisputedCount + min(max(v.LateDisputedCount, 0), v.Totals.IncludedCount)
}

// ListWarnings returns the sentences that a reader of the round's figures must see.
func (v *View) ListWarnings() []string {
	return slices.DeleteFunc([]string{v.describeImplausible(), v.describeOverflows(), v.describeDisputes(), v.describeMissingEstimates(), v.describeRejections()}, func(text string) bool { return text == "" })
}

// describeRejections returns a sentence on the rejected events if their count exceeds its noise, and else "".
func (v *View) describeRejections() string {
	// v.Statistics may be a selection, so the statistic comes from a complete view.
	rejected := &NewView(v.Round, v.Totals).Statistics[len(v.Round.Measurement.Statistics)-1]
	if rejected.IsImplausible || rejected.IsLostInNoise(rejected.Values[0]) {
		return ""
	}
	return fmt.Sprintf("Relays rejected about %s event lines, or counted them only in the statistics whose fields they had. Other totals may lack them.", FormatQuantity(float64(rejected.Values[0]), false))
}

// DescribeTopUp returns a sentence on the segments to which the collectors added noise, or "" if there is none.
func (v *View) DescribeTopUp() string {
	var shortfalls []string
	for _, role := range []roster.Role{0, roster.Guard, roster.Exit} {
		if includedCount, targetCount := v.Totals.GetCoverage(role).IncludedCount, v.Round.Noise.GetSegment(role).TargetCount; includedCount < targetCount {
			shortfalls = append(shortfalls, fmt.Sprintf("%d of %d %s", includedCount, targetCount, privacy.DescribeGroup(role)))
		}
	}
	if len(shortfalls) == 0 {
		return ""
	}
	return "The total has the noise of only " + strings.Join(shortfalls, ", ") + ", so each collector added the rest. The stated errors include it."
}

// describeImplausible returns a sentence on the implausible statistics and distinct counts, or "" if there is none.
func (v *View) describeImplausible() string {
	names := v.joinNames(func(statistic *Statistic) bool { return statistic.IsImplausible })
	if names == "" {
		return ""
	}
	return fmt.Sprintf("Implausible: %s. A total is far below zero, too large for its counter or over %d times its expected_total, so a relay or a source probably sent false values.",
		names, protocol.ImplausibleFactor)
}

// describeDisputes returns a sentence on the disputed relays, or "" if there is none. Only a result has their names.
func (v *View) describeDisputes() string {
	if v.CountDisputed() == 0 {
		return ""
	}
	const maxNameCount = 10
	subject := fmt.Sprintf("%d of the included relays", v.CountDisputed())
	if names := v.listDisputed(); len(names) == v.CountDisputed() && len(names) <= maxNameCount {
		subject = strings.Join(names, ", ")
	}
	return fmt.Sprintf("Disputed: %s. A second run of such a relay had a source in this round, so the totals may lack its events.", subject)
}

func (v *View) listDisputed() (names []string) {
	if v.Result != nil {
		for _, index := range v.Result.Proposal.Disputed {
			names = append(names, v.Result.Roster.Relays[index].Name)
		}
	}
	return names
}

// describeOverflows returns a sentence on the statistics with an overflow, or "" if there is none.
func (v *View) describeOverflows() string {
	names := v.joinNames(func(statistic *Statistic) bool { return statistic.HasOverflow })
	if names == "" {
		return ""
	}
	return fmt.Sprintf("Overflow: %s. A total is 2^63 or more and does not fit its counter, so these values are not the totals.", names)
}

func (v *View) joinNames(isSelected func(*Statistic) bool) string {
	var names []string
	for index := range v.Statistics {
		if isSelected(&v.Statistics[index]) {
			names = append(names, v.Statistics[index].Name)
		}
	}
	return strings.Join(names, ", ")
}

// NewView returns the view of totals, which must have the shape of round.
func NewView(round *protocol.Round, totals *protocol.Totals) *View {
	view := &View{Round: round, Totals: totals}
	for index, values := range round.SplitCounters(totals) {
		counter, sigma := &round.Measurement.Statistics[index], round.ComputeSigma(totals, index)
		hasOverflow := slices.Contains(totals.Overflows, index)
		statistic := Statistic{
			Name: counter.Name, Kind: KindCounter, Values: values, Counter: counter, Sigma: sigma, Coverage: view.ComputeCoverage(counter.Role),
			IsImplausible: hasOverflow || protocol.IsImplausible(values, sigma, counter.ExpectedTotal.Float()), HasOverflow: hasOverflow,
		}
		if extrapolation, err := view.extrapolate(counter.Role); err == nil && !statistic.IsImplausible {
			statistic.extrapolation = &extrapolation
		}
		view.Statistics = append(view.Statistics, statistic)
	}
	for index := range round.Measurement.Distincts {
		distinct, estimate := &round.Measurement.Distincts[index], round.EstimateDistinct(totals, index)
		kind := KindDistinct
		if estimate.Saturated {
			kind = KindLowerBound
		}
		view.Statistics = append(view.Statistics, Statistic{
			Name: distinct.Name, Kind: kind, Values: []int64{int64(math.Round(estimate.Value))}, Distinct: distinct,
			Sigma: estimate.StandardError, Coverage: view.ComputeCoverage(distinct.Role), IsImplausible: round.IsDistinctImplausible(totals, index),
		})
	}
	return view
}

// ComputeTotalEpsilon returns the sum of the counters' epsilon and that of each distinct count.
func (v *View) ComputeTotalEpsilon() float64 {
	return privacy.ComputeTotalEpsilon(&v.Round.Measurement)
}

// FindStatistic returns the statistic or distinct count with the given name, or nil.
func (v *View) FindStatistic(name string) *Statistic {
	index := slices.IndexFunc(v.Statistics, func(statistic Statistic) bool { return statistic.Name == name })
	if index < 0 {
		return nil
	}
	return &v.Statistics[index]
}

// KeepStatistics removes the statistics that are not in names. An empty list keeps all.
func (v *View) KeepStatistics(names []string) {
	if len(names) > 0 {
		v.Statistics = slices.DeleteFunc(v.Statistics, func(statistic Statistic) bool { return !slices.Contains(names, statistic.Name) })
	}
}

// Exclusion names a relay that is not in a round's total.
type Exclusion struct {
	Relay  string `json:"relay"`
	Reason string `json:"reason"`
}

// ListRelays returns the included and the excluded relays in roster order. It requires v.Result.
func (v *View) ListRelays() (included []string, excluded []Exclusion) {
	included, excluded = make([]string, 0, v.Totals.IncludedCount), []Exclusion{}
	for index, inclusion := range v.Result.Proposal.Inclusions {
		if name := v.Result.Roster.Relays[index].Name; inclusion == protocol.Included {
			included = append(included, name)
		} else {
			excluded = append(excluded, Exclusion{name, inclusion.String()})
		}
	}
	return included, excluded
}
