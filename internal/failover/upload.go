package failover

import (
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	// maxUngrantedSize is the protocol.EstimateMessageSize of a report that fits in one packet, as a request for its grant would.
	maxUngrantedSize = 2 << 10
	// minHoldTime and holdMargin add up to probeDelay, so a relay leaves an unresponsive node as soon as after any other request.
	minHoldTime, holdMargin = 400 * time.Millisecond, 200 * time.Millisecond
	// lateAnswerFactor is the ratio of the least extra timeout to the delay of a late answer.
	lateAnswerFactor = 2
	// ProgressTimeout is the time after a node's latest sign of progress for which an upload counts as being served.
	ProgressTimeout = probeDelay + minProbeTimeout
)

// NeedsGrant reports whether upload, which is a protocol.EnrollRequest or a protocol.Report, may be sent only after a grant.
func NeedsGrant(upload protocol.Message) bool {
	return protocol.EstimateMessageSize(upload) > maxUngrantedSize
}

// RecordExtraTimeout takes the announcement of the node in use.
func (s *Selector) RecordExtraTimeout(announced time.Duration) {
	s.extraTimeout = min(max(announced, lateAnswerFactor*s.answerDelay), s.maxExtraTimeout)
}

// RecordAnswerTime takes the time from a request to its answer, less any hold time. It precedes RecordExtraTimeout. A node whose
// CPU is saturated answers late, and further requests, probes and handshakes would keep it saturated. See journal/scale.md.
func (s *Selector) RecordAnswerTime(elapsed time.Duration) {
	s.answerDelay = max(s.answerDelay, elapsed-s.roundTrip)
}

// BuildUploadRequest returns the next request for the grant of upload. The node holds it until the grant or for its hold time,
// so a waiting relay sends few requests and no probes.
func (s *Selector) BuildUploadRequest(round *protocol.Round, upload protocol.Message) *protocol.UploadRequest {
	holdTime := ComputeStallTimeout(round) / 2
	if len(s.addresses) > 1 {
		holdTime = min(holdTime, minHoldTime+s.extraTimeout)
	}
	_, isReport := upload.(*protocol.Report)
	return &protocol.UploadRequest{
		Class: protocol.UploadClass{Round: round.ID, IsReport: isReport},
		Size:  protocol.EstimateMessageSize(upload), RoundTrip: s.minRoundTrip, HoldTime: holdTime,
	}
}

// CheckUploadResponse returns a refusal with a delay if the node's queue is full. Otherwise the caller at once sends the upload
// if response.IsGranted, or else the next request.
func CheckUploadResponse(round *protocol.Round, response *protocol.UploadResponse) error {
	if response.IsGranted || response.RetryAfter <= 0 {
		return nil
	}
	refusal := protocol.Refuse(protocol.Unavailable, "the node's queue of uploads is full")
	refusal.RetryAfter = min(response.RetryAfter, ComputeStallTimeout(round)/2)
	return refusal
}

// GetProgressTime returns when the node at address last showed that a request or a response is in transfer, or zero.
func (s *Selector) GetProgressTime(address string, now time.Time) time.Time {
	if s.Env.GetProgressAge != nil && address != "" {
		if age, isKnown := s.Env.GetProgressAge(s.tally.WithAddress(address)); isKnown {
			return now.Add(-age)
		}
	}
	return time.Time{}
}
