package failover

import (
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	// maxUngrantedSize is the protocol.EstimateMessageSize of a report that fits in one packet, as a request for its grant would.
	maxUngrantedSize = 2 << 10
	// minHoldTime and holdMargin add up to probeDelay, so a relay leaves a silent node as soon as after any other request.
	minHoldTime, holdMargin = 400 * time.Millisecond, 200 * time.Millisecond
	// A hold time is at most maxHoldGrowth times the wait so far, because a node's first estimates of the wait are too long.
	maxHoldGrowth = 2
	// The delay and the timeout of a probe grow by the wait for the grant divided by waitDivisor. A long wait means a full link,
	// on which probes are lost more often, and on which a relay that leaves a healthy node costs most.
	waitDivisor = 10
	// ProgressTimeout is the time after a node's latest sign of progress for which an upload counts as being served.
	ProgressTimeout = probeDelay + minProbeTimeout
)

// NeedsGrant reports whether upload, which is a protocol.EnrollRequest or a protocol.Report, may be sent only after a grant.
func NeedsGrant(upload protocol.Message) bool {
	return protocol.EstimateMessageSize(upload) > maxUngrantedSize
}

// Upload is a relay's wait for the grant of one upload at one node. The zero value precedes the first request.
//
// The node holds each request until the grant, or for a hold time that ends at about the expected time of the grant. So a
// waiting relay sends few requests and no probes, and notices a dead node by the time at which it would have been served.
type Upload struct {
	// HoldTime is that of the running request, or 0.
	HoldTime time.Duration
	// sentAt is the uptime of the latest request, and waitTime the sum of the times that the answers have taken.
	sentAt, waitTime time.Duration
	// expectedWait is the node's latest estimate.
	expectedWait time.Duration
}

// BuildRequest returns the next request for the grant of upload.
func (u *Upload) BuildRequest(s *Selector, round *protocol.Round, upload protocol.Message) *protocol.UploadRequest {
	u.sentAt = s.Env.GetUptime()
	u.HoldTime = ComputeStallTimeout(round) / 2
	if len(s.addresses) > 1 {
		u.HoldTime = min(u.HoldTime, max(min(u.expectedWait+minHoldTime, maxHoldGrowth*u.waitTime), minHoldTime))
	}
	_, isReport := upload.(*protocol.Report)
	return &protocol.UploadRequest{
		Class: protocol.UploadClass{Round: round.ID, IsReport: isReport},
		Size:  protocol.EstimateMessageSize(upload), RoundTrip: s.minRoundTrip, HoldTime: u.HoldTime,
	}
}

// ApplyResponse takes the answer to the running request. It returns a refusal with a delay if the node's queue is full.
// Otherwise the caller at once sends the upload if response.IsGranted, or else the next request.
func (u *Upload) ApplyResponse(s *Selector, round *protocol.Round, response *protocol.UploadResponse) error {
	*u = Upload{waitTime: u.waitTime + s.Env.GetUptime() - u.sentAt, expectedWait: response.ExpectedWait}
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
		if age, isKnown := s.Env.GetProgressAge(s.tally.At(address)); isKnown {
			return now.Add(-age)
		}
	}
	return time.Time{}
}
