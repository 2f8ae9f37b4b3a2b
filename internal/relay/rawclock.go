package relay

import (
	"time"

	"github.com/kalvane/kalcount/internal/node"
)

// driftDivisor gives the greatest frequency error of a working clock, 500 ppm, which is also the limit of the kernel's
// frequency correction. A slower slew cannot be told from that correction.
const driftDivisor = 2000

// RawClock is the clock by which a relay notices slews and reboots.
type RawClock = node.RawClock

// bootRecord relates the wall clock to the raw clock of one boot.
type bootRecord struct {
	ID string `cbor:"id"`
	// Origin is the wall clock at raw time zero, in Unix milliseconds.
	Origin int64 `cbor:"origin"`
	// MonotonicOrigin is the wall clock at monotonic time zero, which only a step changes, or 0 if that is unknown.
	MonotonicOrigin int64 `cbor:"monotonic_origin,omitempty"`
}

func (r *Relay) readRawClock() time.Duration {
	if r.options.RawClock.Read == nil {
		return 0
	}
	return r.options.RawClock.Read()
}

// subtractDrift returns the part of a movement within elapsed that a frequency correction does not explain.
func subtractDrift(movement, elapsed time.Duration) time.Duration {
	limit := elapsed.Abs() / driftDivisor
	return movement - min(max(movement, -limit), limit)
}

// observeSlew records a change of rate, which the wall clock and the uptime share. The uptime of the raw reading is between
// before and after, and elapsed has passed since the previous call.
func (r *Relay) observeSlew(now time.Time, raw, before, after, elapsed time.Duration) {
	c := &r.clock
	if r.options.RawClock.Read == nil {
		return
	}
	movement := max(before-raw-c.rawOrigin, min(after-raw-c.rawOrigin, 0))
	slew := subtractDrift(movement, elapsed)
	if c.rawOrigin += movement - slew; slew.Abs() >= minClockStep {
		c.rawOrigin += slew
		r.moveOffset(now, slew)
	}
}

// describeBoot is current as of the latest observeClock.
func (r *Relay) describeBoot() bootRecord {
	if r.options.RawClock.Read == nil {
		return bootRecord{}
	}
	record := bootRecord{ID: r.options.RawClock.BootID, Origin: r.clock.origin.Add(r.clock.rawOrigin).UnixMilli()}
	if r.options.ReadMonotonicClock != nil {
		record.MonotonicOrigin = r.env.Now().Add(-r.options.ReadMonotonicClock()).UnixMilli()
	}
	return record
}

// measureMovementSince returns the net steps and slews of the wall clock since an earlier run stored record, which by the
// wall clock was elapsed ago.
func (r *Relay) measureMovementSince(record bootRecord, elapsed time.Duration) (movement time.Duration, isSameBoot bool) {
	current := r.describeBoot()
	if current.ID == "" || current.ID != record.ID {
		return 0, false
	}
	movement = limitOffset(time.UnixMilli(current.Origin).Sub(time.UnixMilli(record.Origin)))
	return subtractDrift(movement, limitOffset(elapsed)-movement), true
}

// recordDowntimeStep passes on the movement of a downtime within one boot, unless a slew had a part in it.
func (r *Relay) recordDowntimeStep(record bootRecord, movement, downtime time.Duration) {
	step := limitOffset(time.UnixMilli(r.describeBoot().MonotonicOrigin).Sub(time.UnixMilli(record.MonotonicOrigin)))
	if record.MonotonicOrigin != 0 && subtractDrift(step-movement, limitOffset(downtime)-step).Abs() < minClockStep {
		r.sources.addMeasuredStep(step, r.env.Now())
	}
}
