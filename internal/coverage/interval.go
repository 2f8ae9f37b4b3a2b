package coverage

// DateFrame returns the second of round in which the frame after opening lies. The source's cursor must be at opening.
//
// The uptime since the source's cut dates it, so no clock's step moves it. That is wrong by at most the time that the round's
// allowance admits as uncovered or misplaced. Time that the uptime has missed, as in a reboot, is added only as far as both the
// wall clock and the collectors' show it.
func (t *Tracker) DateFrame(round *Round, opening Heartbeat) (second int) {
	source := round.Sources[opening.Source]
	lowest, highest := t.Timeline.estimateTime(opening.Instant)
	elapsed := t.Timeline.computeElapsed(source.StartCut.Heartbeat.Instant, opening.Instant)
	byUptime := max(min(elapsed, highest-round.Start+round.Allowance), source.Covered)
	collectorTime := t.Timeline.ComputeEarliest(opening.Instant, round.getDuration())
	// Before a boot's first reading, that lacks the time for which the machine was off, at most the allowance.
	if lowest == -Unbounded {
		collectorTime += round.Allowance
	}
	byClocks := min(opening.GetCorrectedDate(), collectorTime) - round.Start
	// A frame's events are within one second of the wall clock. Dating its middle tolerates rounding and slow readings.
	return int(max(max(byUptime, byClocks)-opening.Date%1000+500, 0) / 1000)
}

// checkIntervals costs the round if the undated heartbeat h, which follows cursor, leaves open in which interval an event lies.
// That is the rule of the round's own boundaries. It holds for an empty frame too, or inclusion would show an event.
func (t *Tracker) checkIntervals(round *Round, cursor, h Heartbeat) {
	if !h.IsUndated || len(round.Intervals) == 0 {
		return
	}
	from := int64(t.DateFrame(round, cursor)) * 1000
	until := from + cursor.Date%1000
	if h.Sequence > 0 {
		until += h.computeFrameDuration(cursor) - maxUndatedDelay - 1
	} else {
		until += t.Timeline.computeElapsed(cursor.Instant, h.Instant)
	}
	for _, interval := range round.Intervals {
		if min(until, round.getDuration()-1)/interval > from/interval {
			round.Fail(newUndatedBoundaryProblem(h, "an interval's end"))
		}
	}
}
