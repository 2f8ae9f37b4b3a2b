package relay

import (
	"errors"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

var errTallyChanged = errors.New("confirmation and status come from different runs of the tally")

// submission is what one tally has confirmed of one enrollment and its report.
type submission struct {
	enrollment codec.Digest
	retry      node.Retry
	// enrolledAt and reportedTo are the incarnations of the tally that confirmed, or zero.
	enrolledAt, reportedTo uint64
}

// forgetIfLost makes the relay repeat what a restarted or replaced tally no longer holds.
func (s *submission) forgetIfLost(incarnation uint64, status protocol.RoundStatus) {
	if s == nil {
		return
	}
	if s.enrolledAt != incarnation && !slices.Contains(status.Enrollments, s.enrollment) {
		s.enrolledAt = 0
	}
	if s.reportedTo != incarnation && !status.Reported {
		s.reportedTo = 0
	}
	if !s.retry.IsRunning() {
		s.retry = node.Retry{}
	}
}

// submit sends the enrollment and then the report. While the tally is down, only the status poll tries to reach it.
func (r *Relay) submit(round *roundState, alarm *node.Alarm) {
	s, l := round.submission, r.findLink(round.Network)
	isDone := s.enrolledAt != 0 && (round.report == nil || s.reportedTo != 0)
	if isDone || l == nil || l.retry.LastError != nil {
		return
	}
	// The first status may clear the downtimes of a round that has not started.
	awaitsFirstStatus := l.incarnation == 0 && len(round.downtimes) > 0 && !alarm.IsDue(round.ID.Time())
	if awaitsFirstStatus || !s.retry.Begin(alarm) {
		return
	}
	// The timeout also sets how soon the transport gives up a dead connection, which after the seal must be well
	// inside the grace period.
	timeout := round.computeHoldTimeout()
	if round.report != nil {
		timeout = round.computeReportTimeout()
	}
	if s.enrolledAt == 0 {
		request := &protocol.EnrollRequest{Round: round.ID, Enrollment: round.enrollment, StoreOnly: round.needsStoredEnrollment}
		r.requestConfirmation(round, l, request, timeout, func(incarnation uint64) {
			round.needsStoredEnrollment = false
			if !request.StoreOnly {
				s.enrolledAt = incarnation
			}
		})
		return
	}
	r.requestConfirmation(round, l, round.report, timeout, func(incarnation uint64) {
		s.reportedTo = incarnation
		r.env.Logger.Info("report confirmed", "round", round.ID)
	})
}

func (r *Relay) requestConfirmation(round *roundState, l *link, request protocol.Message, timeout time.Duration, confirm func(incarnation uint64)) {
	s, wasPossiblyIncluded := round.submission, round.mayBeIncluded
	round.mayBeIncluded = wasPossiblyIncluded || request == protocol.Message(round.report)
	node.Request(r.env, l.Collector, request, timeout, func(confirmation *protocol.Confirmation, err error) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		s.retry.End(r.env, err, round.computeRetryLimit())
		switch {
		case r.isStopped || round.submission != s:
		case err == nil:
			// If the status of a later run of the tally has overtaken this answer, no other status would correct it.
			if l.incarnation == confirmation.Incarnation || l.token == 0 {
				confirm(confirmation.Incarnation)
			} else {
				s.retry.End(r.env, errTallyChanged, round.computeRetryLimit())
			}
		case protocol.HasRefusalCode(err, protocol.EnrollFirst):
			s.enrolledAt = 0
		case protocol.HasRefusalCode(err, protocol.Rejected):
			round.mayBeIncluded = wasPossiblyIncluded
			r.exclude(round, "the tally answered %v", err)
		}
	})
}
