package relay

import (
	"cmp"
	"fmt"
	"time"
)

const (
	// minClockStep is the least change of the wall clock against the monotonic clock that counts as a step. Smaller
	// changes add up until they reach it.
	minClockStep = 100 * time.Millisecond
	// maxTimeRequestCount limits the readings of the collectors' time for one round. A reading is repeated if its
	// round trip leaves open whether the clock is within the allowance.
	maxTimeRequestCount = 2
)

// clock relates the wall clock and the collectors' time to the monotonic clock. Each field is a time at uptime zero.
type clock struct {
	wall time.Time
	// earliest and latest bound the collectors' time. Both are zero before the first answer of a tally.
	earliest, latest time.Time
}

// clockError bounds the time whose events the clock has assigned to a wrong round.
type clockError struct {
	// StepTotal and StepNet are the sums of the sizes and of the signed values of the steps that touched the round.
	StepTotal time.Duration `cbor:"step_total"`
	StepNet   time.Duration `cbor:"step_net"`
	// Offset is the largest proven distance from the collectors' time, or lead of a source over the wall clock.
	Offset time.Duration `cbor:"offset"`
}

func (e clockError) computeSize() time.Duration { return max(e.StepTotal, e.Offset) }

// recordCollectorTime takes a time in Unix milliseconds that the tally has read between two uptimes.
func (c *clock) recordCollectorTime(milliseconds int64, sentAt, receivedAt time.Duration) {
	reading := time.UnixMilli(milliseconds)
	c.earliest = reading.Add(-receivedAt)
	// The upper bound from a long poll is wide, so an earlier one stays unless the reading contradicts it.
	if latest := reading.Add(time.Millisecond - sentAt); latest.Before(c.latest) || c.latest.Before(c.earliest) {
		c.latest = latest
	}
}

// computeOffset returns the least and the greatest distance from the collectors' time that the wall clock can have
// had before steps that add up to stepNet.
func (c *clock) computeOffset(stepNet time.Duration) (least, greatest time.Duration) {
	if c.earliest.IsZero() {
		return 0, 0
	}
	wall := c.wall.Add(-stepNet)
	return max(wall.Sub(c.latest), c.earliest.Sub(wall), 0), max(wall.Sub(c.earliest), c.latest.Sub(wall))
}

// computeMaxLead returns by how much the wall clock can be ahead of the collectors' time, or zero if that is unknown.
func (c *clock) computeMaxLead() time.Duration {
	return c.wall.Sub(cmp.Or(c.earliest, c.wall))
}

// observeClock returns the wall clock, after it has charged the rounds with any step since the previous call.
func (r *Relay) observeClock() time.Time {
	// The process can be paused between the readings, so the uptime of now is known only within bounds.
	before, now, after := r.env.GetUptime(), r.env.Now(), r.env.GetUptime()
	if r.clock.wall.IsZero() {
		r.clock.wall = now.Add(-after)
	}
	step := max(now.Add(-after).Sub(r.clock.wall), min(now.Add(-before).Sub(r.clock.wall), 0))
	if step.Abs() >= minClockStep {
		r.clock.wall = r.clock.wall.Add(step)
		r.chargeStep(now, step)
	}
	return now
}

// chargeStep charges every unsealed round that has started by the clock before or after a step to now. An ended
// round is among them, because the step hides from the reading at its seal how wrong the clock was.
func (r *Relay) chargeStep(now time.Time, step time.Duration) {
	r.env.Logger.Warn("the wall clock has stepped", "step", step)
	r.interruptedAt = now
	for _, round := range r.rounds {
		if !now.Add(max(-step, 0)).Before(round.ID.Time()) {
			round.ClockError.StepTotal += min(step.Abs(), round.Measurement.Schedule.RoundDuration+round.getAllowance())
			round.ClockError.StepNet += step
			r.checkClockError(round)
		}
	}
	// The relay may have skipped a descriptor whose round seemed to have ended.
	r.refreshStatuses()
}

// chargeOffset charges a round with the distance from the collectors' time, now and at the round's start. It returns the
// greatest distance that the readings allow.
func (r *Relay) chargeOffset(round *roundState) time.Duration {
	leastNow, greatestNow := r.clock.computeOffset(0)
	leastAtStart, greatestAtStart := r.clock.computeOffset(round.ClockError.StepNet)
	round.ClockError.Offset = max(round.ClockError.Offset, leastNow, leastAtStart)
	r.checkClockError(round)
	return max(greatestNow, greatestAtStart)
}

// applyTimeReading decides on a reading that was requested after the round's end. It uses no earlier one: after a
// revert to a memory snapshot those agree with the wall clock.
func (r *Relay) applyTimeReading(round *roundState, milliseconds int64, sentAt time.Duration) {
	now := r.observeClock()
	r.clock.latest = time.Time{}
	r.clock.recordCollectorTime(milliseconds, sentAt, r.env.GetUptime())
	round.timeRequestCount = max(round.timeRequestCount-1, 0)
	if r.chargeOffset(round) <= round.getAllowance()-r.computeGap(round, now) {
		round.timeRequestCount = 0
	}
}

func (r *Relay) checkClockError(round *roundState) {
	if size := round.ClockError.computeSize(); size > round.getAllowance() {
		r.giveUp(round, countsIncomplete, "this machine's clock was wrong by at least %s, and max_source_gap is %s; keep it synchronized",
			size.Round(time.Millisecond), round.getAllowance())
	}
}

// explainClockOffset says why the reading at the round's seal will exclude it as things stand, or returns "".
func (r *Relay) explainClockOffset(round *roundState) string {
	if offset, _ := r.clock.computeOffset(0); offset > round.getAllowance() {
		return fmt.Sprintf("this machine's clock differs from the collectors' time by more than max_source_gap (%s)", round.getAllowance())
	}
	return ""
}
