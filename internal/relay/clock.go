package relay

import (
	"errors"
	"fmt"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
)

const (
	// clockName is the state file with the clockRecord, which thus outlives a crash.
	clockName = "clock"
	// minClockStep is the least change of the wall clock against the monotonic clock that counts as a step. Smaller
	// changes add up until they reach it.
	minClockStep = 100 * time.Millisecond
	// These limits bound the record's size, and keep its sums from overflowing.
	maxCorrectionCount, maxCorrectionSize, maxOffset = 64, 365 * 24 * time.Hour, 100 * maxCorrectionSize
)

// clockRecord is the history of the wall clock's offset from the collectors' time. The time whose events a round has
// lost to other rounds, or gained from them, is at most the present offset plus every correction since the round's
// start. journal/clock-error.md has the proof.
type clockRecord struct {
	// Offset is the wall clock minus the collectors' time. It changes only as far as a step or a reading requires.
	Offset      time.Duration `cbor:"offset"`
	Corrections []correction  `cbor:"corrections"`
}

// correction is a movement of the offset toward zero.
type correction struct {
	// Through is the latest time, in Unix milliseconds, that the wall clock or the collectors' had shown until then.
	Through int64         `cbor:"through"`
	Size    time.Duration `cbor:"size"`
}

type clock struct {
	clockRecord
	// origin is the wall clock at uptime zero, as of its latest step.
	origin time.Time
	// rawOrigin is the uptime at raw time zero, as of the latest slew. observedAt is the uptime of the latest observeClock.
	rawOrigin, observedAt time.Duration
	outages               []outage
	readingState
	// hasLastReading is set if the collectors' time has been read for this run's stop, or no round needs that.
	hasLastReading bool
}

// computeError returns the clock error of the time from since, in Unix milliseconds, until now.
func (c *clockRecord) computeError(since int64) (total time.Duration) {
	for _, entry := range c.Corrections {
		if entry.Through >= since {
			total += entry.Size
		}
	}
	return total + c.Offset.Abs()
}

// computeLatestTime returns the later of the wall clock and the collectors' time, in Unix milliseconds.
func (c *clockRecord) computeLatestTime(now time.Time) int64 {
	return now.Add(-min(c.Offset, 0)).UnixMilli()
}

func (r *Relay) computeClockError(round *roundState) time.Duration {
	return r.clock.computeError(int64(round.ID)*1000) + round.sumSourceErrors()
}

// computeSpareAllowance returns what the gaps, the clock error and the outages leave of max_source_gap.
func (r *Relay) computeSpareAllowance(round *roundState, now time.Time) time.Duration {
	if round.Phase == unverified {
		return round.getAllowance() - round.SealError - round.sumSourceErrors() - r.clock.Offset.Abs()
	}
	outageError, _ := r.computeOutageError(round, now)
	return round.getAllowance() - r.computeGap(round, now) - r.computeClockError(round) - outageError
}

// explainClockOffset says why the present offset alone excludes the round, or returns "".
func (r *Relay) explainClockOffset(round *roundState) string {
	if r.clock.Offset.Abs() > round.getAllowance() {
		return fmt.Sprintf("this machine's clock differs from the collectors' time by more than max_source_gap (%s)", round.getAllowance())
	}
	return ""
}

// observeClock returns the wall clock, after it has recorded any step, slew or pause since the previous call.
func (r *Relay) observeClock() time.Time {
	// The process can be paused between the readings, so the uptime of now is known only within bounds.
	before, now, raw, after := r.env.GetUptime(), r.env.Now(), r.readRawClock(), r.env.GetUptime()
	if r.clock.origin.IsZero() {
		r.clock.origin, r.clock.rawOrigin, r.clock.observedAt = now.Add(-after), after-raw, after
	}
	elapsed := after - r.clock.observedAt
	r.clock.observedAt = after
	r.observeSlew(now, raw, before, after, elapsed)
	step := max(now.Add(-after).Sub(r.clock.origin), min(now.Add(-before).Sub(r.clock.origin), 0))
	if step.Abs() >= minClockStep {
		r.env.Logger.Warn("the wall clock has stepped", "step", step)
		r.clock.origin, r.interruptedAt = r.clock.origin.Add(step), now
		r.moveOffset(now, step)
		r.sources.addMeasuredStep(step, now)
	}
	// After a pause, a source's lines can arrive before the overdue Step.
	isLate := now.Sub(r.nextStep) > pauseThreshold
	if isLate {
		r.interruptedAt = now
	}
	if elapsed > stepInterval+pauseThreshold || isLate && elapsed > pauseThreshold && step < minClockStep {
		r.addOutage(outage{From: now.Add(-elapsed - max(step, 0)).UnixMilli(), Until: now.Add(-min(step, 0)).UnixMilli()})
	}
	return now
}

func limitOffset(offset time.Duration) time.Duration { return min(max(offset, -maxOffset), maxOffset) }

// moveOffset applies a change that has happened by now. An earlier correction that is still ahead may be a part of the same
// step, or the real correction of an offset that the relay learns only now, so the new one extends it.
func (r *Relay) moveOffset(now time.Time, change time.Duration) {
	c, previous := &r.clock, r.clock.Offset
	c.Offset = limitOffset(previous + limitOffset(change))
	latest := c.computeLatestTime(now)
	through := max(latest, now.Add(previous-c.Offset).UnixMilli())
	for _, earlier := range c.Corrections {
		if earlier.Through > latest {
			through = max(through, earlier.Through+max(previous-c.Offset, 0).Milliseconds())
		}
	}
	remaining := min(max(c.Offset, min(previous, 0)), max(previous, 0))
	r.addCorrection(correction{Through: through, Size: (previous - remaining).Abs()})
	if change.Abs() >= minClockStep {
		r.saveClock()
		// The next status checks the new offset, and repeats the descriptors that seemed to have ended.
		r.refreshStatuses()
	}
}

// addCorrection makes room by dropping the oldest entry, or by merging it into the next if a held round needs it.
func (r *Relay) addCorrection(added correction) {
	added.Size = min(added.Size, maxCorrectionSize)
	r.chargeUnverifiedRounds(added.Size)
	entries := append(r.clock.Corrections, added)
	if len(entries) > maxCorrectionCount {
		if oldest, next := entries[0], entries[1]; oldest.Through >= r.computeOldestTick(r.env.Now())*1000 {
			entries[1] = correction{Through: max(oldest.Through, next.Through), Size: min(oldest.Size+next.Size, maxCorrectionSize)}
		}
		entries = entries[1:]
	}
	r.clock.Corrections = entries
}

// loadClock takes a corrupt record for the largest correction, because the file exists only once the clock has been wrong.
func (r *Relay) loadClock() {
	_, err := r.env.Store.Read(clockName)
	r.env.LoadOrExit(clockName, &r.clock.clockRecord)
	if errors.Is(err, node.ErrCorrupt) {
		r.addCorrection(correction{Through: r.env.Now().UnixMilli(), Size: maxCorrectionSize})
		r.saveClock()
	}
}

func (r *Relay) saveClock() {
	r.recordStorageOutcome(r.env.Store.Write(clockName, codec.Encode(r.clock.clockRecord)))
}
