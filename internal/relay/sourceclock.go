package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

// maxWaitedStep is the largest backward step, in ticks, after which a source that reports no steps keeps its ID.
const maxWaitedStep = 60

// recordReportedSteps takes from a hello what the source knows of the time in which the relay was down or paused. A source
// does not know the offset, so a step counts as a correction in full. Each ID that the steps have ended repeats them.
//
// Every step since the relay has known the source is in the reported total. If those that the relay has measured add up to
// that, there has been no other. Subtracting a smaller sum would let a measured step explain an unseen one.
func (r *Relay) recordReportedSteps(source *sourceState, hello tick.Hello, now time.Time) {
	c := &r.clock
	reported := correction{
		Through: c.computeLatestTime(time.UnixMilli(cmp.Or(hello.SteppedAtMilliseconds, now.UnixMilli()))),
		Size:    time.Duration(min(hello.StepMilliseconds, maxCorrectionSize.Milliseconds())) * time.Millisecond,
	}
	isRecorded := func(entry correction) bool { return entry.Through == reported.Through && entry.Size >= reported.Size }
	if reported.Size > 0 && (reported.Size-source.MeasuredSteps).Abs() >= minClockStep && !slices.ContainsFunc(c.Corrections, isRecorded) {
		r.addCorrection(reported)
		r.saveClock()
	}
}

func (t *sourceTable) addMeasuredStep(step time.Duration, now time.Time) {
	for _, source := range t.Known {
		source.MeasuredSteps = limitOffset(source.MeasuredSteps + limitOffset(step).Abs())
		source.shownThrough = max(source.shownThrough, now.Add(-step).Unix())
	}
}

// recordStepsOfGoodbye takes the steps that have ended a source during a pause of the relay, in which the clock may have returned too.
// The relay has seen any other step itself, or in the source's hello.
func (r *Relay) recordStepsOfGoodbye(source *sourceState, goodbye tick.Goodbye) {
	if goodbye.StepMilliseconds == 0 || source.isEndedByStep {
		return
	}
	now := r.observeClock()
	if slices.ContainsFunc(r.clock.outages, func(entry outage) bool { return entry.Until/1000 >= source.Cursor }) {
		r.recordReportedSteps(source, tick.Hello{StepMilliseconds: goodbye.StepMilliseconds, SteppedAtMilliseconds: goodbye.SteppedAtMilliseconds}, now)
	}
}

// recordSkippedTime lets a source cover the time that a forward step has skipped, as one that reports no steps does with empty ticks.
// The step is charged as a clock error, and so is a return that passes through that time.
func (s *sourceState) recordSkippedTime(goodbye tick.Goodbye) {
	s.SkippedUntil = 0
	difference := goodbye.SteppedAtMilliseconds - goodbye.AtMilliseconds - goodbye.StepMilliseconds
	if goodbye.StepMilliseconds > 0 && goodbye.AtMilliseconds <= (s.Cursor+1)*1000 && max(difference, -difference) < minClockStep.Milliseconds() {
		s.SkippedUntil = goodbye.SteppedAtMilliseconds
	}
}

// recordOverlap takes an untimed new ID that begins before the end of an untimed ID that has said goodbye for a backward
// step, unless it can be another daemon's. The clock may have stepped forward again at any time since.
func (r *Relay) recordOverlap(hello tick.Hello, now time.Time) {
	for _, ended := range r.sources.Known {
		overlap := ended.Cursor - hello.Acknowledged - 1
		if !ended.HasSaidGoodbye || ended.IsBatch || hello.Batch || !ended.IsUntimed || hello.StartMilliseconds != 0 || overlap <= 1 {
			continue
		}
		// Batch mode admits any number of sources, so there only an overlap that ends an ID is evidence.
		isStep := overlap > maxWaitedStep
		if r.options.SourceMode == ContinuousMode {
			isStep = r.computeRequiredSourceCount() <= r.sources.countSources(func(s *sourceState) bool {
				return !s.IsBatch && s.Start < ended.Cursor && (!s.HasSaidGoodbye || s.Cursor >= ended.Cursor)
			})
		}
		known := r.clock.computeError((ended.Cursor - syncTolerance) * 1000)
		if size := time.Unix(ended.Cursor, 0).Sub(time.Unix(hello.Acknowledged+2, 0)); isStep && size > known {
			r.addCorrection(correction{Through: r.clock.computeLatestTime(now), Size: size - known})
			r.saveClock()
		}
	}
}

// recordTicksAhead records the lead of a source whose tick last has not begun. If the relay has been interrupted since
// SyncedTick, the lead may have begun then and shrunk since, which matters once it reaches across a round's boundary.
func (r *Relay) recordTicksAhead(source *sourceState, last int64, now time.Time) {
	// A timed source ends its ID at a step, so its ticks from before one are no lead.
	if last <= now.Unix() || !source.IsUntimed && last <= source.shownThrough {
		return
	}
	// The start of the range depends on the source's events, so it must not select the rounds.
	r.recordLead(max(now.Unix(), source.Start), last, time.Unix(last, 0).Sub(now))
	if first := min(source.SyncedTick, now.Unix()); first <= r.interruptedAt.Unix() && r.findRound(first) != r.findRound(last+1) {
		r.recordLead(max(first, source.Start), last+1, time.Unix(last+1, 0).Sub(time.Unix(first, 0)))
	}
}

// recordLead charges the rounds of the ticks from first to last with a source's lead over the wall clock.
func (r *Relay) recordLead(first, last int64, lead time.Duration) {
	for _, round := range r.rounds {
		if round.overlaps(first, last) {
			round.SourceLead = max(round.SourceLead, min(lead, maxCorrectionSize))
			r.env.Wake()
		}
	}
}

// retractFutureTimes moves back what a clock that was ahead has left: the cursors of the sources that have ended and, once
// the sources show that none files under a later tick, the corrections and outages. Each would cost every round until that time.
func (r *Relay) retractFutureTimes(now time.Time) {
	r.sources.ForgottenThrough = min(r.sources.ForgottenThrough, now.Unix())
	cursorLimit, correctionLimit, missingCount := now, r.clock.computeLatestTime(now), r.computeRequiredSourceCount()
	if count := len(r.rounds); count > 0 {
		cursorLimit = now.Add(r.rounds[count-1].getAllowance())
	}
	for _, source := range r.sources.Known {
		source.EndedAt, source.SkippedUntil = min(source.EndedAt, now.UnixMilli()), min(source.SkippedUntil, now.UnixMilli())
		if !source.isRunning() && source.Cursor > cursorLimit.Unix() {
			r.giveUpTicks(max(now.Unix()+1, source.Start), source.Cursor, "came ahead of their time")
			source.Cursor = now.Unix()
		}
		if source.isLive() && source.hasDelivered && source.Cursor >= now.Unix()-syncTolerance {
			missingCount--
			// Just after an interruption, the rest of a backlog may be unread.
			if now.Sub(r.interruptedAt).Abs() > syncTolerance*time.Second {
				source.SyncedTick = now.Unix()
			}
		}
		correctionLimit = max(correctionLimit, source.computeLastTick()*1000)
	}
	if missingCount > 0 {
		return
	}
	for index := range r.clock.outages {
		entry := &r.clock.outages[index]
		for _, instant := range []*int64{&entry.From, &entry.Until, &entry.ReadAt, &entry.ChargedThrough} {
			*instant = min(*instant, correctionLimit)
		}
	}
	if slices.ContainsFunc(r.clock.Corrections, func(entry correction) bool { return entry.Through > correctionLimit }) {
		for index, entry := range r.clock.Corrections {
			r.clock.Corrections[index].Through = min(entry.Through, correctionLimit)
		}
		r.saveClock()
	}
}
