package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

const (
	// reconnectInterval is the least time between two connection attempts.
	reconnectInterval = 250 * time.Millisecond
	// pollInterval is the time between two reconnections of WaitUntilCounting.
	pollInterval = 300 * time.Millisecond
	// drainTimeout bounds the wait for the relay's last replies after a failed write.
	drainTimeout = time.Second
)

var (
	errPolling = errors.New("reconnecting to read the relay's state")
	errBye     = errors.New("the source has said goodbye")
)

// session is one connection of one stream. Client.mutex guards it.
type session struct {
	stream *stream
	cancel context.CancelCauseFunc // closes the connection

	welcomed    bool
	hasLostFrom bool  // its hello has declared stream.lostFrom
	next        int64 // first tick that has not been closed on this connection
	begun       bool  // the Begin line of next has been sent
	offset      int   // bytes of next's batch that have been sent
	saidGoodbye bool
	isDelivered bool          // the goodbye has been written
	writable    chan struct{} // wakes the writer
	isWriting   bool          // a write of lines after the hello has not returned
	hasDiscard  bool          // an unsent tick has left the buffer, so the connection ends after that write

	// isLastTickCounted is set if the latest acknowledgment is counted, and covers the whole of a finished stream.
	isLastTickCounted bool

	// Events that were sent on this connection and then left the buffer, and their last tick.
	unbufferedCount int64
	unbufferedTick  int64
}

// hasSent reports whether tick t, which is not before the session's first, was sent and closed.
func (s *session) hasSent(t int64) bool {
	return s.saidGoodbye || t < s.next
}

// runSessions keeps s connected until its bye, or until the client stops.
func (c *Client) runSessions(s *stream) {
	for isRetryDue := true; isRetryDue; {
		if c.waitForPredecessors(s); c.background.Err() != nil {
			return
		}
		nextAttempt := time.After(reconnectInterval)
		c.scheduleRunFile(s)
		current, cause := c.runSession(s)
		// The time of errResynchronizing depends on the volume of events, so it must not reach a log.
		hasFailedToConnect := (current == nil || !current.welcomed) && !errors.Is(cause, errResynchronizing)
		if hasFailedToConnect && !errors.Is(cause, ErrRefused) {
			c.saveRunFile(s)
		}
		isRetryDue = c.finishSession(s, cause, hasFailedToConnect)
		if hasFailedToConnect && c.background.Err() == nil {
			c.reportOutage()
		}
		if isRetryDue {
			select {
			case <-c.background.Done():
				return
			case <-nextAttempt:
			}
		}
	}
}

// waitForPredecessors returns once the earlier streams are delivered, so that the relay does not take two IDs for two daemons.
// It waits for no bye, which the relay may withhold until s has filled the time since the last goodbye.
func (c *Client) waitForPredecessors(s *stream) {
	isNext := func() bool {
		earlier := c.streams[:max(slices.Index(c.streams, s), 0)]
		return !slices.ContainsFunc(earlier, func(s *stream) bool { return !s.isDelivered() })
	}
	waitUntilNext := func(ctx context.Context) bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.waitUntil(ctx, isNext)
	}
	for c.background.Err() == nil {
		ctx, cancel := context.WithTimeout(c.background, reconnectInterval)
		isDone := waitUntilNext(ctx)
		if cancel(); isDone {
			return
		}
		if !c.hasHeldConnection() {
			c.saveRunFile(s)
		}
	}
}

// hasHeldConnection reports whether the relay waits for a stream whose ticks are held, and so would notice a crash.
func (c *Client) hasHeldConnection() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.ContainsFunc(c.streams, func(s *stream) bool { return s.heldTick != 0 && s.session != nil && s.session.welcomed })
}

// scheduleRunFile saves the run file of s unless the attempt that now begins is welcomed in time. A connection proves nothing, because
// it may be in the listen backlog of a relay that never accepts it. The write begins before Open times out, and runs in the
// background, because a slow fsync must not become a forwarder's lag.
func (c *Client) scheduleRunFile(s *stream) {
	c.mutex.Lock()
	welcomeCount, delay := s.welcomeCount, min(reconnectInterval, c.options.ConnectTimeout/2)
	if c.isForwarder() && !c.options.Batch && c.attemptCount == 0 {
		delay = 0 // The writer of its input does not wait for Open.
	}
	c.mutex.Unlock()
	isWelcomed := func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return s.welcomeCount > welcomeCount
	}
	c.goroutines.Go(func() {
		select {
		case <-c.background.Done():
		case <-time.After(delay):
		}
		s.runFileMutex.Lock()
		defer s.runFileMutex.Unlock()
		if isWelcomed() {
			return
		}
		if c.saveRunFile(s); isWelcomed() {
			c.removeRunFile(s)
		}
	})
}

// saveRunFile tells a relay that may not know s to wait for it. Otherwise a crash would pass for time without a daemon.
// A batch job needs no file, because its caller sees the failure. The file is created again if a relay has read and removed it.
// It is synced in the background, because the relay waits only briefly for the next connection attempt.
func (c *Client) saveRunFile(s *stream) {
	c.mutex.Lock()
	hello, isDue := s.buildHello(), !c.isBatchJob() && c.background.Err() == nil
	c.mutex.Unlock()
	if !isDue {
		return
	}
	syncRun, err := c.createRun(c.runDirectory, hello)
	if err != nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s.hasRunFile, s.announced = true, s.announced || !s.isBatch
	c.pendingSyncCount++
	c.goroutines.Go(func() {
		_ = syncRun() // The file still outlasts a crash of the process.
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.pendingSyncCount--
		c.notifyWaiters()
	})
}

func (c *Client) removeRunFile(s *stream) {
	c.mutex.Lock()
	hello, isDue := s.buildHello(), s.hasRunFile
	s.hasRunFile = false
	c.mutex.Unlock()
	if isDue {
		_ = c.runDirectory.RemoveRun(hello) // The relay removes it too.
	}
}

// reportOutage calls Options.OnOutage if an outage has begun or ended. The caller does not hold c.mutex.
func (c *Client) reportOutage() {
	c.callbackMutex.Lock()
	defer c.callbackMutex.Unlock()
	c.mutex.Lock()
	isReachable, reason := c.isReachable, c.status.Reason
	c.mutex.Unlock()
	switch {
	case !isReachable && !c.isInOutage:
		c.options.OnOutage(reason)
	case isReachable && c.isInOutage:
		c.options.OnOutage("")
	}
	c.isInOutage = !isReachable
}

// runSession makes one connection and returns the cause of its end. The session is nil if there was no connection.
func (c *Client) runSession(s *stream) (*session, error) {
	c.dialMutex.Lock()
	connection, err := c.options.Dial(c.background, c.socketPath)
	c.dialMutex.Unlock()
	if err != nil {
		return nil, fmt.Errorf("the relay is unreachable: %w", err)
	}
	defer connection.Close()
	ctx, cancel := context.WithCancelCause(c.background)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { connection.Close() })

	c.mutex.Lock()
	if ctx.Err() != nil {
		c.mutex.Unlock()
		return nil, ErrClosed
	}
	if c.stopCause == nil && !c.isForwarder() {
		c.advanceClock() // The hello must report every step that the relay may have missed.
	}
	current := &session{stream: s, cancel: cancel, next: s.getFirstKeptTick(), hasLostFrom: s.lostFrom != 0, writable: make(chan struct{}, 1)}
	s.session, s.announced = current, true
	hello := s.buildHello()
	hello.NowMilliseconds, hello.StopTimeoutMilliseconds = toMilliseconds(c.options.Now()), c.options.StopTimeout.Milliseconds()
	c.mutex.Unlock()

	writerDone := make(chan struct{})
	go func() {
		defer close(writerDone)
		if err := c.writeTicks(ctx, connection, current, hello); err != nil {
			// The reader ends the session: an acknowledgment or a refusal may still be unread.
			select {
			case <-ctx.Done():
			case <-time.After(drainTimeout):
				cancel(err)
			}
		}
	}()
	err = c.readReplies(connection, current)
	cancel(err)
	<-writerDone
	if errors.Is(err, errBye) || errors.Is(err, ErrRefused) {
		return current, err
	}
	return current, context.Cause(ctx)
}

// finishSession records the cause of a session's end.
func (c *Client) finishSession(s *stream, cause error, hasFailedToConnect bool) (isRetryDue bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.notifyWaiters()
	if s.session != nil {
		c.status.DiscardedCount += s.session.unbufferedCount
		s.session = nil
	}
	c.attemptCount++
	if len(c.streams) == 0 {
		return false // The relay has refused another stream.
	}
	if hasFailedToConnect || s == c.getRecordingStream() {
		c.status.Connected, c.status.Counting, c.isReachable = false, false, c.isReachable && !hasFailedToConnect
		if !errors.Is(cause, errPolling) && (!errors.Is(cause, errBye) || !s.isProbe) {
			c.status.Reason = cause.Error()
		}
	}
	switch {
	case errors.Is(cause, errBye) && s.finished:
		c.streams = slices.DeleteFunc(c.streams, func(other *stream) bool { return other == s })
		return false
	case errors.Is(cause, ErrRefused):
		c.stopCause = cause
		c.stop()
		c.abandonStreams()
		return false
	}
	return true
}

// writeTicks writes hello and then the stream's ticks as they become available.
func (c *Client) writeTicks(ctx context.Context, connection net.Conn, current *session, hello tick.Hello) error {
	output := tick.Append(nil, hello)
	for {
		if len(output) > 0 {
			_, err := connection.Write(output)
			clear(output)
			if err != nil {
				return fmt.Errorf("writing to the relay: %w", err)
			}
		} else {
			select {
			case <-ctx.Done():
				return nil
			case <-current.writable:
			}
		}
		c.mutex.Lock()
		if current.hasDiscard {
			current.cancel(errResynchronizing)
		}
		if ctx.Err() != nil { // The next hello must precede any further line.
			c.mutex.Unlock()
			return nil
		}
		if current.isDelivered = current.saidGoodbye; current.isDelivered {
			c.notifyWaiters()
		} else if !current.stream.finished {
			c.unflushedBytes = 0
		}
		output = current.appendOutput(output[:0])
		current.isWriting = len(output) > 0
		c.mutex.Unlock()
	}
}

// appendOutput appends about flushBytes, at most, of the lines that have not been sent.
func (s *session) appendOutput(output []byte) []byte {
	if s.saidGoodbye {
		return output
	}
	// A goodbye without a tick needs no welcome, so a paused relay finds it behind the hello.
	if s.stream.isProbe || s.stream.hasNoTicks || s.stream.undecidedReason != "" || (s.stream.isWaiting && s.stream.finished) {
		s.saidGoodbye = true
		return appendControl(output, tick.Goodbye{})
	}
	if !s.welcomed {
		return output
	}
	if s.next < s.stream.getFirstKeptTick() {
		if s.begun { // An End line here would make the relay apply part of a tick.
			s.cancel(errResynchronizing)
			return output
		}
		s.next = s.stream.getFirstKeptTick()
	}
	firstUnclosed, isEnding := s.stream.getFirstUnclosedTick(), s.stream.finished && s.stream.heldTick == 0
	for len(output) < flushBytes {
		b := s.stream.findBatch(s.next)
		isClosed := s.next < firstUnclosed
		hasEvents := b != nil && b.tick == s.next && (isClosed || isEnding || b.length >= flushBytes)
		// An open tick below flushBytes is not begun, so the source writes once a second. A goodbye
		// always follows a Begin line, or it would declare discarded ticks empty.
		if !s.begun && (hasEvents || isClosed || isEnding) {
			output = appendControl(output, tick.Begin(s.next))
			s.begun = true
		}
		switch {
		case hasEvents && s.offset < b.length:
			data := b.getBytes(s.offset)
			output = append(growZeroing(output, len(data)), data...)
			s.offset += len(data)
		case isClosed:
			last := firstUnclosed - 1
			if following := s.stream.findBatch(s.next + 1); following != nil {
				last = min(last, following.tick-1)
			}
			output = appendControl(output, tick.End(last))
			s.next, s.begun, s.offset = last+1, false, 0
		case isEnding:
			s.saidGoodbye = true
			return appendControl(output, tick.Goodbye{
				AtMilliseconds: s.stream.coveredUntil, StepMilliseconds: s.stream.stepTotal,
				SteppedAtMilliseconds: cmp.Or(s.stream.skippedUntil, s.stream.steppedAt),
			})
		default:
			return output
		}
	}
	return output
}

// appendControl appends a Begin, End or Goodbye line.
func appendControl(output []byte, m tick.Message) []byte {
	const maxLineBytes = 128
	return tick.Append(growZeroing(output, maxLineBytes), m)
}

// growZeroing makes room for count more bytes in buffer and zeroes the memory that it replaces.
func growZeroing(buffer []byte, count int) []byte {
	if len(buffer)+count <= cap(buffer) {
		return buffer
	}
	defer clear(buffer)
	return append(make([]byte, 0, 2*(len(buffer)+count)), buffer...)
}
