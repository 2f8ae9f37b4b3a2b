package client

import (
	"context"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

const (
	// minClockStep is the least change of the wall clock against the monotonic clock that ends a source ID.
	// A smaller one skips or repeats no whole tick.
	minClockStep = time.Second
	// maxReadDuration bounds the time between the readings of the two clocks, so that a stall is not taken for a step.
	maxReadDuration = 100 * time.Millisecond
)

// clock reads the wall clock, and detects its steps by the monotonic clock.
type clock struct {
	readWallClock func() time.Time
	openedAt      time.Time
	// origin is the wall clock's time at uptime 0, as of its last step.
	origin time.Time

	// The last reading: its tick, its Unix milliseconds, the time since openedAt, and that time at the start of the tick.
	tick, milliseconds int64
	uptime, tickUptime time.Duration
}

func newClock(readWallClock func() time.Time) clock {
	c := clock{readWallClock: readWallClock, openedAt: time.Now()}
	c.update()
	return c
}

func (c *clock) getUptime() time.Duration { return time.Since(c.openedAt) }

// update takes a reading. steadyTick is the tick that the wall clock would show had it not stepped since the last one,
// and step is zero if it has not.
func (c *clock) update() (steadyTick int64, step time.Duration) {
	var now time.Time
	for isAtomic := false; !isAtomic; {
		before := c.getUptime()
		now, c.uptime = c.readWallClock().Round(0), c.getUptime()
		isAtomic = c.uptime-before <= maxReadDuration
	}
	c.tick, c.tickUptime = toTick(now), c.uptime-time.Duration(now.Nanosecond())
	c.milliseconds = toMilliseconds(now)
	steady := c.origin.Add(c.uptime)
	if now.Sub(steady).Abs() < minClockStep {
		return c.tick, 0
	}
	c.origin = now.Add(-c.uptime)
	return toTick(steady), now.Sub(steady)
}

// computeTimeBefore returns the last reading without step, in Unix milliseconds of a valid tick.
func (c *clock) computeTimeBefore(step time.Duration) int64 {
	return min(max(c.milliseconds-step.Milliseconds(), 1), tick.MaxTick*1000)
}

// toTick returns the tick of now, limited so that its neighbors are valid ticks too.
func toTick(now time.Time) int64 {
	return min(max(now.Unix(), 1), tick.MaxTick-1)
}

func toMilliseconds(now time.Time) int64 { return toTick(now)*1000 + int64(now.Nanosecond()/1e6) }

// advanceClock closes the ticks that have passed, in a stall too. After a clock step it replaces the stream, so that
// skipped time is a gap and no tick stays ahead of the clock. The caller holds c.mutex.
func (c *Client) advanceClock() {
	steadyTick, step := c.clock.update()
	// A tick ages from its closing. Otherwise it would expire in a stall, unless an event closed it before runClock did.
	if s := c.getRecordingStream(); steadyTick > s.open && len(s.batches) > 0 && s.batches[len(s.batches)-1].tick == s.open {
		last := s.batches[len(s.batches)-1]
		last.created = max(last.created, c.clock.tickUptime-time.Second)
	}
	c.openTick(steadyTick)
	if step != 0 {
		c.markCovered(step)
		c.replaceStream(c.options.Batch, step)
	}
}

// runClock closes each tick at its second boundary, except for a forwarder, and enforces Options.Retention.
func (c *Client) runClock(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		}
		c.mutex.Lock()
		// The timer is set first, so that a boundary which passes meanwhile is not missed.
		timer.Reset(time.Second - time.Duration(c.options.Now().Nanosecond()))
		if c.stopCause == nil {
			if !c.isForwarder() {
				c.advanceClock()
			}
			// An empty tick expires too, or the relay's inclusion after a long outage would show that it had no event.
			if s := c.getRecordingStream(); s.open > s.released && !s.isWaiting {
				s.getOpenBatch(c.clock.tickUptime, c.status.SentCount)
			}
		}
		expiredUptime := c.clock.getUptime() - c.options.Retention
		for s := c.findOldestBuffered(); s != nil && s.batches[0].created <= expiredUptime; s = c.findOldestBuffered() {
			c.discardOldestBatch()
		}
		c.mutex.Unlock()
	}
}
