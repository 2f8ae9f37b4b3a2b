package relay

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/coverage"
	"github.com/kalvane/kalcount/internal/stream"
)

// dateResolution hides, in milliseconds, whether an event or the producer's timer has triggered a heartbeat.
const dateResolution = 100

const checksumCause = "the CRC of the heartbeat after these events does not match, so they are dropped"

var missingHeartbeatProblem = coverage.NewProblem(
	"follow only logs that have the heartbeats of event protocol 2, and pipe other events to `kalcount send --continuous`",
	"a connection to the event socket has sent no heartbeat for longer than max_source_gap")

// pendingAck is an acknowledgment that waits for the collectors.
type pendingAck struct {
	heartbeat coverage.Heartbeat
	// date is in round, which has counted the frame. For a dropped frame it is the frame's own, and round may be nil.
	date      int64
	round     *roundState
	isDropped bool
}

func convertHeartbeat(h stream.Heartbeat) coverage.Heartbeat {
	excess := h.TimeMilliseconds % dateResolution
	return coverage.Heartbeat{
		Source: h.Source, Run: h.Run, Previous: h.Previous, Sequence: h.Sequence, IsLast: h.IsLast, IsUndated: h.IsUndated,
		Date: h.TimeMilliseconds - excess, Instant: coverage.Instant{Boot: h.Boot, Uptime: h.UptimeMilliseconds - excess},
	}
}

// consumeHeartbeat closes the open frame at a control line, and opens the next. It reports whether it has consumed the line.
func (s *Session) consumeHeartbeat(line []byte) bool {
	r := s.relay
	parsed, isParsed, isValid := stream.ParseHeartbeat(line, s.checksum)
	if !isParsed {
		// A torn heartbeat is corruption like any other, whether it has run into an event or into the next heartbeat.
		s.stage.countLine(line)
		s.addFrameBytes(line)
		return true
	}
	h, opening := convertHeartbeat(parsed), s.position.Opening
	// After a gap, or at the start of a resend, the CRC matches only if the missing frame was empty. Nothing may depend on that,
	// and such a heartbeat is neither a cut nor the end of an added frame.
	isCheckable := h.Sequence == 0 || h.Run == opening.Run && h.Sequence == opening.Sequence+1
	isValid = isValid || !isCheckable
	if isValid && s.beginWait(func() time.Duration { return r.computePredecessorWait(h) }) {
		return false
	}
	if isValid {
		s.closeFrame(h, parsed.EventTypes)
	} else {
		s.reply(stream.EventError{Sequence: opening.Sequence, Cause: checksumCause})
	}
	s.stage.erase()
	s.checksum = 0
	s.position.SetOpening(h)
	if s.isOverLimit {
		s.refuse(true, sessionLimitFormat, maxSessionCount)
		return true
	}
	s.receiptSize += s.unreceivedSize
	s.unreceivedSize = int64(len(line))
	s.queueAck(opening, h)
	s.isBetweenFrames = true
	if !s.beginWait(func() time.Duration { return r.computeDescriptorWait(h) }) {
		s.openFrame()
	}
	return true
}

// closeFrame takes a valid heartbeat, and adds the staged events if they are their round's next frame.
func (s *Session) closeFrame(h coverage.Heartbeat, eventTypes []string) {
	r := s.relay
	if slices.Contains(r.declaration.Sources, h.Source) {
		r.lastHeartbeatAt[h.Source] = r.env.GetUptime()
	}
	isFirst := h.Run != s.position.Latest.Run
	isAdded := r.tracker.AcceptHeartbeat(&s.position, h)
	round := s.stage.round
	if isAdded && round != nil {
		s.stage.addToRound()
		round.requireEventTypes(eventTypes, coverage.FormatSource(h.Source))
	}
	// An ordinary frame changes nothing that cannot wait for the next Step.
	if isComplete := round != nil && !round.Coverage.AwaitsSource(h.Source); isComplete || isFirst || h.IsLast {
		r.env.Wake()
	}
}

// openFrame stages the following events if the latest heartbeat line names a cursor.
func (s *Session) openFrame() {
	r := s.relay
	s.isBetweenFrames = false
	s.stage.sequence = s.position.Opening.Sequence
	opened := r.tracker.OpenFrame(&s.position)
	if opened == nil {
		return
	}
	// The cursor of a round that is abandoned goes on without events.
	if round := r.findRound(opened.Start / 1000); r.prepareCounting(round) {
		s.stage.open(round, r.tracker.DateFrame(opened, s.position.Opening))
	} else if round.Phase.isCounting() {
		s.refuse(true, "the relay cannot mask the counters of round %s", round.ID)
	}
}

// isIdentified reports whether a valid heartbeat has shown whose stream the session carries.
func (s *Session) isIdentified() bool { return s.position.Latest.Run != "" }

// isStreaming reports whether the session carries a stream whose producer has not exited.
func (s *Session) isStreaming() bool {
	return s.isIdentified() && !s.hasInputEnded && !s.position.Opening.IsLast
}

// isLive reports whether that producer is running now. A follower of an abandoned log is not live.
func (s *Session) isLive() bool {
	age, isSameBoot := s.relay.computeAge(s.position.Opening)
	return s.isStreaming() && isSameBoot && age < idleTimeout
}

// checkHeartbeatTimeout takes a connection without heartbeats for a daemon whose events no round counts.
func (s *Session) checkHeartbeatTimeout(now time.Time) {
	r := s.relay
	if s.isIdentified() || s.batch != nil || s.IsWaiting() {
		return
	}
	// The lines that were sent during a pause of the relay may be unread.
	from := now.Add(max(s.openedAt, r.clock.interruptedAt) - r.env.GetUptime()).UnixMilli()
	for _, round := range r.rounds {
		c := round.Coverage
		if min(now.UnixMilli(), c.End)-max(from, c.Start) > c.Allowance+c.Margin && !round.Phase.isSealed() {
			c.Fail(missingHeartbeatProblem)
			r.recordSource(round)
		}
	}
}

// queueAck acknowledges h, which has arrived after the heartbeat line opening.
func (s *Session) queueAck(opening, h coverage.Heartbeat) {
	r := s.relay
	date := h.Date
	counting := r.tracker.FindCountingRound(h)
	if counting != nil {
		date = counting.Start
	} else if opening.Run == h.Run {
		date = opening.Date
	}
	added := pendingAck{heartbeat: h, date: date, round: r.findRound(date / 1000), isDropped: counting == nil}
	last := len(s.pendingAcks) - 1
	if last >= 0 && s.pendingAcks[last].round == added.round && s.pendingAcks[last].isDropped == added.isDropped {
		s.pendingAcks = s.pendingAcks[:last]
	}
	s.pendingAcks = append(s.pendingAcks, added)
}

// sendAcks sends the acknowledgments that are due, and reports whether there were any.
func (s *Session) sendAcks() (hasReplied bool) {
	r := s.relay
	for len(s.pendingAcks) > 0 && !r.withholdsReplies(s.pendingAcks[0].round) {
		pending := s.pendingAcks[0]
		s.pendingAcks = slices.Delete(s.pendingAcks, 0, 1)
		var reason string
		if pending.isDropped {
			reason = cmp.Or(r.explainUncountedDate(pending.date), "the frame does not continue its source's stream in any round")
		} else {
			reason = r.explainLoss(pending.round)
		}
		// The durations in a reason vary with each reading, and a sender logs each new text.
		if reason != "" && pending.round != nil && pending.round == s.ackedRound {
			reason = cmp.Or(s.ackedReason, reason)
		}
		s.ackedRound = pending.round
		s.ackedReason = reason
		revocation := r.findRevocation(pending.heartbeat)
		ack := stream.Ack{
			Run: pending.heartbeat.Run, Sequence: pending.heartbeat.Sequence,
			Counted: reason == "", Reason: cmp.Or(reason, revocation), Revoked: revocation != "",
		}
		if ack.Counted {
			ack.RoundEndMilliseconds = pending.round.Coverage.End
		}
		s.reply(ack)
		hasReplied = true
	}
	return hasReplied
}

// withholdsReplies reports whether acknowledgments and outcomes of round, which may be nil, must wait.
func (r *Relay) withholdsReplies(round *roundState) bool {
	return round != nil && (round.Phase.awaitsCollectors() || r.awaitsChainWrite(round))
}

// explainUncountedDate says why the events of a Unix millisecond are not expected to be in a total, or returns "".
func (r *Relay) explainUncountedDate(date int64) string {
	index := slices.IndexFunc(r.rounds, func(round *roundState) bool { return date < round.Coverage.End })
	switch {
	case index < 0:
		return "the relay has no descriptor for the current round"
	case date < r.rounds[index].Coverage.Start:
		return fmt.Sprintf("the next round is %s", r.rounds[index].ID)
	}
	return r.explainLoss(r.rounds[index])
}
