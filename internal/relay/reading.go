package relay

import "time"

const (
	// statusTimeTolerance is the most by which the collectors' time differs from their clocks before they adjust it.
	statusTimeTolerance = 500 * time.Millisecond
	// maxTimeRequestCount limits the readings of the collectors' time for one round. A reading is repeated if its
	// round trip leaves open whether the clock is within the allowance.
	maxTimeRequestCount = 2
	// staleRetryCount is the number of readings that the relay requests within the stale timeout.
	staleRetryCount = 5
)

// readingState is what this run's readings of the collectors' time have shown.
type readingState struct {
	// isChecked is set once there has been a reading, the latest at the uptime checkedAt.
	isChecked bool
	checkedAt time.Duration
	// offsetMargin is the most by which the true offset exceeded the recorded one then.
	offsetMargin time.Duration
	// staleUntil is the uptime until which readings of an earlier time are ignored, or 0 if the latest was not one.
	// retryAt is when to request the next for a seal, and probeAt when for a status.
	staleUntil, retryAt, probeAt time.Duration
}

// computeOffsetLimit returns the greatest offset that the readings so far allow at the given uptime.
func (c *clock) computeOffsetLimit(uptime time.Duration) time.Duration {
	return c.Offset + c.offsetMargin + (uptime-c.checkedAt)/driftDivisor
}

// computeStaleThreshold returns the greatest offset that a single reading may show at the given uptime.
func (c *clock) computeStaleThreshold(uptime time.Duration) time.Duration {
	return max(c.computeOffsetLimit(uptime), 0) + statusTimeTolerance
}

// repeatStaleReading requests statuses until one decides whether an ignored reading was stale.
func (r *Relay) repeatStaleReading() {
	if uptime := r.env.GetUptime(); r.clock.staleUntil != 0 && uptime >= r.clock.probeAt {
		r.clock.probeAt = uptime + max(r.computeStaleTimeout()/staleRetryCount, stepInterval)
		r.refreshStatuses()
	}
}

// computeStaleTimeout returns the poll interval, in which a node of the tally compares its time with the other
// collectors' five times.
func (r *Relay) computeStaleTimeout() time.Duration {
	if len(r.rounds) == 0 {
		return 0
	}
	schedule := r.rounds[0].Measurement.Schedule
	return max(min(schedule.ReportGrace, schedule.EnrollWindow, 10*time.Minute)/2, time.Second)
}

// rejectStaleReading reports whether to ignore a reading that puts the offset between lowest and highest. A pause of this
// machine can lower the offset unseen, but only a step or a slew can raise it. A reading of a greater lead therefore
// comes from a node whose own machine was paused, unless it is repeated for longer than that node needs to notice.
func (r *Relay) rejectStaleReading(lowest, highest time.Duration) bool {
	state, uptime := &r.clock.readingState, r.env.GetUptime()
	threshold := r.clock.computeStaleThreshold(uptime)
	switch {
	case !state.isChecked || highest <= threshold:
		state.staleUntil = 0
	case lowest > threshold:
		if state.staleUntil == 0 {
			state.staleUntil = uptime + r.computeStaleTimeout()
		}
		if uptime < state.staleUntil {
			state.retryAt = uptime + r.computeStaleTimeout()/staleRetryCount
			return true
		}
		state.staleUntil = 0
	}
	return false
}

// recordCollectorTime takes a time in Unix milliseconds that the tally has read since the uptime sentAt, and moves the
// offset to agree with it unless they differ by at most tolerance. It returns the greatest offset that the reading allows.
func (r *Relay) recordCollectorTime(milliseconds int64, sentAt, tolerance time.Duration) (greatestOffset time.Duration, isAccepted bool) {
	c, now, uptime := &r.clock, r.observeClock(), r.env.GetUptime()
	highest := limitOffset(now.Sub(time.UnixMilli(milliseconds)))
	lowest := highest - time.Millisecond - (uptime - sentAt)
	if r.rejectStaleReading(lowest, highest) {
		return 0, false
	}
	limit := highest
	// A reading that is too close to the earlier ones for rejectStaleReading must not widen the limit by its round trip.
	if earlier := c.computeOffsetLimit(uptime); c.isChecked && lowest <= c.computeStaleThreshold(uptime) {
		limit = min(limit, max(earlier, lowest))
	}
	if change := min(max(c.Offset, lowest), highest) - c.Offset; change.Abs() > tolerance {
		r.moveOffset(now, change)
	}
	c.isChecked, c.checkedAt, c.offsetMargin = true, uptime, limit-c.Offset
	for index := range c.outages {
		c.outages[index].IsUnchecked = false
	}
	return max(highest, -lowest), true
}

// applyTimeReading decides on a reading that was requested after the round's end. An earlier one would not do: after a
// revert to a memory snapshot it agrees with the wall clock.
func (r *Relay) applyTimeReading(round *roundState, milliseconds int64, sentAt time.Duration) {
	greatestOffset, isAccepted := r.recordCollectorTime(milliseconds, sentAt, 0)
	if !isAccepted {
		return
	}
	round.timeRequestCount = max(round.timeRequestCount-1, 0)
	if greatestOffset-r.clock.Offset.Abs() <= r.computeSpareAllowance(round, r.env.Now()) {
		round.timeRequestCount = 0
	}
	if round.timeRequestCount == 0 && round.TimeReadAt == 0 {
		round.TimeReadAt = r.env.Now().UnixMilli()
	}
}
