package relay

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/failover"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// grantWait is the state of the requests that precede an enrollment or a report. They are part of its attempt.
type grantWait struct {
	// holdTime is that of the running request for the grant, or 0.
	holdTime time.Duration
	// isAnswered is set from an answer until the attempt's next request, which is the upload if isGranted.
	isAnswered, isGranted bool
}

// acquireGrant reports whether upload may be sent. If not, it requests the grant.
func (r *Relay) acquireGrant(l *link, round *roundState, upload protocol.Message) (isGranted bool) {
	s := &round.submission
	if s.grant.isGranted || !failover.NeedsGrant(upload) {
		s.grant = grantWait{}
		s.runningUpload = s.target
		return true
	}
	attemptCount := s.attemptCount
	address := s.target.address
	request := l.BuildUploadRequest(round.Round, upload)
	s.grant = grantWait{holdTime: request.HoldTime}
	heldUntil := r.env.GetUptime() + request.HoldTime
	node.Request(r.env, l.tally.WithAddress(address), request, round.computeRequestTimeout(), func(response *protocol.UploadResponse, err error) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if attemptCount != s.attemptCount || r.isStopped {
			return
		}
		if err == nil {
			l.recordResponse(address)
			s.recordProgress(r.env.Now().Add(-max(response.IdleTime, 0)))
			l.RecordAnswerTime(r.env.GetUptime() - heldUntil)
			l.RecordExtraTimeout(response.ExtraTimeout)
			err = failover.CheckUploadResponse(round.Round, response)
		}
		if err != nil {
			r.endAttempt(l, round, err)
			return
		}
		s.grant = grantWait{isAnswered: true, isGranted: response.IsGranted}
	})
	return false
}

// recordResponse takes an answer that is no status. That postpones no probe during an upload, because only a status shows that the
// node holds the report.
func (l *link) recordResponse(address string) {
	if !l.isUploading() {
		l.RecordAnswer(address)
	}
}

// recordProgress restarts the stall timeout at instant, at which the node was receiving this relay's upload or one ahead of it.
func (s *submission) recordProgress(instant time.Time) {
	if instant.After(s.progressAt) {
		s.progressAt = instant
		s.yieldStart = instant
	}
}

// pollEarlierUpload reports whether an upload is due while a node that the relay has left is receiving an earlier one, or just has.
// A second one would halve the rate of both if the relay's own link is the slow one.
func (s *submission) pollEarlierUpload(l *link, alarm *node.Alarm) bool {
	isUploadDue := s.target.kind == enrollRequest || s.target.kind == reportRequest
	return isUploadDue && !alarm.PollElapsed(l.GetProgressTime(s.runningUpload.address, alarm.Now), failover.ProgressTimeout)
}

// pollEarlierRound reports whether the report of round yields to an earlier round, whose deadline comes first and whose requests
// would wait behind the upload. It does so for half a stall timeout without progress, since the earlier round may be lost,
// and not at all while the tally refuses that round.
func (l *link) pollEarlierRound(round *roundState, alarm *node.Alarm) bool {
	s := &round.submission
	needsLink := func(earlier *roundState) bool {
		other := &earlier.submission
		isReportSent := other.runningUpload.kind == reportRequest
		return earlier.ID < round.ID && earlier.Phase == sealed && other.target.kind != noRequest && !isReportSent && !other.isRefused
	}
	return s.target.kind == reportRequest && !s.retry.IsRunning() && slices.ContainsFunc(l.rounds, needsLink) &&
		!alarm.PollElapsed(s.yieldStart, failover.ComputeStallTimeout(round.Round)/2)
}

// abandonUploads follows a node's statement that it cannot serve the relay. Its progress then delays no upload to another node.
func (l *link) abandonUploads(address string) {
	for _, round := range l.rounds {
		if s := &round.submission; s.runningUpload.address == address {
			s.runningUpload = requestTarget{}
		}
	}
}
