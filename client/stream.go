package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

// maxClockRegression is the largest backward clock step, in seconds, that a source waits out in
// its open tick. After a larger step, waiting would hold back acknowledgments for too long.
const maxClockRegression = 60

var errResynchronizing = errors.New("reconnecting because a partly sent tick has left the buffer")

// stream is the sequence of ticks of one source ID. Client.mutex guards it.
//
// start-1 <= released <= open. The two are equal only if the open tick outgrew the buffer.
type stream struct {
	source   string
	start    int64
	released int64    // last tick that was acknowledged or discarded
	open     int64    // tick of new events; every earlier tick is closed
	batches  []*batch // ticks after released, ascending; a tick without a batch is empty
	// latestClock is the largest clock reading. It is less than open after a Welcome.Next that is
	// ahead of the clock, which a new source ID would only receive again.
	latestClock  int64
	announced    bool // a hello may have reached the relay
	finished     bool // goodbye follows the open tick
	lastRejected tick.EventError
}

func newStream(start int64) *stream {
	return &stream{source: rand.Text(), start: start, released: start - 1, open: start, latestClock: start}
}

// toTick returns the tick of now, limited so that its neighbors are valid ticks too.
func toTick(now time.Time) int64 {
	return min(max(now.Unix(), 1), tick.MaxTick-1)
}

func (s *stream) getOpenBatch(now time.Time, eventIndex int64) *batch {
	if len(s.batches) == 0 || s.batches[len(s.batches)-1].tick != s.open {
		// The time of the first event must not affect the expiry. Truncate would drop the monotonic reading.
		created := now.Add(-time.Duration(now.Nanosecond()))
		s.batches = append(s.batches, &batch{tick: s.open, created: created, firstEventIndex: eventIndex})
	}
	return s.batches[len(s.batches)-1]
}

// findBatch returns the first batch with events whose tick is at least first, or nil.
func (s *stream) findBatch(first int64) *batch {
	index, _ := slices.BinarySearchFunc(s.batches, first, func(b *batch, t int64) int { return cmp.Compare(b.tick, t) })
	for _, b := range s.batches[index:] {
		if b.eventCount > 0 {
			return b
		}
	}
	return nil
}

// runClock closes each tick at its second boundary and enforces Options.Retention.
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
		now := c.options.Now()
		if c.stopCause == nil {
			c.advanceClock(now)
			// An empty tick expires too, or the relay's inclusion after a long outage would show that it had no event.
			if s := c.getRecordingStream(); s.open > s.released {
				s.getOpenBatch(now, c.status.SentCount)
			}
		}
		for s := c.findOldestBuffered(); s != nil && now.Sub(s.batches[0].created) >= c.options.Retention; s = c.findOldestBuffered() {
			c.discardOldestBatch()
		}
		timer.Reset(time.Second - time.Duration(now.Nanosecond()))
		c.mutex.Unlock()
	}
}

// The caller of each method below holds c.mutex.

// getRecordingStream returns the stream of new events. c.stopCause is nil or was just set.
func (c *Client) getRecordingStream() *stream {
	return c.streams[len(c.streams)-1]
}

// advanceClock closes the ticks before now, or starts a new stream after a large backward step.
func (c *Client) advanceClock(now time.Time) {
	s, current := c.getRecordingStream(), toTick(now)
	s.latestClock = max(s.latestClock, current)
	switch {
	case current > s.open:
		s.open = current
		c.wakeWriter()
	case current < s.latestClock-maxClockRegression:
		s.finished = true
		c.streams = append(c.streams, newStream(current))
		c.wakeWriter()
	}
}

// findOldestBuffered returns the oldest stream that has a batch, or nil.
func (c *Client) findOldestBuffered() *stream {
	for _, s := range c.streams {
		if len(s.batches) > 0 {
			return s
		}
	}
	return nil
}

// releaseTicks frees the ticks of s up to and including last and returns their event count.
func (c *Client) releaseTicks(s *stream, last int64) (eventCount int64) {
	batchCount := 0
	for _, b := range s.batches {
		if b.tick > last {
			break
		}
		c.bufferedBytes -= b.release()
		eventCount += b.eventCount
		batchCount++
	}
	s.batches = slices.Delete(s.batches, 0, batchCount)
	s.released = max(s.released, last)
	c.notifyWaiters()
	return eventCount
}

// discardOldestBatch frees the oldest batch, which must exist, without an acknowledgment.
func (c *Client) discardOldestBatch() {
	s := c.findOldestBuffered()
	eventCount := c.releaseTicks(s, s.batches[0].tick)
	if current := c.session; current != nil && current.stream == s {
		if current.hasSent(s.released) {
			// The tick is lost only if this connection ends before its acknowledgment.
			if eventCount > 0 {
				current.unbufferedCount += eventCount
				current.unbufferedTick = s.released
			}
			return
		}
		// The next hello declares the gap, and the relay drops the part that it has staged.
		current.cancel(errResynchronizing)
	}
	c.status.DiscardedCount += eventCount
}

// abandonStreams discards everything that is not acknowledged. No session is running.
func (c *Client) abandonStreams() {
	for _, s := range c.streams {
		c.status.DiscardedCount += c.releaseTicks(s, s.open)
	}
	c.streams = nil
}
