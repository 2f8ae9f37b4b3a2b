package client

import (
	"context"
	"errors"
	"fmt"
	"net"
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
	next        int64 // first tick that has not been closed on this connection
	begun       bool  // the Begin line of next has been sent
	offset      int   // bytes of next's batch that have been sent
	saidGoodbye bool

	// Events that were sent on this connection and then left the buffer, and their last tick.
	unbufferedCount int64
	unbufferedTick  int64
}

// hasSent reports whether tick t, which is not before the session's first, was sent and closed.
func (s *session) hasSent(t int64) bool {
	return s.saidGoodbye || t < s.next
}

// runSessions keeps the oldest stream connected until no stream is left or ctx ends.
func (c *Client) runSessions(ctx context.Context) {
	for {
		nextAttempt := time.After(reconnectInterval)
		cause := c.runSession(ctx)
		hasFailedToConnect, isRetryDue := c.finishSession(cause)
		if hasFailedToConnect && ctx.Err() == nil {
			c.reportOutage()
		}
		if !isRetryDue {
			return
		}
		if errors.Is(cause, errBye) {
			continue // The next stream has not tried to connect yet.
		}
		select {
		case <-ctx.Done():
			return
		case <-nextAttempt:
		}
	}
}

// reportOutage calls Options.OnOutage if an outage has begun or ended. The caller does not hold c.mutex.
func (c *Client) reportOutage() {
	c.outageMutex.Lock()
	defer c.outageMutex.Unlock()
	status := c.GetStatus()
	switch {
	case !status.Connected && !c.isInOutage:
		c.options.OnOutage(status.Reason)
	case status.Connected && c.isInOutage:
		c.options.OnOutage("")
	}
	c.isInOutage = !status.Connected
}

// runSession makes one connection and returns the cause of its end.
func (c *Client) runSession(ctx context.Context) error {
	connection, err := c.options.Dial(ctx, c.socketPath)
	if err != nil {
		return fmt.Errorf("the relay is unreachable: %w", err)
	}
	defer connection.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { connection.Close() })

	c.mutex.Lock()
	if ctx.Err() != nil {
		c.mutex.Unlock()
		return ErrClosed
	}
	if c.stopCause == nil && !c.isForwarder() {
		c.advanceClock() // The hello must report every step that the relay may have missed.
	}
	s := c.streams[0]
	s.announced = true
	current := &session{stream: s, cancel: cancel, next: s.released + 1}
	c.session = current
	hello := tick.Hello{Version: tick.Version, Source: s.source, Start: s.start, Acknowledged: s.released, Warnings: true, Batch: s.isBatch}
	hello.StartMilliseconds, hello.StepMilliseconds, hello.SteppedAtMilliseconds = s.startedAt, s.stepTotal, s.steppedAt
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
		return err
	}
	return context.Cause(ctx)
}

// finishSession records the cause of a session's end.
func (c *Client) finishSession(cause error) (hasFailedToConnect, isRetryDue bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.notifyWaiters()
	// The time of errResynchronizing depends on the volume of events, so it must not reach a log.
	hasFailedToConnect = (c.session == nil || !c.session.welcomed) && !errors.Is(cause, errResynchronizing)
	if c.session != nil {
		c.status.DiscardedCount += c.session.unbufferedCount
		c.session = nil
	}
	c.attemptCount++
	c.status.Connected, c.status.Counting = false, false
	if !errors.Is(cause, errPolling) {
		c.status.Reason = cause.Error()
	}
	switch {
	case errors.Is(cause, errBye):
		c.streams = c.streams[1:]
	case errors.Is(cause, ErrRefused):
		c.stopCause = cause
		c.abandonStreams()
	}
	return hasFailedToConnect, len(c.streams) > 0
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
			case <-c.writable:
			}
		}
		c.mutex.Lock()
		c.unflushedBytes = 0
		output = current.appendOutput(output[:0])
		c.mutex.Unlock()
	}
}

// appendOutput appends about flushBytes, at most, of the lines that have not been sent.
func (s *session) appendOutput(output []byte) []byte {
	if !s.welcomed || s.saidGoodbye {
		return output
	}
	if s.next <= s.stream.released {
		if s.begun { // An End line here would make the relay apply part of a tick.
			s.cancel(errResynchronizing)
			return output
		}
		s.next = s.stream.released + 1
	}
	for len(output) < flushBytes {
		b := s.stream.findBatch(s.next)
		isClosed := s.next < s.stream.open
		hasEvents := b != nil && b.tick == s.next && (isClosed || s.stream.finished || b.length >= flushBytes)
		// An open tick below flushBytes is not begun, so the source writes once a second. A goodbye
		// always follows a Begin line, or it would declare discarded ticks empty.
		if !s.begun && (hasEvents || isClosed || s.stream.finished) {
			output = appendControl(output, tick.Begin(s.next))
			s.begun = true
		}
		switch {
		case hasEvents && s.offset < b.length:
			data := b.getBytes(s.offset)
			output = append(growZeroing(output, len(data)), data...)
			s.offset += len(data)
		case isClosed:
			last := s.stream.open - 1
			if following := s.stream.findBatch(s.next + 1); following != nil {
				last = following.tick - 1
			}
			output = appendControl(output, tick.End(last))
			s.next, s.begun, s.offset = last+1, false, 0
		case s.stream.finished:
			s.saidGoodbye = true
			return appendControl(output, tick.Goodbye{AtMilliseconds: s.stream.coveredUntil})
		default:
			return output
		}
	}
	return output
}

// appendControl appends a Begin, End or Goodbye line.
func appendControl(output []byte, m tick.Message) []byte {
	const maxLineBytes = 48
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
