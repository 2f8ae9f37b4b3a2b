package tally

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/sketch"
)

// publishedRound is a round with its summary. Both are nil if there is no such round.
type publishedRound struct {
	round   *protocol.Round
	summary *protocol.Summary
}

// chooseSketches draws a salt for each distinct count, and lays out its sketch by the two latest results.
func (t *Tally) chooseSketches(descriptor *protocol.Descriptor) []sketch.Parameters {
	var latest, earlier publishedRound
	latest.round, latest.summary = t.ledger.LoadLatestSummary()
	if latest.round != nil {
		earlier.round, earlier.summary = t.ledger.LoadSummaryBefore(latest.round.ID)
	}
	preceding := latest.round
	described := t.ledger.ListTimesFrom(descriptor.Round.Time().Add(-time.Second))
	if len(described) > 0 && described[0].ID < descriptor.Round {
		if entry := t.ledger.Get(described[0].ID); entry != nil && entry.Round != nil {
			preceding = entry.Round
		}
	}
	sketches := make([]sketch.Parameters, len(descriptor.Measurement.Distincts))
	for index := range sketches {
		sketches[index] = allocateSketch(&descriptor.Measurement.Distincts[index], preceding, latest, earlier)
		binary.LittleEndian.PutUint64(sketches[index].Salt[:8], t.env.DrawRandom())
		binary.LittleEndian.PutUint64(sketches[index].Salt[8:], t.env.DrawRandom())
	}
	return sketches
}

// allocateSketch prepares each group for the greatest count in recent, so one quiet round raises no sample rate, however many
// descriptors it serves. Those results are about three rounds old, so the rates of preceding, which may be nil, bound the growth.
func allocateSketch(distinct *measurement.Distinct, preceding *protocol.Round, recent ...publishedRound) sketch.Parameters {
	shape := distinct.GetSketchShape()
	bins := distinct.ListBinNames()
	precedingIndex, precedingLevels := findSketch(preceding, distinct)
	counts, precedingFractions := make([]float64, len(bins)), make([]float64, len(bins))
	for _, published := range recent {
		forecasts, isUsable := published.forecastCounts(distinct)
		if !isUsable && precedingIndex >= 0 && slices.Equal(preceding.Measurement.Distincts[precedingIndex].ListBinNames(), bins) {
			return preceding.Sketches[precedingIndex]
		}
		for index, forecast := range forecasts {
			counts[index] = max(counts[index], forecast)
		}
	}
	for index, bin := range bins {
		precedingFractions[index] = cmp.Or(sketch.ComputeSampleFraction(precedingLevels[bin]), 1)
	}
	return sketch.Allocate(shape, counts, precedingFractions)
}

// findSketch returns the index of distinct in round, or -1, and the levels of each of its bins there. The members of the
// groups may differ, so that a new table of countries keeps the allocation.
func findSketch(round *protocol.Round, distinct *measurement.Distinct) (distinctIndex int, levels map[string][]sketch.Level) {
	if round == nil {
		return -1, nil
	}
	for index, other := range round.Measurement.Distincts {
		hasSameInput := other.Name == distinct.Name && other.Event == distinct.Event && other.Field == distinct.Field && other.Role == distinct.Role
		hasSameLayout := other.Bits == distinct.Bits && other.GroupBy == distinct.GroupBy
		hasSameExpectation := other.ExpectedTotal == distinct.ExpectedTotal && maps.Equal(other.ExpectedTotals, distinct.ExpectedTotals)
		if !hasSameInput || !hasSameLayout || !hasSameExpectation {
			continue
		}
		levels = map[string][]sketch.Level{}
		groups := round.Sketches[index].ListGroups(other.GetSketchShape())
		for groupIndex, bin := range other.ListBinNames() {
			levels[bin] = groups[groupIndex]
		}
		return index, levels
	}
	return -1, nil
}

// forecastCounts returns the count that p suggests for each bin, or the measurement's where p has none. An implausible
// result is not usable, or one relay could lower the sample rates until nothing is sampled.
func (p publishedRound) forecastCounts(distinct *measurement.Distinct) (counts []float64, isUsable bool) {
	counts = distinct.ListExpectedCounts()
	distinctIndex, levels := findSketch(p.round, distinct)
	if distinctIndex < 0 {
		return counts, true
	}
	published := p.round.ComputeDistinctCount(&p.summary.Totals, distinctIndex)
	if published.IsImplausible || p.summary.Totals.IsWithheld(distinct.Role) {
		return counts, false
	}
	for index, bin := range distinct.ListBinNames() {
		if levels[bin] != nil {
			counts[index] = sketch.ForecastCount(levels[bin], published.Estimates[slices.Index(published.Bins, bin)])
		}
	}
	return counts, true
}
