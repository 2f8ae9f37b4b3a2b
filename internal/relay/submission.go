package relay

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/failover"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	// minRequestTimeout keeps a short grace period from cutting off an upload that is making progress.
	minRequestTimeout = 30 * time.Second

	rejectionFormat = "the tally answered %v"

	conflictReason = "another run has enrolled for it: this relay has crashed, lost its disk or been reverted to a snapshot since, or a copy of it is running"
)

type requestKind uint8

const (
	noRequest requestKind = iota
	enrollRequest
	timeRequest
	reportRequest
	conflictRequest
	sequenceRequest
	outcomeRequest
)

// requestTarget identifies a request to one run of one node.
type requestTarget struct {
	kind        requestKind
	address     string
	incarnation uint64
}

// submission is the state of a round's requests. A request with a new target supersedes the running one, of whose
// outcomes only success still counts.
type submission struct {
	target requestTarget
	// progressAt is when target was first sent or has last made progress, and sentAt when it was last sent. It is not repeated
	// before notBefore.
	progressAt, sentAt, notBefore time.Time
	// yieldStart is when the kind of target became due or has last made progress. A change of node does not move it.
	yieldStart time.Time
	// attemptCount identifies the latest request.
	attemptCount, failureCount int
	grant                      grantWait
	// runningUpload is the target of the latest enrollment or report while that has no answer, even if it is superseded.
	runningUpload   requestTarget
	retry           node.Retry
	needsEnrollment bool
	// isRefused is set if the latest attempt that has ended was refused as unavailable. retry forgets that at a change of target.
	isRefused bool
	// isSealHeld is set once every keeper has held the enrollment of the report.
	isSealHeld bool
	// needsReport is set while the tally waits for the report that it must subtract.
	needsReport bool
	// hasVote is from the latest status. The relay's probes would then only delay the closing.
	hasVote bool
	// confirmedBy is the incarnation that confirmed the report or the conflict.
	confirmedBy uint64
	// rejection is the tally's refusal of a report that it may have taken before. A round with a result rejects
	// included relays too, so it shows an exclusion only if a later status has the round open.
	rejection error
}

// computeRequestTimeout also sets how soon the transport gives up a dead connection.
func (round *roundState) computeRequestTimeout() time.Duration {
	return max(round.Measurement.Schedule.ReportGrace, minRequestTimeout)
}

// pollRepetitionTime reports whether a counting round may repeat its enrollment, which a node needs only for the report.
// It yields to the previous round's reports for half a grace period. See journal/tally-failover.md.
func (round *roundState) pollRepetitionTime(alarm *node.Alarm) bool {
	return alarm.Now.Before(round.ID.Time()) || alarm.PollDeadline(round.ID.Time().Add(round.Measurement.Schedule.ReportGrace/2+round.enrollDelay))
}

// selectRequest returns what the round needs of the tally next.
func (r *Relay) selectRequest(round *roundState, alarm *node.Alarm) requestKind {
	switch phase := round.Phase; {
	// A daemon that runs before the start will have frames in the round, when the tally may be unreachable.
	case phase == refused && (round.hasSource() || !r.clock.now.HasProbablyReached(round.Coverage.Start) && slices.ContainsFunc(r.sessions, (*Session).isLive)):
		return conflictRequest
	case phase == withdrawing && !round.submission.needsReport:
		return conflictRequest
	case round.enrollment == nil:
	case phase == sealed && round.submission.rejection != nil:
		return outcomeRequest
	case r.pollReadingTime(round, alarm):
		return timeRequest
	case phase.awaitsKeepers(), phase == sealed && !round.submission.isSealHeld,
		round.submission.needsEnrollment && (phase.isSealed() || phase == counting && round.pollRepetitionTime(alarm)):
		return enrollRequest
	case phase == withdrawing || phase == sealed && round.pollReportSaved(alarm):
		return reportRequest
	case round.sendsSequence() && r.pollSequenceTime(round, alarm):
		return sequenceRequest
	}
	return noRequest
}

// submit sends the round's next request. While no node is in use, only the link's probes try to reach the tally.
func (r *Relay) submit(l *link, round *roundState, alarm *node.Alarm) {
	s := &round.submission
	if l.Address == "" {
		return
	}
	target := requestTarget{r.selectRequest(round, alarm), l.ChooseAddress(round.Round, s.failureCount), l.incarnation}
	if target != s.target {
		if s.retry.IsRunning() {
			s.retry = node.Retry{}
		}
		if target.kind != s.target.kind {
			s.yieldStart = alarm.Now
		}
		s.target = target
		s.progressAt = alarm.Now
		s.notBefore = time.Time{}
		s.attemptCount = s.attemptCount + 1
		s.grant = grantWait{}
	}
	s.recordProgress(l.GetProgressTime(target.address, alarm.Now))
	switch {
	case target.kind == noRequest:
	case round.TallyNodeCount > 1 && alarm.PollElapsed(s.progressAt, l.ComputeLeaveTimeout(round.Round)):
		s.progressAt = alarm.Now
		r.avoidNode(l, round, failover.ErrStalled)
	case s.pollEarlierUpload(l, alarm), l.pollEarlierRound(round, alarm):
	case s.grant.isAnswered || (alarm.Now.Before(s.sentAt) || alarm.PollDeadline(s.notBefore)) && s.retry.Begin(alarm):
		s.sentAt = alarm.Now
		// After a return to the node, the upload that it has not answered is the attempt.
		if s.runningUpload != target {
			r.sendRequest(l, round, alarm.Now)
		}
	}
}

// avoidNode turns from the target of the round's request to the next node.
func (r *Relay) avoidNode(l *link, round *roundState, cause error) {
	round.submission.failureCount++
	if round.submission.target.address == l.Address {
		l.Leave(cause)
	}
	r.env.Wake()
}

func (r *Relay) sendRequest(l *link, round *roundState, now time.Time) {
	s := &round.submission
	timeout := round.computeRequestTimeout()
	sentAt := r.readMachineUptime()
	sequence := protocol.SequenceRequest{Round: round.ID, Sequence: round.Sequence}
	switch s.target.kind {
	case sequenceRequest:
		callTally(r, l, round, &sequence, timeout, func(response *protocol.TimeResponse) {
			r.recordReading(response, sentAt)
			round.advanceSequence(r.env.Now())
		})
	case timeRequest:
		callTally(r, l, round, &protocol.TimeRequest{Sequence: sequence}, timeout, func(response *protocol.TimeResponse) { r.applyTimeReading(round, response, sentAt) })
	case enrollRequest:
		// The answer waits for the keepers.
		request := &protocol.EnrollRequest{Round: round.ID, Enrollment: *round.enrollment, WaitsForAll: round.Phase == sealed || round.Phase == withdrawing}
		if !r.acquireGrant(l, round, request) {
			return
		}
		callTally(r, l, round, request, max(round.Times.GetEndTime().Sub(now), 0)+timeout, func(*protocol.Confirmation) {
			s.needsEnrollment = false
			s.isSealHeld = s.isSealHeld || request.WaitsForAll
			r.recordHeldEnrollment(round)
		})
	case reportRequest, conflictRequest:
		request := protocol.Message(round.report)
		confirm := r.confirmReport
		if s.target.kind == conflictRequest {
			request = &protocol.ConflictNotice{Round: round.ID}
			confirm = r.confirmConflict
		} else if !r.acquireGrant(l, round, request) {
			return
		} else if round.TallyNodeCount > 1 {
			// A commit can take any time on a full link. The stall timeout ends the wait at a node that does not hold the report.
			timeout = max(timeout, round.Times.GetExpiryTime().Sub(now))
		}
		callTally(r, l, round, request, timeout, func(confirmation *protocol.Confirmation) {
			// The status of a later run of the node may have overtaken this answer, and no other would correct it.
			s.confirmedBy = confirmation.Incarnation
			l.isStatusStale = l.isStatusStale || confirmation.Incarnation != l.incarnation
			confirm(round)
		})
	case outcomeRequest:
		rejection := s.rejection
		callTally(r, l, round, r.buildStatusRequest(l), timeout, func(status *protocol.Status) {
			if index := slices.IndexFunc(status.Rounds, func(other protocol.RoundStatus) bool { return other.Round == round.ID && other.Closed }); index >= 0 {
				r.closeRound(round, status.Rounds[index])
			} else {
				r.abandonRound(round, roundRejected, rejectionFormat, rejection)
			}
		})
	case noRequest:
	}
}

func (r *Relay) confirmReport(round *roundState) {
	round.submission.needsReport = false
	if round.applyTransition(reportConfirmed) {
		round.submission.isSealHeld = true
		round.isUnconfirmed = false
		round.submission.rejection = nil
		r.env.Logger.Info("report confirmed", "round", round.ID)
	}
}

func (r *Relay) confirmConflict(round *roundState) {
	r.abandonRound(round, chainRefused, conflictReason)
	round.applyTransition(conflictConfirmed)
}

// callTally sends request to the target of the round's submission, and calls accept with the mutex held.
func callTally[Response any](r *Relay, l *link, round *roundState, request protocol.Message, timeout time.Duration, accept func(*Response)) {
	s := &round.submission
	attemptCount := s.attemptCount
	address := s.target.address
	target := s.target
	sentAt := r.env.GetUptime()
	node.Request(r.env, l.tally.WithAddress(address), request, timeout, func(response *Response, err error) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		isResumed := s.runningUpload == target && s.target == target && s.retry.IsRunning()
		if s.runningUpload == target {
			s.runningUpload = requestTarget{}
		}
		if err == nil && !r.isStopped {
			l.recordResponse(address)
			l.RecordRoundTrip(address, r.env.GetUptime()-sentAt)
			accept(response)
		}
		if (attemptCount == s.attemptCount || isResumed) && !r.isStopped {
			r.endAttempt(l, round, err)
		}
	})
}

// endAttempt applies the outcome of the round's latest request.
func (r *Relay) endAttempt(l *link, round *roundState, err error) {
	s := &round.submission
	s.grant = grantWait{}
	s.isRefused = protocol.HasRefusalCode(err, protocol.Unavailable)
	s.retry.End(r.env, err, failover.ComputeRetryLimit(round.Round))
	switch {
	case err == nil:
		s.target = requestTarget{}
	case protocol.HasRefusalCode(err, protocol.EnrollFirst):
		s.needsEnrollment = true
	case protocol.HasRefusalCode(err, protocol.Conflict):
		round.IsHeld = false
		r.abandonRound(round, chainRefused, conflictReason)
		// The notice is no retry, and acknowledgments wait for it.
		s.retry = node.Retry{}
	case protocol.HasRefusalCode(err, protocol.Rejected) && round.Phase == sealed && s.rejection == nil:
		// The request for the status is no retry, and the round may close during a backoff.
		s.rejection = err
		s.retry = node.Retry{}
	case protocol.HasRefusalCode(err, protocol.Rejected):
		r.abandonRound(round, roundRejected, rejectionFormat, err)
	case failover.GetRetryAfter(err) > 0:
		// Both times are from one reading, so that submit notices any backward step after it.
		s.sentAt = r.env.Now()
		s.notBefore = s.sentAt.Add(failover.GetRetryAfter(err))
	case round.TallyNodeCount > 1 || !protocol.HasRefusalCode(err, protocol.Unavailable):
		r.avoidNode(l, round, err)
	}
}
