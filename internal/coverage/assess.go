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
	// slack is the part of misplaced that faster readings might have ruled out.
	slack int64
	// isBounded is set once a reading follows the round's last frame.
	isBounded bool
}

func (e *timeError) addMisplaced(misplaced, slack int64) {
	e.misplaced += max(misplaced, 0)
	e.slack += min(max(misplaced, 0), slack)
}

func (e *timeError) fits(round *Round) bool {
	return max(e.uncovered-round.Margin, 0)+e.misplaced <= round.Allowance
}

// computeSourceError returns the error of a source that has a cursor. Until the source is complete, that is the error so far.
func (t *Tracker) computeSourceError(round *Round, source *sourceProgress) (e timeError) {
	e.addMisplaced(round.Start-source.StartCut.Anchor.Earliest, source.StartCut.Anchor.getSlack())
	if !source.isComplete() {
		// The wall clock limits the effect of one reading that is ahead.
		wallTime := t.Timeline.WallTime - t.Timeline.computeElapsed(source.Cursor.Instant, t.Timeline.GetNow())
		reached := min(wallTime, t.Timeline.ComputeEarliest(source.Cursor.Instant, round.getDuration()), round.End)
		e.uncovered = max(reached-round.Start-source.Covered, 0)
		return e
	}
	e.uncovered = max(round.getDuration()-source.Covered, 0)
	if source.LastFrameEnd == nil {
		e.isBounded = true
	} else if latest, slack := t.Timeline.computeLatest(*source.LastFrameEnd, 0); latest < Unbounded {
		e.isBounded = true
		e.addMisplaced(latest-round.End, slack)
	}
	return e
}

// computeUptimeError returns the stalls of a round without sources, which has no frames that would show a revert, and what the
// collectors' time has gained on the uptime. Before the round's end, that is only what the readings prove.
func (t *Tracker) computeUptimeError(round *Round) (e timeError) {
	e.uncovered = round.Stalled
	if round.Reference == nil {
		return e
	}
	latest, slack := t.Timeline.computeLatest(round.Reference.Instant, min(round.LatestReading, round.End))
	if latest == Unbounded {
		return e
	}
	e.isBounded = round.LatestReading >= round.End
	e.addMisplaced(latest-round.Reference.Earliest, slack+round.Reference.getSlack())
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
		if e := t.computeUptimeError(round); !e.fits(round) {
			return cmp.Or(explainSlowReadings(round, e), newStoppedUptimeProblem(round))
		}
		return t.FindClockProblem(round)
	}
	if round.Origin != nil && round.HasStarted {
		return lateStartProblem
	}
	for _, name := range slices.Sorted(maps.Keys(round.Sources)) {
		if problem := t.findSourceProblem(round, name); problem != nil {
			return problem
		}
	}
	return round.FindUnknownProducer()
}

func (t *Tracker) findSourceProblem(round *Round, name string) *Problem {
	source := round.Sources[name]
	switch {
	case !source.Cursor.exists() && t.Timeline.WallTime < round.Start:
		return nil
	case !source.Cursor.exists():
		return cmp.Or(source.StartCut.Rejection, source.Break)
	case source.EndCut.Rejection != nil && t.Timeline.ComputeEarliest(source.Cursor.Instant, round.getDuration()) >= round.End:
		return source.EndCut.Rejection
	case source.Break != nil:
		return source.Break
	}
	if e := t.computeSourceError(round, source); !e.fits(round) {
		return cmp.Or(explainSlowReadings(round, e), newExcessProblem(round, name, e))
	}
	return nil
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

// IsReportable reports whether the round is complete, has no problem, and has a reading after its end and its last frames.
func (t *Tracker) IsReportable(round *Round) bool {
	for _, source := range round.Sources {
		if !source.isComplete() || !t.computeSourceError(round, source).isBounded {
			return false
		}
	}
	if len(round.Sources) == 0 && !t.computeUptimeError(round).isBounded {
		return false
	}
	return round.LatestReading >= round.End && t.FindProblem(round) == nil
}

// explainRejectedCut says why h, which has crossed boundary, cannot be its cut, or returns nil.
func (t *Tracker) explainRejectedCut(round *Round, boundary int64, h Heartbeat, bound anchor) *Problem {
	var e timeError
	e.addMisplaced(boundary-bound.Earliest, bound.getSlack())
	switch {
	case t.Timeline.findBoot(h.Instant.Boot) < 0 || t.Timeline.computeElapsed(t.Timeline.GetNow(), h.Instant) > maxFrameCoverage:
		return newForeignUptimeProblem(h)
	case h.IsUndated && (h.Sequence == 0 || h.Date > boundary+maxUndatedDelay):
		return newUndatedBoundaryProblem(h, "the round's start or end")
	case bound.Earliest == -Unbounded:
		return missingReadingProblem
	case !e.fits(round):
		return cmp.Or(explainSlowReadings(round, e), newEarlyCutProblem(round))
	}
	return nil
}

// explainSlowReadings returns nil unless the error might fit if the collectors' answers had been faster.
func explainSlowReadings(round *Round, e timeError) *Problem {
	e.misplaced -= e.slack
	if !e.fits(round) {
		return nil
	}
	return newSlowReadingsProblem(round)
}
