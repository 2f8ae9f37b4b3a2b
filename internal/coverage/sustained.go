package coverage

import "slices"

// maxTimeAdjustment is the most by which the collectors' time differs from their clocks before they adjust it.
const maxTimeAdjustment = 500

// The last reading overrules earlier ones, because one answer can be stale. Readings that agree for Schedule.MaxStaleTime are
// not stale, so the round keeps what they have shown: nothing says whether they or the readings at its boundaries are right.

// computeSustainedRange returns the bounds of the collectors' time at the last reading that a reading of at least minAge before
// confirms, with none between them that disagrees. Without one the range is unbounded.
func (t *Timeline) computeSustainedRange(minAge int64) (lowest, highest int64) {
	lowest, highest = -Unbounded, Unbounded
	readings := t.getBoot().Readings
	last := readings[len(readings)-1]
	lastHighest := last.Time + last.ReceivedAt - last.SentAt
	for _, earlier := range slices.Backward(readings[:len(readings)-1]) {
		low := earlier.Time + last.ReceivedAt - earlier.ReceivedAt
		high := earlier.Time + last.ReceivedAt - earlier.SentAt
		if max(low-lastHighest, last.Time-high) > maxTimeAdjustment+maxReadingError {
			break
		}
		// An answer can arrive late, so only the times show for how long the node has kept to them.
		if last.Time-earlier.Time >= minAge {
			lowest = max(lowest, min(low, last.Time))
			highest = min(highest, max(high, lastHighest))
		}
	}
	return lowest, highest
}

// DiscardStaleReading precedes AddReading if the tally has said that its time may be stale. It reports whether the reading is behind an
// earlier one, which it must not overrule. It then also discards the readings since that one, unless those are sustained.
func (t *Tracker) DiscardStaleReading(sentAt, collectorTime int64) bool {
	if len(t.rounds) == 0 {
		return false
	}
	b := t.Timeline.getBoot()
	for index, earlier := range slices.Backward(b.Readings) {
		elapsed := sentAt - earlier.ReceivedAt
		if earlier.Time+elapsed-elapsed/driftDivisor-collectorTime > maxTimeAdjustment+maxReadingError {
			b.Readings = b.Readings[:index+1]
			return true
		}
		if b.Readings[len(b.Readings)-1].Time-earlier.Time >= t.rounds[0].MaxStaleTime {
			break
		}
	}
	return false
}

// ApplySustainedReadings follows AddReading, unless the tally has said that its time may be stale.
func (t *Tracker) ApplySustainedReadings() {
	for _, round := range t.rounds {
		if !round.HasEnded {
			t.applySustainedRange(round)
		}
	}
}

// applySustainedRange lowers the bounds of the round's start for good, and keeps the highest lower bound for findReversalProblem.
func (t *Tracker) applySustainedRange(round *Round) {
	now := t.Timeline.GetNow()
	lowest, highest := t.Timeline.computeSustainedRange(round.MaxStaleTime)
	if highest < Unbounded {
		t.SustainedBoot = now.Boot
	}
	starts := []*anchor{round.Opening}
	for _, source := range round.Sources {
		if source.StartCut.Heartbeat.exists() {
			starts = append(starts, &source.StartCut.Anchor)
		}
	}
	for _, start := range starts {
		if start != nil {
			excess := start.Earliest - t.Timeline.limitEarliest(*start, now, highest)
			start.Earliest, start.BestCase = start.Earliest-excess, start.BestCase-excess
		}
	}
	switch peak := round.SustainedPeak; {
	case highest < round.Start:
		round.SustainedPeak = nil
	case lowest >= round.Start && (peak == nil || lowest > peak.Earliest+t.Timeline.computeElapsed(peak.Instant, now)):
		round.SustainedPeak = &anchor{Instant: now, Earliest: lowest}
	}
}

// findReversalProblem returns nil unless the reading after the round's end is behind its sustained ones by over the allowance.
func (t *Tracker) findReversalProblem(round *Round) *Problem {
	if peak := round.SustainedPeak; peak != nil && peak.Earliest-t.Timeline.reviseEarliest(*peak, round.End) > round.Allowance {
		return newTimeReversalProblem(round)
	}
	return nil
}
