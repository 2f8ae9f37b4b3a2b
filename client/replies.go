package client

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

// readReplies handles the relay's lines and returns the cause of the connection's end.
func (c *Client) readReplies(connection io.Reader, current *session) error {
	scanner := bufio.NewScanner(connection)
	for scanner.Scan() {
		m, err := tick.Parse(scanner.Bytes())
		if err != nil {
			return fmt.Errorf("invalid reply from the relay: %w", err)
		}
		switch m := m.(type) {
		case tick.EventError:
			c.reportRejection(current.stream, m)
		case tick.Warning:
			c.reportWarning(current.stream, m)
		default:
			if err := c.handleReply(current, m); err != nil {
				return err
			}
			switch m := m.(type) {
			case tick.Welcome:
				c.reportOutage()
				c.removeRunFile(current.stream)
			case tick.Ack:
				c.reportUncounted(m.Reason)
			}
		}
	}
	return fmt.Errorf("the connection to the relay ended: %w", cmp.Or(scanner.Err(), io.EOF))
}

// handleReply applies m. An error ends the session.
func (c *Client) handleReply(current *session, m tick.Message) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s := current.stream
	if len(c.streams) == 0 {
		return ErrClosed // The relay has refused another stream.
	}
	switch m := m.(type) {
	case tick.Welcome:
		c.recordRequirement(s, m.Requirement)
		c.handleWelcome(current, m)
		return nil
	case tick.Ack:
		c.recordRequirement(s, m.Requirement)
		m.Tick = min(m.Tick, s.getLastClosedTick())
		current.isLastTickCounted = m.Counted && m.Tick == s.open
		// Another source has replaced the daemon of an idle forwarder. Before that tick, it may have been the forwarder's own.
		if m.Requirement == tick.Optional && m.Tick > c.lastCoveringTick && !c.hasCoveringStream() {
			c.status.IsRequired, c.status.IsOptional = false, true
		}
		if c.acknowledgeTicks(current, m); !m.Counted && m.Tick >= c.firstEventTick {
			c.isUncounted, c.uncountedReason = true, m.Reason
		}
		return nil
	case tick.Received:
		c.freeReceivedEvents(s, min(int64(m), s.getLastClosedTick()))
		return nil
	case tick.Bye:
		if s.isWaiting && !s.finished {
			return errBye
		}
		if c.isBatchJob() && current.isLastTickCounted && !m.Counted && !m.IsRevocation {
			s.undecidedReason = cmp.Or(m.Reason, "the round needs a daemon")
			return errPolling
		}
		if s.finished {
			isForwarderBatch := c.isForwarder() && s.isBatch // Its bye is uncounted whenever the daemon is down.
			eventCount := c.acknowledgeTicks(current, tick.Ack{Tick: s.open, Counted: m.Counted, Reason: m.Reason})
			// A batch job without events must fail too, if the relay will not report its zeros.
			if !m.Counted && !s.isProbe && (eventCount > 0 || c.isBatchJob() || (s.open >= c.firstEventTick && (!isForwarderBatch || m.IsRevocation))) {
				c.isUncounted, c.uncountedReason = true, m.Reason
			}
			return errBye
		}
	case tick.Refused:
		if m.Retry {
			return fmt.Errorf("the relay refused the connection: %s", m.Cause)
		}
		return fmt.Errorf("%w: %s", ErrRefused, m.Cause)
	}
	return fmt.Errorf("unexpected %T from the relay", m)
}

// recordRequirement ignores a stream that a later one has replaced, which makes it optional. The caller holds c.mutex.
func (c *Client) recordRequirement(s *stream, requirement tick.Requirement) {
	for _, newest := range slices.Backward(c.streams) {
		if !newest.isBatch {
			if newest == s && requirement != "" {
				c.status.IsRequired, c.status.IsOptional = requirement == tick.Required, requirement == tick.Optional
			}
			return
		}
	}
}

// handleWelcome applies m. The caller holds c.mutex.
func (c *Client) handleWelcome(current *session, m tick.Welcome) {
	s := current.stream
	defer c.notifyWaiters()
	defer s.wakeWriter()
	current.welcomed, c.isReachable = true, true
	s.welcomeCount++
	if c.attemptCount++; current.hasLostFrom {
		s.lostFrom = 0
	}
	c.status.Connected, c.status.Counting, c.status.Reason = true, m.Counting && !s.isProbe && s == c.getRecordingStream(), ""
	if !m.Counting {
		c.status.Reason = "the relay is not counting: " + m.Reason
	}
	if !m.NeedsSource {
		c.needsSourceSince = time.Time{}
	} else if c.needsSourceSince.IsZero() {
		c.needsSourceSince = time.Now()
	}
	switch {
	case s.finished:
	case s.isProbe && m.Counting:
		c.advanceClock()
		if c.status.Reason = "the relay has not answered"; !s.finished {
			c.replaceStream(true, 0)
		}
	case s.isWaiting && !m.Counting:
		s.isProbe = true
	case s.open == s.released && m.Next == s.open+1:
		// The rest of a lost tick is lost too. In the next tick, it could count in the next round.
		s.isWaiting = false
	default:
		s.open, s.isWaiting = max(s.open, m.Next), false
	}
}

// acknowledgeTicks releases the ticks that ack covers, and returns their event count. The caller holds c.mutex.
func (c *Client) acknowledgeTicks(current *session, ack tick.Ack) (eventCount int64) {
	eventCount = c.releaseTicks(current.stream, ack.Tick)
	// The ticks of unbuffered events are no longer known, so any failure applies to all of them.
	if ack.Tick >= current.unbufferedTick || !ack.Counted {
		eventCount += current.unbufferedCount
		current.unbufferedCount = 0
	}
	if ack.Counted {
		c.status.CountedCount += eventCount
	} else {
		c.status.UncountedCount += eventCount
	}
	return eventCount
}

// reportUncounted calls Options.OnUncounted if reason has changed. Empty ticks have reasons too, so no call shows an event.
func (c *Client) reportUncounted(reason string) {
	c.callbackMutex.Lock()
	defer c.callbackMutex.Unlock()
	if reason != c.reportedReason {
		c.reportedReason = reason
		c.options.OnUncounted(reason)
	}
}

// reportRejection calls Options.OnRejected unless m repeats an earlier error after a resend.
func (c *Client) reportRejection(s *stream, m tick.EventError) {
	c.callbackMutex.Lock()
	defer c.callbackMutex.Unlock()
	c.mutex.Lock()
	rejection := s.locateLine(m)
	isNew := cmp.Or(cmp.Compare(m.Tick, s.lastRejected.Tick), cmp.Compare(m.Line, s.lastRejected.Line)) > 0
	if isNew {
		s.lastRejected = m
		c.status.RejectedCount++
	}
	c.mutex.Unlock()
	if isNew {
		c.options.OnRejected(rejection)
	}
}

// reportWarning calls Options.OnWarning for the first warning with each cause.
func (c *Client) reportWarning(s *stream, m tick.Warning) {
	c.callbackMutex.Lock()
	defer c.callbackMutex.Unlock()
	c.mutex.Lock()
	warning, isNew := Warning(s.locateLine(tick.EventError(m))), !c.warnedCauses[m.Cause]
	c.warnedCauses[m.Cause] = true
	c.mutex.Unlock()
	if isNew {
		c.options.OnWarning(warning)
	}
}

// locateLine returns m with the index of its event. The caller holds Client.mutex.
func (s *stream) locateLine(m tick.EventError) Rejection {
	located := Rejection{Tick: m.Tick, EventIndex: -1, Cause: m.Cause}
	if b := s.findBatch(m.Tick); b != nil && b.tick == m.Tick {
		located.EventIndex = b.firstEventIndex + int64(m.Line)
	}
	return located
}
