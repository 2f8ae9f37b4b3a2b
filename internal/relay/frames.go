package relay

import (
	"cmp"
	"fmt"
	"slices"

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

func (r *Relay) convertHeartbeat(h stream.Heartbeat) coverage.Heartbeat {
	excess := h.TimeMilliseconds % dateResolution
	return r.tracker.LocateHeartbeat(coverage.Heartbeat{
		Source: h.Source, Run: h.Run, Previous: h.Previous, Sequence: h.Sequence, IsLast: h.IsLast, IsUndated: h.IsUndated,
		Date: h.TimeMilliseconds - excess, Instant: coverage.Instant{Boot: h.Boot, Uptime: h.UptimeMilliseconds - excess},
	})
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
	h, opening := r.convertHeartbeat(parsed), s.position.Opening
	// After a gap, or at the start of a resend, the CRC matches only if the missing frame was empty. Nothing may depend on that,
	// and such a heartbeat does not end an added frame.
	isCheckable := h.Sequence == 0 || h.Run == opening.Run && h.Sequence == opening.Sequence+1
	isValid = isValid || !isCheckable
	if isValid {
		// A crash loses the frames that wait, too.
		r.extendUnfencedSpan(h.Instant, h.Date, computeReceiptDelay(h))
	}
	if isValid && (s.beginWait(h, r.computeReadingWait) || s.beginWait(h, s.computePredecessorWait)) {
		return false
	}
	switch {
	case !isValid:
		s.reply(stream.EventError{Sequence: opening.Sequence, Cause: checksumCause})
	case !s.dependsOnVolume(h) && !s.overlapsOrphanedDaemon(parsed):
		s.closeFrame(h, parsed.EventTypes)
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
	if !s.beginWait(h, r.computeDescriptorWait) {
		s.openFrame()
	}
	return true
}

// dependsOnVolume reports whether the frame that h closes would be lost, had the socket been full in a pause of the relay: its sender
// would have discarded it, or has exited. That depends on the volume of events, so the relay drops the frame in either case.
// A heartbeat of an undeclared daemon stays evidence against its round.
func (s *Session) dependsOnVolume(h coverage.Heartbeat) bool {
	age, isSameBoot := s.relay.computeAge(h)
	retention := convertMilliseconds(s.hello.RetentionMilliseconds)
	hasExpired := retention > 0 && age >= retention
	isOrphaned := s.hasSenderClosed && h.Instant.Uptime < s.probedPause
	return (hasExpired || isOrphaned) && isSameBoot && h.Sequence > 0 && slices.Contains(s.relay.declaration.Sources, h.Source)
}

// closeFrame takes a valid heartbeat, and adds the staged events if they are their round's next frame.
func (s *Session) closeFrame(h coverage.Heartbeat, eventTypes []string) {
	r := s.relay
	if slices.Contains(r.declaration.Sources, h.Source) {
		r.lastHeartbeatAt[h.Source] = r.env.GetUptime()
	}
	if r.oldestHeartbeat.Run == "" || h.Date < r.oldestHeartbeat.Date {
		r.oldestHeartbeat = h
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
func (s *Session) checkHeartbeatTimeout() {
	r := s.relay
	if s.isIdentified() || s.batch != nil || s.IsWaiting() {
		return
	}
	// The lines that were sent during a pause of the relay may be unread.
	now := r.clock.now.GetEstimate()
	from := now + (max(s.openedAt, r.clock.interruptedAt) - r.env.GetUptime()).Milliseconds()
	for _, round := range r.rounds {
		c := round.Coverage
		if min(now, c.End)-max(from, c.Start) > c.Allowance+c.Margin && !round.Phase.isSealed() {
			c.Fail(missingHeartbeatProblem)
			r.recordSourceIn(round)
		}
	}
}

// queueAck acknowledges h, which has arrived after the heartbeat line opening.
func (s *Session) queueAck(opening, h coverage.Heartbeat) {
	r := s.relay
	var date int64
	counting := r.tracker.FindCountingRound(h)
	switch {
	case counting != nil:
		date = counting.Start
	case opening.Run == h.Run:
		date = r.dateDroppedFrame(opening)
	default:
		date = r.dateDroppedFrame(h)
	}
	added := pendingAck{heartbeat: h, date: date, round: r.findRound(date / 1000), isDropped: counting == nil}
	last := len(s.pendingAcks) - 1
	if last >= 0 && s.pendingAcks[last].round == added.round && s.pendingAcks[last].isDropped == added.isDropped {
		s.pendingAcks = s.pendingAcks[:last]
	}
	s.pendingAcks = append(s.pendingAcks, added)
}

// dateDroppedFrame returns the corrected date of opening, unless the readings refute that by a second or more.
func (r *Relay) dateDroppedFrame(opening coverage.Heartbeat) int64 {
	date := opening.GetCorrectedDate()
	return date + (r.tracker.ComputeMoment(opening).GetEstimate()-date)/1000*1000
}

// sendAcks sends the acknowledgments that are due, and reports whether there were any.
func (s *Session) sendAcks() (hasReplied bool) {
	r := s.relay
	for len(s.pendingAcks) > 0 && (!r.withholdsReplies(s.pendingAcks[0].round) || s.isBlockedByOverdueRound()) {
		pending := s.pendingAcks[0]
		s.pendingAcks = slices.Delete(s.pendingAcks, 0, 1)
		var reason string
		if pending.isDropped {
			reason = cmp.Or(r.explainUncountedDate(pending.date), "the frame does not continue its source's stream in any round")
		} else {
			reason = r.explainLoss(pending.round)
		}
		if reason == "" && r.withholdsReplies(pending.round) {
			reason = pending.round.formatReason("the keepers have not stored this relay's enrollment by the report deadline")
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
			ack.FirstSequence = pending.round.Coverage.GetFirstSequence(pending.heartbeat.Source, pending.heartbeat.Run)
			ack.RoundEndMilliseconds = pending.round.Coverage.End + pending.heartbeat.Offset
		}
		s.reply(ack)
		hasReplied = true
	}
	return hasReplied
}

// isBlockedByOverdueRound reports whether a producer that is exiting waits only for a round past its deadline, although the keepers
// have answered for a later one. They have then voted, and answer no enrollment until that round's outcome, which can take hours.
func (s *Session) isBlockedByOverdueRound() bool {
	r := s.relay
	first, last := s.pendingAcks[0].round, s.pendingAcks[len(s.pendingAcks)-1].round
	isExiting := s.position.Opening.IsLast || s.hasInputEnded
	return isExiting && first.Phase.awaitsKeepers() && r.clock.now.HasCertainlyReached(first.GetReportDeadline().UnixMilli()) &&
		last != nil && last.IsHeld && !r.withholdsReplies(last) && r.env.GetUptime() >= last.heldAt+last.computeReconnectDelay()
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
