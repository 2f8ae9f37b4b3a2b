package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

// minStall is the longest time between two calls of MarkCaughtUp that is not declared to the relay.
const minStall = 500 * time.Millisecond

// maxHeartbeatOffset is the latest time in its second at which a heartbeat dates a stall. The events of that second before the
// heartbeat are filed under the previous tick, so it bounds the error.
const maxHeartbeatOffset = 100 * time.Millisecond

func (c *Client) isForwarder() bool { return c.options.MaxLag > 0 }

func (c *Client) isBatchJob() bool { return c.options.Batch && !c.isForwarder() }

// MarkCaughtUp declares that a forwarder has passed every event written so far to Send. Call it several times a second.
// Send files an event under the tick of the last call, and no later tick is closed.
//
// If the last call was more than minStall ago, the relay gives up a round that has started or ended since, unless AdvanceTick has
// had the start of each second until then. After more than Options.MaxLag, MarkCaughtUp declares those ticks lost in any case, as ReportLoss does, and returns true.
// A forward step of the wall clock is a stall too, because the monotonic clock may have stopped while the input's writer ran.
// MarkCaughtUp does nothing without Options.MaxLag.
func (c *Client) MarkCaughtUp() (hasLagged bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stopCause != nil || !c.isForwarder() {
		return false
	}
	s, previous := c.getRecordingStream(), c.clock
	steadyTick, step := c.clock.update()
	lag, wallLag := c.clock.uptime-previous.uptime, time.UnixMilli(c.clock.milliseconds).Sub(time.UnixMilli(previous.milliseconds))
	hasLagged = lag > c.options.MaxLag
	if step > 0 || (wallLag-lag > minStall && c.clock.tick > previous.tick) {
		first := previous.tick
		if step > 0 && s.coveredUntil != 0 {
			// The skipped time extends the coverage. That moves the gap since the last heartbeat, so the stall includes the gap.
			first, s.skippedUntil = min(first, s.coveredUntil/1000), min(s.coveredUntil+step.Milliseconds(), c.clock.milliseconds)
		}
		s.declareStall(first, c.clock.tick, wallLag, true)
	} else if !hasLagged && lag > minStall && steadyTick > previous.tick {
		lastDatedTick := min(previous.tick+c.datedTickCount, steadyTick)
		if lastDatedTick > previous.tick {
			s.declareStall(previous.tick, lastDatedTick, lag, false)
		}
		if steadyTick > lastDatedTick {
			s.declareStall(lastDatedTick, steadyTick, lag, true)
		}
	}
	c.datedTickCount = 0
	if hasLagged {
		c.loseTicks(steadyTick)
		c.lastHeartbeat = c.clock.uptime // Later ones may be unread.
	} else if s.isBatch {
		c.openTick(steadyTick)
	}
	if isBatch := s.isBatch || c.clock.uptime-c.lastHeartbeat > c.options.MaxLag; step != 0 || isBatch != s.isBatch {
		c.replaceStream(isBatch, step)
		c.markCovered(0) // Only a heartbeat extends the successor's coverage.
	}
	if c.hasCoveringStream() || step != 0 {
		c.lastCoveringTick = c.clock.tick
	}
	if hasLagged && step != 0 {
		c.loseTicks(c.clock.tick) // The backlog goes in this tick.
	}
	return hasLagged
}

// GetTick returns the tick of the last call of MarkCaughtUp, or of Open.
func (c *Client) GetTick() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.clock.tick
}

// AdvanceTick declares that the rest of a forwarder's backlog was written at writtenAt or later, and returns its least tick.
// writtenAt is zero if the input has no times.
func (c *Client) AdvanceTick(writtenAt time.Time) int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// After a clock step, the recording stream is still on the old clock.
	first := max(c.clock.tick, min(toTick(writtenAt), toTick(c.options.Now()), toTick(c.clock.origin.Add(c.clock.getUptime()))))
	if c.stopCause == nil && c.isForwarder() {
		// The input itself is late, so the events around writtenAt go in a later tick than their own.
		// After a backward step, writtenAt is on the new clock and the last mark on the old one.
		delay := time.UnixMilli(min(c.clock.milliseconds, toMilliseconds(c.options.Now()))).Sub(writtenAt)
		if !writtenAt.IsZero() && toTick(writtenAt) < c.clock.tick && delay > minStall {
			c.getRecordingStream().declareStall(toTick(writtenAt)-1, c.clock.tick, delay, true)
		}
		if first == toTick(writtenAt) && first == c.clock.tick+c.datedTickCount+1 && time.Duration(writtenAt.Nanosecond()) <= maxHeartbeatOffset {
			c.datedTickCount++
		}
		c.openTick(first)
	}
	return first
}

// HoldTicks keeps the ticks from first on open at the relay until the next call, so that ReportLoss still includes them. A forwarder
// calls it before MarkCaughtUp while it cannot tell whether those ticks are complete, and otherwise with 0. Close loses held ticks.
func (c *Client) HoldTicks(first int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stopCause == nil {
		c.holdTicks(first)
	}
}

func (c *Client) holdTicks(first int64) {
	for index, s := range c.streams {
		heldTick := first
		// A stream that has finished needs no hold for the ticks that its successor has too.
		if s.finished && (s.heldTick == 0 || first >= c.streams[index+1].start) {
			heldTick = 0
		}
		if s.heldTick != heldTick {
			s.heldTick = heldTick
			s.wakeWriter()
		}
	}
}

// ReportBacklog declares that a forwarder's first events may have been written at any time from since on. The relay gives up a
// round that has started or ended since.
func (c *Client) ReportBacklog(since time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := c.options.Now(); c.stopCause == nil && now.Sub(since) > minStall {
		c.getRecordingStream().declareStall(toTick(since), toTick(now), now.Sub(since), true)
	}
}

// declareStall reconnects, so that the relay can charge a stall across a round's boundary before it has that round's last tick.
func (s *stream) declareStall(first, last int64, duration time.Duration, isUndated bool) {
	next := tick.Stall{First: first, Last: last, Milliseconds: duration.Milliseconds(), IsUndated: isUndated}
	if count := len(s.stalls); count > 0 {
		// Two stalls that share a tick have no boundary between them.
		previous := s.stalls[count-1]
		if (first <= previous.Last && previous.IsUndated == isUndated) || count > len(tick.StallList{}) {
			s.stalls, next.First = s.stalls[:count-1], min(first, previous.First)
			next.Milliseconds, next.IsUndated = max(next.Milliseconds, previous.Milliseconds), isUndated || previous.IsUndated
		}
	}
	s.stalls = append(s.stalls, next)
	if s.session != nil {
		s.session.cancel(errResynchronizing)
	}
}

// RecordHeartbeat declares that a forwarder has evidence that the writer of its events is running. The source covers the
// time between heartbeats that are at most Options.MaxLag apart. At other times, and from Open with Options.Batch, it
// is a batch source. RecordHeartbeat does nothing without Options.MaxLag.
func (c *Client) RecordHeartbeat() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stopCause != nil || !c.isForwarder() {
		return
	}
	// It was written between the last MarkCaughtUp and now. Coverage ends at the first, and silence begins at the second.
	c.lastHeartbeat = c.clock.getUptime()
	c.openTick(c.clock.tick)
	if c.getRecordingStream().isBatch {
		c.replaceStream(false, 0)
	}
	c.markCovered(0)
}

// EndCoverage declares that the writer of a forwarder's events has exited, possibly with events that it had not written. The time
// from the last heartbeat to the next is a gap, however short.
func (c *Client) EndCoverage() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stopCause == nil && c.isForwarder() && !c.getRecordingStream().isBatch {
		c.replaceStream(true, 0)
	}
}

// EndEarlierSource says goodbye for a batch source that an earlier run has left to stand for the time from start on, in which no
// run read events. If lastEventTime is not zero, events until then have reached no source, and the relay does not report their rounds.
func (c *Client) EndEarlierSource(source string, start, lastEventTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stopCause != nil {
		return
	}
	earlier := c.startStream(min(toTick(start), c.clock.tick)*1000, true)
	earlier.source, earlier.finished, earlier.isWaiting, earlier.hasNoTicks, earlier.announced = source, true, false, true, true
	if !lastEventTime.IsZero() {
		earlier.open = max(earlier.start, min(toTick(lastEventTime), c.clock.tick))
		earlier.released, c.hasLoss = earlier.open, true
	}
	c.streams = slices.Insert(c.streams[:len(c.streams)-1], 0, earlier)
}

// ReportLoss declares that events of the current tick, or of an unacknowledged one, never reached Send.
// The relay reports none of their rounds. For a forwarder, it concerns only the ticks that it has not closed, or holds.
func (c *Client) ReportLoss() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stopCause == nil {
		c.loseCurrentTick()
	}
}

func (c *Client) loseCurrentTick() {
	c.endWaiting()
	if recording := c.getRecordingStream(); !c.isForwarder() {
		for _, s := range c.streams {
			// The relay may have applied these ticks, and then acknowledged alone would not concern them.
			if first := s.released + 1; first < s.open || (s.finished && !s.isProbe) {
				recording.lostFrom = min(cmp.Or(recording.lostFrom, first), first)
			}
		}
	}
	c.loseTicks(toTick(c.clock.origin.Add(c.clock.getUptime())))
}

// loseTicks discards the held streams, and the recording one through last or through its open tick if that is later. It reconnects,
// because only a hello declares a loss at once. The caller holds c.mutex.
func (c *Client) loseTicks(last int64) {
	recording := c.getRecordingStream()
	recording.open, c.hasLoss = max(recording.open, last), true
	for _, s := range c.streams {
		if s != recording && s.heldTick == 0 {
			continue
		}
		c.status.DiscardedCount += c.releaseTicks(s, s.open)
		if s.session != nil {
			s.session.cancel(errResynchronizing)
		}
	}
}
