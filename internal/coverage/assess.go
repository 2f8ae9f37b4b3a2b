package coverage

import (
	"cmp"
	"maps"
	"slices"
)

// timeError is the time of a round for which its counts may be wrong.
type timeError struct {
	// uncovered is the time in no frame. misplaced is the time outside the round whose events it may have counted.
	uncovered, misplaced int64
	// slack is the part of misplaced that faster readings might have ruled out. A further reading can still rule out endSlack of it.
	slack, endSlack int64
	// stalled is the part of misplaced for which the source has stalled across the round's end.
	stalled int64
	// isBounded is set once a reading follows the round's last frame.
	isBounded bool
}

func (e *timeError) addMisplaced(misplaced, slack int64) {
	e.misplaced += max(misplaced, 0)
	e.slack += min(max(misplaced, 0), slack)
}

// addLate is addMisplaced for a bound that a later reading gives.
func (e *timeError) addLate(late, slack int64) {
	e.addMisplaced(late, slack)
	e.endSlack = min(max(late, 0), slack)
}

// exceeds is the opposite of fits, except for an error that the next reading may remove.
func (e *timeError) exceeds(round *Round) bool {
	settled := *e
	if !round.SlowReadingsAreFinal {
		settled.misplaced -= e.endSlack
	}
	return !settled.fits(round)
}

func (e *timeError) fits(round *Round) bool {
	return max(e.uncovered-round.Margin, 0)+e.misplaced <= round.Allowance
}

// computeSourceError returns the error of a source that has a cursor. Until the source is complete, that is the error so far.
func (t *Tracker) computeSourceError(round *Round, source *sourceProgress) (e timeError) {
	e.addMisplaced(round.Start-t.Timeline.reviseEarliest(source.StartCut.Anchor, round.End), source.StartCut.Anchor.getSlack())
	if !source.isComplete() {
		// The wall clock limits the effect of one reading that is ahead.
		date := t.GetNow().date - t.Timeline.computeElapsed(source.Cursor.Instant, t.Timeline.GetNow())
		reached := min(date, t.Timeline.ComputeEarliest(source.Cursor.Instant, round.getDuration()), round.End)
		e.uncovered = max(reached-round.Start-source.Covered, 0)
		return e
	}
	e.uncovered = max(round.getDuration()-source.Covered, 0)
	if source.LastFrameEnd == nil {
		e.isBounded = true
	} else if latest, slack := t.Timeline.computeLatest(*source.LastFrameEnd, 0); latest < Unbounded {
		e.isBounded = true
		e.addLate(latest-round.End, slack)
		e.stalled = max(min(latest-round.End, source.LastFrameDuration-heartbeatInterval), 0)
	}
	return e
}

// getUptimeReference returns the reading from which on a stopped uptime counts against the round, or nil. Without sources, no frame
// would show a revert. With sources and a batch, the uptime that is missing at the end bounds how late that has committed.
func (r *Round) getUptimeReference() *anchor {
	switch {
	case len(r.Sources) == 0:
		return r.Reference
	case r.HasBatch:
		return r.EndReference
	}
	return nil
}

// computeUptimeError returns the relay's stalls, and what the collectors' time has gained on the uptime since getUptimeReference.
// Before the round's end, that is only what the readings prove.
func (t *Tracker) computeUptimeError(round *Round) (e timeError) {
	e.uncovered = round.Stalled
	reference := round.getUptimeReference()
	if reference == nil {
		e.isBounded = len(round.Sources) > 0
		return e
	}
	latest, slack := t.Timeline.computeLatest(reference.Instant, min(round.LatestReading, round.End))
	if latest == Unbounded {
		return e
	}
	e.isBounded = round.LatestReading >= round.End
	e.addMisplaced(latest-reference.Earliest, slack+reference.getSlack())
	e.endSlack = min(e.misplaced, slack)
	if !e.isBounded {
		return timeError{uncovered: e.uncovered, misplaced: e.misplaced - e.slack}
	}
	return e
}

// FindProblem says why the round cannot be reported unless missing frames or better readings arrive, or returns nil.
func (t *Tracker) FindProblem(round *Round) *Problem {
	if round.Failure != nil {
		return round.Failure
	}
	if len(round.Sources) == 0 {
		return t.findUptimeProblem(round)
	}
	if round.Origin != nil && round.HasStarted {
		return lateStartProblem
	}
	for _, name := range slices.Sorted(maps.Keys(round.Sources)) {
		if problem := t.findSourceProblem(round, name); problem != nil {
			return problem
		}
	}
	return cmp.Or(round.FindUnknownProducer(), t.findUptimeProblem(round))
}

func (t *Tracker) findUptimeProblem(round *Round) *Problem {
	if round.HasBatch && round.Opening != nil && round.Start-t.Timeline.reviseEarliest(*round.Opening, round.End) > round.Allowance {
		return newEarlyCutProblem(round)
	}
	if problem := t.findReversalProblem(round); problem != nil {
		return problem
	}
	if reference := round.getUptimeReference(); reference != nil && t.Timeline.findBoot(reference.Instant.Boot) < 0 {
		return bootLimitProblem
	}
	if e := t.computeUptimeError(round); e.exceeds(round) {
		return cmp.Or(explainSlowReadings(round, e), newStoppedUptimeProblem(round))
	}
	return nil
}

func (t *Tracker) findSourceProblem(round *Round, name string) *Problem {
	source := round.Sources[name]
	switch {
	case !source.Cursor.exists():
		if problem := cmp.Or(source.StartCut.Rejection, source.Break); problem != nil && t.GetNow().date >= round.Start {
			return problem
		}
		// No run can be entered before the first cut, so such a run is no sign of a second daemon.
		if slices.Contains(slices.Collect(maps.Values(round.UnenteredRuns)), name) {
			return newMissingCutProblem(name)
		}
		return nil
	case source.EndCut.Rejection != nil && t.Timeline.ComputeEarliest(source.Cursor.Instant, round.getDuration()) >= round.End:
		return source.EndCut.Rejection
	case source.Break != nil:
		return source.Break
	}
	if e := t.computeSourceError(round, source); e.exceeds(round) {
		return cmp.Or(explainSlowReadings(round, e), newExcessProblem(round, name, e))
	}
	return cmp.Or(source.StartCut.findRefutation(), source.EndCut.findRefutation())
}

// FindUnknownProducer returns the evidence of a producer whose events the round lacks, or nil. Only this can refute a complete round.
func (r *Round) FindUnknownProducer() *Problem {
	if r.Failure != nil || len(r.UnenteredRuns) == 0 {
		return r.Failure
	}
	return newSecondRunProblem(slices.Min(slices.Collect(maps.Values(r.UnenteredRuns))))
}

// FindClockProblem returns nil unless the readings prove that the wall clock is now wrong by more than the round's allowance.
func (t *Tracker) FindClockProblem(round *Round) *Problem {
	if lowest, highest := t.Timeline.ComputeClockOffset(); max(lowest, -highest) > round.Allowance {
		return newClockOffsetProblem(round)
	}
	return nil
}

// ExplainRefusedCommit returns nil if the present time lets a batch commit to the round that Moment.GetFurthest is in. That needs
// readings which show the round's start, and a wall clock that agrees with them. The uptime that is missing at the round's end
// bounds how late a commit was. The first call that returns nil must not depend on a batch, because the round keeps its time.
func (t *Tracker) ExplainRefusedCommit(round *Round) *Problem {
	if round.HasEnded {
		return endedRoundProblem
	}
	if !t.Timeline.HasReading() {
		return missingBootReadingProblem
	}
	if problem := t.FindClockProblem(round); problem != nil {
		return problem
	}
	if !t.GetNow().HasCertainlyReached(round.Start) {
		return unconfirmedStartProblem
	}
	if round.Opening == nil {
		round.Opening = new(t.Timeline.computeAnchor(t.Timeline.GetNow(), round.getDuration()))
	}
	return nil
}

// IsReportable reports whether the round is complete, has no problem, and has a reading after its end and its last frames.
func (t *Tracker) IsReportable(round *Round) bool {
	for _, source := range round.Sources {
		if !source.isComplete() {
			return false
		}
		if e := t.computeSourceError(round, source); !e.isBounded || !e.fits(round) {
			return false
		}
	}
	if e := t.computeUptimeError(round); !e.isBounded || !e.fits(round) {
		return false
	}
	return round.LatestReading >= round.End && t.FindProblem(round) == nil
}

// explainRejectedCut says why h, which has crossed boundary, cannot be its cut, or returns nil.
func (t *Tracker) explainRejectedCut(round *Round, boundary int64, predecessor, h Heartbeat, bound anchor) *Problem {
	var e timeError
	e.addMisplaced(boundary-bound.Earliest, bound.getSlack())
	isPunctual := h.GetCorrectedDate() <= boundary+maxUndatedDelay ||
		predecessor.Date%1000+h.computeFrameDuration(predecessor) <= heartbeatInterval+maxUndatedDelay
	switch {
	case t.isForeign(h.Instant):
		return newForeignUptimeProblem(h)
	case h.IsUndated && (h.Sequence == 0 || !isPunctual):
		return newUndatedBoundaryProblem(h, "the round's start or end")
	case bound.Earliest == -Unbounded:
		return missingReadingProblem
	case !e.fits(round):
		return cmp.Or(explainSlowReadings(round, e), newEarlyCutProblem(round))
	case t.isDelayedByClock(round, boundary, predecessor, h):
		return newLateCutProblem(round)
	case h.Date+heartbeatInterval < boundary && t.Timeline.computeTimeToFirstReading(h.Instant) > heartbeatInterval+maxReadingError:
		// Only the correction of a slow clock puts h past the boundary, and a pause of both clocks before that reading looks the same.
		return slowBootClockProblem
	case t.isCutRefuted(boundary, h) || t.isPredecessorRefuted(boundary, predecessor):
		return refutedCutProblem
	case t.Timeline.hidesAssumedOffset(predecessor, h):
		return uncheckedCutProblem
	}
	return nil
}

// isDelayedByClock reports whether the readings show that a clock which was too far behind to be corrected has kept over a second
// of frames from passing boundary. h is then only the end of that error.
func (t *Tracker) isDelayedByClock(round *Round, boundary int64, predecessor, h Heartbeat) bool {
	before := t.ComputeMoment(predecessor)
	frameEnd := before
	if h.Sequence > 0 {
		frameEnd = t.ComputeMoment(h)
	}
	return before.HasCertainlyReached(max(boundary, before.date+round.Allowance+1)) &&
		frameEnd.HasCertainlyReached(boundary+heartbeatInterval+maxReadingError)
}

// explainSlowReadings returns nil unless the error might fit if the collectors' answers had been faster.
func explainSlowReadings(round *Round, e timeError) *Problem {
	e.misplaced -= e.slack
	if e.slack <= maxReadingError || !e.fits(round) {
		return nil
	}
	return newSlowReadingsProblem(round)
}

// IsAtLimit reports whether the error of the round's end, which is not known before, decides whether the round fits its allowance.
func (t *Tracker) IsAtLimit(round *Round) bool {
	tolerance := int64(maxReadingError)
	if round.EndReference != nil {
		tolerance += min(round.EndReference.getSlack(), maxPromptDuration)
	}
	lower, higher := *round, *round
	lower.Allowance -= tolerance
	higher.Allowance += tolerance
	return t.FindProblem(&lower) != nil && t.FindProblem(&higher) == nil
}
