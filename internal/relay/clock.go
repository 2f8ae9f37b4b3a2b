package relay

import (
	"fmt"
	"slices"
	"time"
)

const (
	// minClockStep is the least change of the wall clock against the monotonic clock that counts as a step. Smaller
	// changes add up until they reach it.
	minClockStep = 100 * time.Millisecond
	// minLostTime is the most by which the collectors' time differs from their clocks before they adjust it.
	minLostTime = 500 * time.Millisecond
	// maxTimeRequestCount limits the readings of the collectors' time for one round. A reading is repeated if its
	// round trip leaves open whether the clock is within the allowance.
	maxTimeRequestCount = 2
)

// clock relates the wall clock and the collectors' time to the monotonic clock. Each time is that at uptime zero.
type clock struct {
	wall time.Time
	// earliest and latest bound the collectors' time. Both are zero before the first answer of a tally.
	earliest, latest time.Time
	// uncheckedTime is the UncheckedTime of the resumed checkpoint.
	uncheckedTime time.Duration
	// steps holds each step of this run that is larger than all later ones.
	steps []clockStep
}

type clockStep struct{ uptime, size time.Duration }

// clockError bounds the time whose events the clock has assigned to a wrong round.
type clockError struct {
	// StepTotal and StepNet are the sums of the sizes and of the signed values of the steps that touched the round.
	StepTotal time.Duration `cbor:"step_total"`
	StepNet   time.Duration `cbor:"step_net"`
	// Offset is the largest lead or step that a source has shown, or error that a checkpoint or a late descriptor implies.
	Offset time.Duration `cbor:"offset"`
	// Lead and Lag are the largest proven distances ahead of and behind the collectors' time. Their sum is a step, also
	// if it fell between two runs.
	Lead time.Duration `cbor:"lead,omitempty"`
	Lag  time.Duration `cbor:"lag,omitempty"`
	// Lost is the collectors' time that the monotonic clock has missed, as in a revert to a memory snapshot, or that a
	// source has skipped. It adds to the other errors.
	Lost time.Duration `cbor:"lost"`
}

func (e *clockError) computeSize() time.Duration {
	return max(e.StepTotal, e.Offset, e.Lead+e.Lag) + e.Lost
}

func (e *clockError) raiseOffset(size time.Duration) { e.Offset = max(e.Offset, size) }

// recordCollectorTime takes a time in Unix milliseconds that the tally has read since the uptime sentAt. Its upper bound
// is wide after a long poll, so an earlier one stays unless isFresh is set or the reading contradicts it.
func (r *Relay) recordCollectorTime(milliseconds int64, sentAt time.Duration, isFresh bool) {
	c, now, reading := &r.clock, r.observeClock(), time.UnixMilli(milliseconds)
	c.earliest = reading.Add(-r.env.GetUptime())
	if lost := c.earliest.Sub(c.latest); lost > minLostTime && !c.latest.IsZero() {
		r.chargeRounds(now, lost, func(e *clockError, size time.Duration) { e.Lost += size })
	}
	if latest := reading.Add(time.Millisecond - sentAt); isFresh || latest.Before(c.latest) || c.latest.Before(c.earliest) {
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

// chargeStep charges the rounds that have started by the clock before or after a step to now.
func (r *Relay) chargeStep(now time.Time, step time.Duration) {
	r.env.Logger.Warn("the wall clock has stepped", "step", step)
	r.interruptedAt = now
	if step <= -time.Second {
		r.saveUncountedTick(now.Add(-step).Unix())
	}
	latest := clockStep{r.env.GetUptime(), step.Abs()}
	r.clock.steps = append(slices.DeleteFunc(r.clock.steps, func(earlier clockStep) bool { return earlier.size <= latest.size }), latest)
	r.chargeRounds(now.Add(max(-step, 0)), step.Abs(), func(e *clockError, size time.Duration) { e.StepTotal, e.StepNet = e.StepTotal+size, e.StepNet+step })
}

// chargeEarlierSteps charges a round whose descriptor has just arrived with the steps since its start. A source that
// connects only now has filed its ticks by the same clock.
func (r *Relay) chargeEarlierSteps(round *roundState) {
	startUptime := r.env.GetUptime() - r.env.Now().Sub(round.ID.Time())
	for _, step := range r.clock.steps {
		if step.uptime >= startUptime {
			round.ClockError.raiseOffset(step.size)
		}
	}
}

// chargeRounds charges every unsealed round that starts by latestStart. An ended round is among them, because the reading
// at its seal no longer shows how wrong the clock was. A new status then repeats the descriptors that seemed to have ended.
func (r *Relay) chargeRounds(latestStart time.Time, size time.Duration, charge func(*clockError, time.Duration)) {
	for _, round := range r.rounds {
		if !latestStart.Before(round.ID.Time()) {
			charge(&round.ClockError, min(size, 2*round.getAllowance()))
			r.checkClockError(round)
		}
	}
	r.refreshStatuses()
}

// chargeOffset charges a round with the distance from the collectors' time, now and at the round's start. It returns the
// greatest distance that the readings allow.
func (r *Relay) chargeOffset(round *roundState) (greatestOffset time.Duration) {
	e := &round.ClockError
	for _, stepNet := range []time.Duration{0, e.StepNet} {
		least, greatest := r.clock.computeOffset(stepNet)
		if r.clock.wall.Add(-stepNet).Before(r.clock.earliest) {
			e.Lag = max(e.Lag, least)
		} else {
			e.Lead = max(e.Lead, least)
		}
		greatestOffset = max(greatestOffset, greatest)
	}
	r.checkClockError(round)
	return greatestOffset
}

// applyTimeReading decides on a reading that was requested after the round's end. It uses no earlier one: after a
// revert to a memory snapshot those agree with the wall clock.
func (r *Relay) applyTimeReading(round *roundState, milliseconds int64, sentAt time.Duration) {
	r.recordCollectorTime(milliseconds, sentAt, true)
	round.timeRequestCount = max(round.timeRequestCount-1, 0)
	if r.chargeOffset(round) <= round.getAllowance()-r.computeGap(round, r.env.Now()) {
		round.timeRequestCount = 0
	}
}

func (r *Relay) checkClockError(round *roundState) {
	if round.ClockError.computeSize() > round.getAllowance() {
		r.giveUp(round, countsIncomplete, "this machine's clock was wrong by more than max_source_gap (%s); keep it synchronized", round.getAllowance())
	}
}

// explainClockOffset says why the reading at the round's seal will exclude it as things stand, or returns "".
func (r *Relay) explainClockOffset(round *roundState) string {
	if offset, _ := r.clock.computeOffset(0); offset > round.getAllowance() {
		return fmt.Sprintf("this machine's clock differs from the collectors' time by more than max_source_gap (%s)", round.getAllowance())
	}
	return ""
}
