package tally

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/sketch"
)

// publishedRound is a round with its summary. Both are nil if there is no such round.
type publishedRound struct {
	round   *protocol.Round
	summary *protocol.Summary
}

// maxSearchedResultCount bounds the search for results that do not withhold a role.
const maxSearchedResultCount = 16

// resultHistory loads the results on demand, latest first.
type resultHistory struct {
	loadBefore func(end protocol.RoundID) (*protocol.Round, *protocol.Summary)
	loaded     []publishedRound
}

func (h *resultHistory) getResult(index int) publishedRound {
	for len(h.loaded) <= index {
		end := protocol.RoundID(math.MaxInt64)
		if len(h.loaded) > 0 {
			last := h.loaded[len(h.loaded)-1]
			if last.round == nil {
				return last
			}
			end = last.round.ID
		}
		round, summary := h.loadBefore(end)
		h.loaded = append(h.loaded, publishedRound{round, summary})
	}
	return h.loaded[index]
}

// listRecent returns the two latest results that do not withhold role, or fewer if the search ends first.
func (h *resultHistory) listRecent(role roster.Role) (recent []publishedRound) {
	for index := 0; index < maxSearchedResultCount && len(recent) < 2; index++ {
		if published := h.getResult(index); published.round == nil || !published.summary.Totals.IsWithheld(role) {
			recent = append(recent, published)
		}
	}
	return recent
}

// chooseSketches draws a salt for each distinct count, and lays out its sketch by its two latest results.
func (t *Tally) chooseSketches(descriptor *protocol.Descriptor) []sketch.Parameters {
	history := &resultHistory{loadBefore: t.ledger.LoadSummaryBefore}
	preceding := history.getResult(0).round
	described := t.ledger.ListTimesFrom(descriptor.Round.Time().Add(-time.Second))
	if len(described) > 0 && described[0].ID < descriptor.Round {
		if entry := t.ledger.Get(described[0].ID); entry != nil && entry.Round != nil {
			preceding = entry.Round
		}
	}
	sketches := make([]sketch.Parameters, len(descriptor.Measurement.Distincts))
	for index := range sketches {
		distinct := &descriptor.Measurement.Distincts[index]
		targetSignal := sketch.ComputeEmptySignal(descriptor.Noise.FlipThresholds[index], descriptor.Noise.GetSegment(distinct.Role).TargetCount)
		sketches[index] = allocateSketch(distinct, targetSignal, preceding, history.listRecent(distinct.Role)...)
		binary.LittleEndian.PutUint64(sketches[index].Salt[:8], t.env.DrawRandom())
		binary.LittleEndian.PutUint64(sketches[index].Salt[8:], t.env.DrawRandom())
	}
	return sketches
}

// allocateSketch prepares each group for the greatest count in recent, so one quiet round raises no sample rate, however many
// descriptors it serves. Those results are about three rounds old, so the rates of preceding, which may be nil, bound the growth.
// targetSignal is the empty signal without top-up noise. A lower one counts only if every element of recent has it.
func allocateSketch(distinct *measurement.Distinct, targetSignal float64, preceding *protocol.Round, recent ...publishedRound) sketch.Parameters {
	shape := distinct.GetSketchShape()
	bins := distinct.ListBinNames()
	precedingIndex, precedingLevels := findSketch(preceding, distinct)
	counts, precedingFractions := make([]float64, len(bins)), make([]float64, len(bins))
	mayKeepLayout := precedingIndex >= 0 && slices.Equal(preceding.Measurement.Distincts[precedingIndex].ListBinNames(), bins)
	if len(recent) == 0 && mayKeepLayout {
		return preceding.Sketches[precedingIndex]
	} else if len(recent) == 0 {
		recent = []publishedRound{{}}
	}
	for _, published := range recent {
		forecasts, emptySignal, isUsable := published.forecastCounts(distinct)
		if !isUsable && mayKeepLayout {
			return preceding.Sketches[precedingIndex]
		}
		shape.EmptySignal = max(shape.EmptySignal, min(emptySignal, targetSignal))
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

// forecastCounts returns the count that p suggests for each bin, or the measurement's where p has none, and its empty
// signal or 1. An implausible result is not usable, or one relay could lower the sample rates until nothing is sampled.
func (p publishedRound) forecastCounts(distinct *measurement.Distinct) (counts []float64, emptySignal float64, isUsable bool) {
	counts = distinct.ListExpectedCounts()
	distinctIndex, levels := findSketch(p.round, distinct)
	if distinctIndex < 0 {
		return counts, 1, true
	}
	published := p.round.ComputeDistinctCount(&p.summary.Totals, distinctIndex)
	if published.IsImplausible {
		return counts, 1, false
	}
	for index, bin := range distinct.ListBinNames() {
		if levels[bin] != nil {
			counts[index] = sketch.ForecastCount(levels[bin], published.Estimates[slices.Index(published.Bins, bin)])
		}
	}
	return counts, p.round.ComputeEmptySignal(&p.summary.Totals, distinctIndex), true
}
