package client

import (
	"cmp"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

var errResynchronizing = errors.New("reconnecting to declare a loss or a stall")

// stream is the sequence of ticks of one source ID. Client.mutex guards it.
//
// start-1 <= released <= open. The two are equal only if the open tick is lost.
type stream struct {
	source     string
	start      int64
	released   int64    // last tick that was acknowledged or discarded
	received   int64    // last tick whose events were freed because the relay has applied them, or 0
	open       int64    // tick of new events; every earlier tick is closed
	batches    []*batch // ticks after released, ascending; a tick without a batch is empty
	isBatch    bool     // the ticks cover no time
	announced  bool     // a hello, or a run file, may have reached the relay
	hasRunFile bool
	finished   bool // goodbye follows the open tick
	// welcomeCount is the number of connections that the relay has welcomed.
	welcomeCount int
	// runFileMutex keeps scheduleRunFile from removing the file of a later attempt. It is locked before Client.mutex.
	runFileMutex sync.Mutex
	// heldTick is the first tick that may not be closed on a connection, or 0. See Client.HoldTicks.
	heldTick int64
	// isWaiting is set for a batch job until it has an event or the relay counts. It has nothing to lose, so it sends no tick.
	isWaiting bool
	// isProbe is set once the relay has told a waiting job that it does not count. Each later connection only reads a welcome,
	// and says goodbye, so that a job which waits neither holds a connection nor looks like a crashed source.
	isProbe bool
	// hasNoTicks is set for a stream that consists of its hello and its goodbye.
	hasNoTicks bool
	// undecidedReason is that of a bye after which a batch job's round can still count, because a daemon may connect in time.
	// Each later connection only asks for the last tick's acknowledgment and the bye again.
	undecidedReason string
	session         *session // the current connection, or nil
	lastRejected    tick.EventError
	// stalls are those of the ticks after released, oldest first.
	stalls []tick.Stall
	// lostFrom is Hello.LostFrom until a welcome has answered it.
	lostFrom int64
	// These are the fields of tick.Hello and tick.Goodbye, in milliseconds.
	startedAt, stepTotal, steppedAt, coveredUntil int64
	// skippedUntil is coveredUntil plus the forward step that has ended a forwarder's stream, or 0. It replaces steppedAt in the
	// goodbye, after a hello that has reported the step.
	skippedUntil int64
}

// startStream appends a stream that starts at startedAt, in Unix milliseconds, and connects it. The caller holds c.mutex.
func (c *Client) startStream(startedAt int64, isBatch bool) *stream {
	start := startedAt / 1000
	s := &stream{source: rand.Text(), start: start, released: start - 1, open: start, isBatch: isBatch, startedAt: startedAt}
	s.isWaiting = c.isBatchJob() && c.status.SentCount == 0
	c.streams = append(c.streams, s)
	c.goroutines.Go(func() { c.runSessions(s) })
	return s
}

// buildHello returns the fields of a hello that belong to s.
func (s *stream) buildHello() tick.Hello {
	hello := tick.Hello{
		Version: tick.Version, Source: s.source, Start: s.start, Acknowledged: s.released, Warnings: true, Batch: s.isBatch,
		StartMilliseconds: s.startedAt, StepMilliseconds: s.stepTotal, SteppedAtMilliseconds: s.steppedAt, LostFrom: s.lostFrom,
		Receipts: true,
	}
	if last := len(s.stalls) - 1; last >= 0 {
		hello.Stall = s.stalls[last]
		copy(hello.EarlierStalls[:], s.stalls[:last])
	}
	if s.received > s.released {
		hello.Received = s.received
	}
	if s.undecidedReason != "" {
		hello.Acknowledged, hello.Received = s.open-1, s.open
	}
	return hello
}

// getFirstKeptTick returns the first tick that s can still send.
func (s *stream) getFirstKeptTick() int64 { return max(s.released, s.received) + 1 }

// getLastClosedTick returns the last tick that the relay can have applied. Only a goodbye, on any connection, closes the open tick.
func (s *stream) getLastClosedTick() int64 {
	if s.finished {
		return s.open
	}
	return s.open - 1
}

func (s *stream) wakeWriter() {
	if s.session != nil {
		select {
		case s.session.writable <- struct{}{}:
		default:
		}
	}
}

// isDelivered reports whether the whole stream, with its goodbye, has been written to its connection.
func (s *stream) isDelivered() bool {
	return s.undecidedReason != "" || (s.session != nil && s.session.isDelivered)
}

// getFirstUnclosedTick returns the first tick that a connection may not close with an End line.
func (s *stream) getFirstUnclosedTick() int64 { return min(s.open, cmp.Or(s.heldTick, s.open)) }

func (s *stream) getOpenBatch(created time.Duration, eventIndex int64) *batch {
	if len(s.batches) == 0 || s.batches[len(s.batches)-1].tick != s.open {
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

// The caller of each method below holds c.mutex.

// getRecordingStream returns the stream of new events. c.stopCause is nil or was just set.
func (c *Client) getRecordingStream() *stream {
	return c.streams[len(c.streams)-1]
}

func (c *Client) hasCoveringStream() bool {
	return slices.ContainsFunc(c.streams, func(s *stream) bool { return !s.isBatch })
}

// openTick closes the ticks of the recording stream before current.
func (c *Client) openTick(current int64) {
	if s := c.getRecordingStream(); current > s.open {
		s.open = current
		s.wakeWriter()
	}
}

// markCovered records that the recording stream, unless it is a batch, covers the time up to the clock's last reading,
// had the clock not made step.
func (c *Client) markCovered(step time.Duration) {
	if s := c.getRecordingStream(); !s.isBatch {
		s.coveredUntil = c.clock.computeTimeBefore(step)
	}
}

// replaceStream says goodbye after the open tick, and continues under a new source ID at the clock's last reading.
func (c *Client) replaceStream(isBatch bool, step time.Duration) {
	for _, s := range c.streams {
		if step != 0 {
			s.stepTotal += step.Abs().Milliseconds()
			s.steppedAt = max(s.steppedAt, c.clock.milliseconds, c.clock.computeTimeBefore(step))
		}
	}
	heldTick := c.getRecordingStream().heldTick
	c.finishStream()
	c.startStream(c.clock.milliseconds, isBatch).heldTick = heldTick
}

func (c *Client) finishStream() {
	s := c.getRecordingStream()
	s.finished = true
	s.wakeWriter()
	c.notifyWaiters()
}

// endWaiting makes the recording stream one that sends ticks.
func (c *Client) endWaiting() {
	if c.getRecordingStream().isProbe {
		c.advanceClock()
		c.replaceStream(true, 0)
	}
	c.getRecordingStream().isWaiting = false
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
	s.stalls = slices.DeleteFunc(s.stalls, func(stall tick.Stall) bool { return stall.Last <= s.released })
	c.notifyWaiters()
	return eventCount
}

// freeReceivedEvents zeroes the events of s up to and including the tick last. Their batches remain, to await the acknowledgment.
func (c *Client) freeReceivedEvents(s *stream, last int64) {
	for _, b := range s.batches {
		if b.tick <= last {
			c.bufferedBytes -= b.release()
		}
	}
	s.received = max(s.received, last)
	c.notifyWaiters()
}

// discardOldestBatch frees the oldest batch, which must exist, without an acknowledgment.
func (c *Client) discardOldestBatch() {
	s := c.findOldestBuffered()
	eventCount := c.releaseTicks(s, s.batches[0].tick)
	if current := s.session; current != nil {
		if current.hasSent(s.released) {
			// The tick is lost only if this connection ends before its acknowledgment.
			if eventCount > 0 {
				current.unbufferedCount += eventCount
				current.unbufferedTick = s.released
			}
			return
		}
		// The next hello declares the gap, and the relay drops the part that it has staged. A relay that blocks a write
		// would not welcome that hello either, and the time of the resulting run file would give the event rate.
		if current.hasDiscard = true; !current.isWriting {
			current.cancel(errResynchronizing)
		}
	}
	c.status.DiscardedCount += eventCount
}

// abandonStreams discards everything that is not acknowledged. No session goes on.
func (c *Client) abandonStreams() {
	for _, s := range c.streams {
		c.status.DiscardedCount += c.releaseTicks(s, s.open)
	}
	c.streams = nil
}
