package relay

import (
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

// maxOutageCount bounds the size of the checkpoint.
const maxOutageCount = 64

// outage is a time in which the relay did not observe the wall clock, because it was down or paused. A clock error can
// hide in it in two ways: see journal/bugs/clock-error-hidden-by-reboot.md and clock-steps-of-untimed-source.md.
type outage struct {
	// From and Until are Unix milliseconds. From is 0 before a run that has no checkpoint.
	From  int64 `cbor:"from"`
	Until int64 `cbor:"until"`
	// ReadAt is when an untimed source last delivered ticks of the outage, or 0.
	ReadAt int64 `cbor:"read_at"`
	// RebootError is the most by which a reboot in the outage can have advanced the wall clock.
	RebootError time.Duration `cbor:"reboot_error"`
	// ChargedThrough, in Unix milliseconds, is the latest start of a round that is charged with RebootError. It is 0
	// while readings of the collectors' time have shown, or can still show, the offsets before and after the reboot.
	ChargedThrough int64 `cbor:"charged_through"`
	// IsUnchecked is set until a reading follows the outage.
	IsUnchecked bool `cbor:"is_unchecked"`
}

// addOutage makes room by dropping the oldest entry, or by merging it into the next if it can still be charged.
// It skips a first entry without From, whose extension would make hasUnobservedGap cover the gaps of later runs.
func (r *Relay) addOutage(added outage) {
	entries := append(r.clock.outages, added)
	if len(entries) > maxOutageCount {
		index := 0
		if entries[0].From == 0 {
			index = 1
		}
		if oldest, next := entries[index], entries[index+1]; oldest.IsUnchecked || max(oldest.Until, oldest.ChargedThrough) >= r.computeOldestTick(r.env.Now())*1000 {
			entries[index+1] = outage{
				From: min(oldest.From, next.From), Until: max(oldest.Until, next.Until), ReadAt: max(oldest.ReadAt, next.ReadAt),
				RebootError:    min(oldest.RebootError+next.RebootError, maxCorrectionSize),
				ChargedThrough: max(oldest.ChargedThrough, next.ChargedThrough), IsUnchecked: oldest.IsUnchecked || next.IsUnchecked,
			}
		}
		entries = slices.Delete(entries, index, index+1)
	}
	r.clock.outages = entries
}

// recordDowntime continues the clock's history from a checkpoint. Within one boot, the raw clock shows how the wall clock
// has moved. A reboot can instead hide a correction of a lag, or create a lead, of up to the apparent downtime.
func (r *Relay) recordDowntime(record *checkpointRecord, now time.Time) {
	c := &r.clock
	c.clockRecord, c.outages = record.Clock, record.Outages
	downtime, added := now.Sub(time.UnixMilli(record.Time)), outage{From: record.Time, Until: now.UnixMilli()}
	if movement, isSameBoot := r.measureMovementSince(record.Boot, downtime); isSameBoot {
		if movement.Abs() >= minClockStep {
			r.env.Logger.Warn("the wall clock has moved while the relay was stopped", "step", movement)
			r.moveOffset(now, movement)
			r.recordDowntimeStep(record.Boot, movement, downtime)
		}
		r.addOutage(added)
		return
	}
	if downtime < 0 {
		r.moveOffset(now, downtime)
	}
	added.RebootError, added.IsUnchecked = min(max(downtime, 0), maxCorrectionSize), true
	if record.UncheckedTime > 0 {
		added.ChargedThrough = max(record.Time, now.UnixMilli())
		// No reading will show the offset of the previous boot any more.
		for index, earlier := range c.outages {
			if earlier.IsUnchecked {
				c.outages[index].ChargedThrough = max(earlier.ChargedThrough, added.ChargedThrough)
			}
		}
	}
	r.addOutage(added)
}

// limitRebootErrors takes a source's start for the end of each earlier reboot, since the source covers the later time.
func (r *Relay) limitRebootErrors(hello tick.Hello) {
	for index, entry := range r.clock.outages {
		if uncovered := time.UnixMilli(max(hello.Start*1000, hello.StartMilliseconds)).Sub(time.UnixMilli(entry.From)); !hello.Batch {
			r.clock.outages[index].RebootError = min(entry.RebootError, max(uncovered, 0))
		}
	}
}

// recordUntimedBacklog notes that source is delivering its ticks after its cursor.
func (r *Relay) recordUntimedBacklog(source *sourceState, now time.Time) {
	for index, entry := range r.clock.outages {
		if source.IsUntimed && !source.IsBatch && source.Cursor+1 < entry.Until/1000 {
			r.clock.outages[index].ReadAt = max(entry.ReadAt, now.UnixMilli())
		}
	}
}

// computeUntimedError returns the time that the untimed sources can have filed in the wrong round during an outage. Their
// lines do not show a step and its return, which matters only in an outage that reaches a boundary of the round.
func (r *Relay) computeUntimedError(round *roundState, entry outage) time.Duration {
	start, end := int64(round.ID)*1000, round.Times.End*1000
	// A source that has jumped past a boundary shows that only if its ticks are read over a tick before it.
	until := entry.Until
	for _, boundary := range []int64{start, end} {
		if boundary <= max(entry.Until, entry.ReadAt)+1000 {
			until = max(until, boundary)
		}
	}
	hasBoundary := func(from int64) bool { return from < start && start <= until || from < end && end <= until }
	if !hasBoundary(entry.From) {
		return 0
	}
	from := until
	for _, source := range r.sources.Known {
		if source.IsUntimed && !source.IsBatch && source.StartedAt <= entry.Until && (source.EndedAt == 0 || source.EndedAt > entry.From) {
			// After a backward step, the source's first tick has the events of up to maxWaitedStep earlier seconds.
			from = min(from, max(entry.From, (source.Start-maxWaitedStep)*1000))
		}
	}
	if !hasBoundary(from) {
		return 0
	}
	inside := min(until, end) - max(from, start)
	return time.Duration(min(max(inside, until-from-inside), maxCorrectionSize.Milliseconds())) * time.Millisecond
}

// hasUnobservedGap reports whether the round has a gap before a run without a checkpoint. A daemon may have crashed in it
// together with the previous run, when neither could write a file.
func (r *Relay) hasUnobservedGap(round *roundState, now time.Time) bool {
	return round.Phase.isCounting() && slices.ContainsFunc(r.clock.outages, func(entry outage) bool {
		until := min(entry.Until, now.Add(-r.env.GetUptime()).UnixMilli())
		return entry.From == 0 && until > int64(round.ID)*1000 && r.computeGapBetween(round, 0, until) > 0
	})
}

// computeOutageError returns the clock error that the outages can hide from a round, beyond the gaps in the same time.
// cause describes the last outage that adds to it.
func (r *Relay) computeOutageError(round *roundState, now time.Time) (total time.Duration, cause string) {
	for _, entry := range r.clock.outages {
		size, format := r.computeUntimedError(round, entry), "the relay was down or paused until %s, and a source that sends no start_ms cannot vouch for the clock in that time; update that source"
		// A reading after the round's end has shown every offset under which its events were filed.
		followsReading := round.TimeReadAt != 0 && round.TimeReadAt <= entry.From
		if !followsReading && entry.ChargedThrough >= int64(round.ID)*1000 && entry.RebootError > size {
			size, format = entry.RebootError, "the machine was down until %s, and no reading of the collectors' time vouches for its clock; reboot only while the tally is reachable"
		}
		if size == 0 {
			continue
		}
		if size -= r.computeGapBetween(round, entry.From, min(entry.Until, now.UnixMilli())); size > 0 {
			total, cause = total+size, fmt.Sprintf(format, formatTick(entry.Until/1000))
		}
	}
	return total, cause
}
