package tally

import (
	"encoding/binary"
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

// chooseSketches draws a salt for each distinct count, and takes the lower of the sample rates that the two latest
// results suggest. One quiet round therefore raises no rate, however many descriptors it serves.
func (t *Tally) chooseSketches(descriptor *protocol.Descriptor) []sketch.Parameters {
	var latest, earlier publishedRound
	if latest.round, latest.summary = t.ledger.LoadLatestSummary(); latest.round != nil {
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
	for index, distinct := range descriptor.Measurement.Distincts {
		parameters := &sketches[index]
		binary.LittleEndian.PutUint64(parameters.Salt[:8], t.env.Random())
		binary.LittleEndian.PutUint64(parameters.Salt[8:], t.env.Random())
		parameters.SampleRate = min(latest.suggestSampleRate(distinct, preceding), earlier.suggestSampleRate(distinct, preceding))
	}
	return sketches
}

// suggestSampleRate returns the rate for the round after preceding, or that of expected_total if p has no estimate.
// The estimate is about three rounds old, so the growth is bounded by the rate of preceding.
func (p publishedRound) suggestSampleRate(distinct measurement.Distinct, preceding *protocol.Round) uint64 {
	if p.round == nil || !slices.Contains(p.round.Measurement.Distincts, distinct) {
		return sketch.ChooseSampleRate(distinct.Bits, distinct.ExpectedTotal.Float())
	}
	index := slices.Index(p.round.Measurement.Distincts, distinct)
	precedingRate := p.round.Sketches[index].SampleRate
	if precedingIndex := slices.Index(preceding.Measurement.Distincts, distinct); precedingIndex >= 0 {
		precedingRate = preceding.Sketches[precedingIndex].SampleRate
	}
	return p.round.ChooseNextSampleRate(&p.summary.Totals, index, precedingRate)
}
