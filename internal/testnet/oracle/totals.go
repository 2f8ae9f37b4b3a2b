package oracle

import (
	"math"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/testnet/record"
)

// maxDistinctDeviations is the largest accepted error of a distinct count, in declared standard errors. A normal
// error exceeds it with probability 4e-8.
const maxDistinctDeviations = 5.5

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
	var segments []record.Segment
	for _, segment := range o.segments[round.ID] {
		if isCounted[segment.Relay] {
			segments = append(segments, segment)
		}
	}
	counts := o.countSegments(segments)
	summary.EventCount = counts.eventCount
	summary.Exact = new(o.checkCounters(summary, round, result, counts, o.drawNoise(summary, round, result, included)))
	o.checkDistinctCounts(summary, round, result, float64(counts.clientCount))
}

// checkCounters reports whether every counter equals its true count plus its noise.
func (o *oracle) checkCounters(summary *RoundSummary, round *protocol.Round, result *protocol.Result, counts truth, noise []uint64) bool {
	counterIndex, mismatchCount := 0, 0
	for statisticIndex := range round.Measurement.Statistics {
		statistic := &round.Measurement.Statistics[statisticIndex]
		sigma := round.ComputeSigma(&result.Totals, statisticIndex)
		for _, bin := range statistic.ListBinNames() {
			trueCount, published := counts.counters[counterIndex], result.Totals.Counters[counterIndex]
			if expected := int64(trueCount + noise[counterIndex]); published != expected {
				mismatchCount++
				if mismatchCount == 1 {
					o.addViolation(summary, "%s, bin %q, is %d, expected %d (true count %d plus noise)", statistic.Name, bin, published, expected, trueCount)
				}
			}
			if statistic.GroupBy == "" || len(statistic.Classes) > 0 {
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

func (o *oracle) checkDistinctCounts(summary *RoundSummary, round *protocol.Round, result *protocol.Result, clientCount float64) {
	for index, distinct := range round.Measurement.Distincts {
		estimate := round.EstimateDistinct(&result.Totals, index)
		summary.Answers = append(summary.Answers, Answer{distinct.Name, "", clientCount, estimate.Value, estimate.StandardError})
		deviation := math.Abs(estimate.Value - clientCount)
		switch {
		case estimate.Saturated && estimate.Value > clientCount:
			o.addViolation(summary, "%s is saturated with the lower bound %.0f, above the true count %.0f", distinct.Name, estimate.Value, clientCount)
		case !estimate.Saturated && deviation > maxDistinctDeviations*estimate.StandardError:
			o.addViolation(summary, "%s is %.0f with standard error %.0f, but the true count is %.0f", distinct.Name, estimate.Value, estimate.StandardError, clientCount)
		}
		if !estimate.Saturated && clientCount > 0 {
			summary.DistinctRelativeError = new(deviation / clientCount)
		}
	}
}
