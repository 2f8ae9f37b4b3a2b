package coverage

// DateFrame returns the second of round in which the frame after opening lies. The source's cursor must be at opening.
//
// The uptime since the source's cut dates it, so no clock's step moves it. That is wrong by at most the time that the round's
// allowance admits as uncovered or misplaced. Time that the uptime has missed, as in a reboot, is added only as far as both the
// wall clock and the collectors' show it.
func (t *Tracker) DateFrame(round *Round, opening Heartbeat) (second int) {
	source := round.Sources[opening.Source]
	byUptime := max(t.Timeline.computeElapsed(source.StartCut.Heartbeat.Instant, opening.Instant), source.Covered)
	byClocks := min(opening.Date, t.Timeline.ComputeEarliest(opening.Instant, round.getDuration())) - round.Start
	// A frame's events are within one second of the wall clock. Dating its middle tolerates rounding and slow readings.
	return int(max(max(byUptime, byClocks)-opening.Date%1000+500, 0) / 1000)
}
