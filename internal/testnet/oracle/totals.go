package oracle

import (
	"slices"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
)

// Answer compares one published value with the true count of the included relays.
type Answer struct {
	Statistic, Bin  string
	True, Published float64
	Sigma           float64
}

// checkTotals compares a result with the events that the included relays' sources sent, and fills in summary.
func (o *oracle) checkTotals(summary *RoundSummary, round *protocol.Round, result *protocol.Result) {
	var included []roster.Relay
	isCounted := make([]bool, len(result.Proposal.Inclusions))
	for index, inclusion := range result.Proposal.Inclusions {
		if inclusion == protocol.Included {
			isCounted[index] = true
			included = append(included, result.Roster.Relays[index])
		}
	}
	noise := o.drawNoise(summary, round, result, included)
	segments := o.listCandidateSegments(round.ID, isCounted)
	o.selectCuts(round.ID, segments, func(counters []uint64) bool {
		return slices.Equal(computeExpectedCounters(round, result, counters, noise), result.Totals.Counters)
	})
	counts := o.countSegments(o.filterSegments(round.ID, segments))
	summary.EventCount = counts.eventCount
	summary.Exact = new(o.checkCounters(summary, round, result, counts, computeExpectedCounters(round, result, counts.counters, noise)))
	if !result.Totals.IsWithheld(round.Measurement.Distincts[0].Role) {
		o.checkDistinctCount(summary, round, &result.Totals, counts.clientCounts)
	}
}

// computeExpectedCounters returns each counter's true count plus its noise, or 0 if its role is withheld.
func computeExpectedCounters(round *protocol.Round, result *protocol.Result, trueCounts, noise []uint64) (expected []int64) {
	for statisticIndex := range round.Measurement.Statistics {
		statistic := &round.Measurement.Statistics[statisticIndex]
		for range statistic.ListBinNames() {
			value := int64(trueCounts[len(expected)] + noise[len(expected)])
			if result.Totals.IsWithheld(statistic.Role) {
				value = 0
			}
			expected = append(expected, value)
		}
	}
	return expected
}

// checkCounters reports whether the published counters equal expectedCounters.
func (o *oracle) checkCounters(summary *RoundSummary, round *protocol.Round, result *protocol.Result, counts truth, expectedCounters []int64) bool {
	counterIndex, mismatchCount := 0, 0
	for statisticIndex := range round.Measurement.Statistics {
		statistic := &round.Measurement.Statistics[statisticIndex]
		sigma := round.ComputeSigma(&result.Totals, statisticIndex)
		isWithheld := result.Totals.IsWithheld(statistic.Role)
		for _, bin := range statistic.ListBinNames() {
			trueCount := counts.counters[counterIndex]
			published := result.Totals.Counters[counterIndex]
			if expected := expectedCounters[counterIndex]; published != expected {
				mismatchCount++
				if mismatchCount == 1 {
					o.addViolation(summary, "%s, bin %q, is %d, expected %d (true count %d plus noise)", statistic.Name, bin, published, expected, trueCount)
				}
			}
			if hasFewBins := statistic.GroupBy == "" || len(statistic.Classes) > 0; hasFewBins && !isWithheld {
				summary.Answers = append(summary.Answers, Answer{statistic.Name, bin, float64(trueCount), float64(published), sigma})
			}
			counterIndex++
		}
	}
	if mismatchCount > 1 {
		o.addViolation(summary, "%d of %d counters are wrong", mismatchCount, counterIndex)
	}
	return mismatchCount == 0
}
