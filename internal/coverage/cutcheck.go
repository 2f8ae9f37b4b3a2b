package coverage

// A heartbeat's Offset is an assumption before its boot's first reading, and after a wrong clock has been set or suspended. The
// next readings check such a cut, which is shared and has been counted by then, so an error costs both of its rounds.
// See journal/bugs/boot-without-reading-moves-events.md.

const (
	// maxCutError is the most by which a corrected date is wrong, because only whole seconds are corrected.
	maxCutError = heartbeatInterval + maxReadingError
	// maxCheckingReadingCount limits the readings that check a cut if none is prompt. Later ones may follow another fault of the clock.
	maxCheckingReadingCount = 3
)

// findPrecedingReading returns the last reading of instant's boot that has arrived before it, or nil. One of the same
// millisecond may have arrived after a heartbeat of instant was dated.
func (t *Timeline) findPrecedingReading(instant Instant) (preceding *reading) {
	if index := t.findBoot(instant.Boot); index >= 0 {
		for readingIndex, reading := range t.Boots[index].Readings {
			if reading.ReceivedAt < instant.Uptime {
				preceding = &t.Boots[index].Readings[readingIndex]
			}
		}
	}
	return preceding
}

// leavesOffsetOpen reports whether the reading has shown a wrong clock, which has since been set or suspended by the time of h.
func (r *reading) leavesOffsetOpen(h Heartbeat) bool {
	lead, gain := r.WallTime-r.Time, h.Date-r.WallTime-(h.Instant.Uptime-r.ReceivedAt)
	isWrong := r.WallTime != 0 && max(lead-(r.ReceivedAt-r.SentAt), -lead) > maxCutError
	return isWrong && max(gain, -gain) > maxTimeAdjustment
}

// estimateByLaterReadings returns the range of the collectors' time at h by the readings that check it, and the number of all later
// readings. The range is unbounded without such a reading, or if h.Offset is no assumption.
func (t *Timeline) estimateByLaterReadings(h Heartbeat) (lowest, highest int64, readingCount int) {
	lowest, highest = -Unbounded, Unbounded
	index, preceding := t.findBoot(h.Instant.Boot), t.findPrecedingReading(h.Instant)
	if index < 0 || preceding != nil && !preceding.leavesOffsetOpen(h) {
		return lowest, highest, 0
	}
	hasPromptReading := false
	for _, b := range t.Boots[index:] {
		for _, reading := range b.Readings {
			if b.ID == h.Instant.Boot && reading.ReceivedAt < h.Instant.Uptime {
				continue
			}
			if readingCount++; hasPromptReading || readingCount > maxCheckingReadingCount {
				continue
			}
			byUptime, byDate := t.computeElapsed(h.Instant, Instant{b.ID, reading.ReceivedAt}), int64(0)
			// The uptime misses suspensions and reboots, which a wall clock measures unless a reading has shown it to be wrong.
			if preceding == nil {
				byDate = reading.WallTime - h.Date
			}
			duration := reading.ReceivedAt - reading.SentAt
			lowest = max(lowest, reading.Time-max(byUptime+byUptime/driftDivisor, byDate))
			highest = min(highest, reading.Time+duration-max(byUptime-byUptime/driftDivisor, byDate))
			hasPromptReading = duration <= maxPromptDuration
		}
	}
	return lowest, highest, readingCount
}

// checkCuts follows a reading, and applies it to the cuts that it is among the first to follow.
func (t *Tracker) checkCuts() {
	for _, round := range t.rounds {
		for _, source := range round.Sources {
			for boundary, c := range map[int64]*cut{round.Start: &source.StartCut, round.End: &source.EndCut} {
				_, _, readingCount := t.Timeline.estimateByLaterReadings(c.Heartbeat)
				if c.Heartbeat.exists() && readingCount <= maxCheckingReadingCount && t.isCutRefuted(boundary, c.Heartbeat) {
					c.Rejection = refutedCutProblem
				}
			}
		}
	}
}

// isCutRefuted reports whether later readings put the cut h over maxCutError before boundary, or frames before h that far after it.
func (t *Tracker) isCutRefuted(boundary int64, h Heartbeat) bool {
	lowest, highest, _ := t.Timeline.estimateByLaterReadings(h)
	return highest < boundary-maxCutError || lowest > h.GetCorrectedDate()+maxCutError && t.mayShareClockError(boundary, h)
}

// mayShareClockError reports whether the last frame before the cut h may have been dated with the same error as h.
func (t *Tracker) mayShareClockError(boundary int64, h Heartbeat) bool {
	if h.Sequence > 0 {
		return true
	}
	for _, round := range t.rounds {
		if source := round.Sources[h.Source]; round.End == boundary && source != nil && source.LastFrameEnd != nil {
			return source.LastFrameEnd.Boot == h.Instant.Boot || t.Timeline.findPrecedingReading(*source.LastFrameEnd) == nil
		}
	}
	return false
}

// isPredecessorRefuted reports whether later readings put the heartbeat that a cut follows over maxCutError after boundary.
func (t *Tracker) isPredecessorRefuted(boundary int64, predecessor Heartbeat) bool {
	lowest, _, _ := t.Timeline.estimateByLaterReadings(predecessor)
	return lowest > boundary+maxCutError
}

// hidesAssumedOffset reports whether a wrong clock has been set or suspended before predecessor, and has jumped forward again
// before h, or may have in a reboot that no reading has followed. A check of h then says nothing about the earlier frames.
func (t *Timeline) hidesAssumedOffset(predecessor, h Heartbeat) bool {
	preceding := t.findPrecedingReading(predecessor.Instant)
	if preceding == nil || !preceding.leavesOffsetOpen(predecessor) {
		return false
	}
	if h.Instant.Boot != predecessor.Instant.Boot {
		_, _, readingCount := t.estimateByLaterReadings(predecessor)
		return readingCount == 0
	}
	return h.Date-predecessor.Date-(h.Instant.Uptime-predecessor.Instant.Uptime) > maxCutError
}

// findRefutation returns the problem of a cut that checkCuts has refuted, or nil.
func (c *cut) findRefutation() *Problem {
	if !c.Heartbeat.exists() {
		return nil
	}
	return c.Rejection
}
