package tally

import (
	"cmp"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/failover"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	// A report that waits longer than maxPromptWait for its commit is delayed by the tally.
	maxPromptWait = time.Second
	// The deadline is at least report_grace / delayMarginDivisor after a delay. The nodes poll each other twice in that time.
	delayMarginDivisor = 4
)

// handleUploadRequest queues a relay for a grant, unless its upload would be refused.
func (t *Tally) handleUploadRequest(peer identity.PublicKey, request *protocol.UploadRequest, respond func(protocol.Message)) {
	s, relayIndex, refusal := t.findShard(peer, request.Class.Round)
	if refusal == nil {
		refusal = s.checkUploadRequest(relayIndex, request)
	}
	if refusal != nil {
		respond(refusal)
		return
	}
	if request.Class.IsReport && t.isBlockUnchanged(s, relayIndex) {
		// Unlike a refusal, this answer counts as progress, so the relay stays at this node.
		respond(&protocol.UploadResponse{RetryAfter: failover.ComputeRetryLimit(s.c.round), ExtraTimeout: t.drawExtraTimeout()})
		return
	}
	t.uploads.Request(peer, request, func(response protocol.Message) {
		if answer, isAnswer := response.(*protocol.UploadResponse); isAnswer {
			answer.ExtraTimeout = t.drawExtraTimeout()
			if !answer.IsGranted && !request.Class.IsReport {
				// While a keeper is down the backlog fills, and the relays then wait for it without sending their enrollments.
				s.c.lastDeniedGrant.Store(int64(t.env.GetUptime()))
			}
		}
		respond(response)
	})
	if request.Class.IsReport && !s.c.expectsReports.Load() {
		t.env.Wake()
	}
}

// drawExtraTimeout returns between half of extraTimeout and all of it, which keeps the relays' requests apart.
func (t *Tally) drawExtraTimeout() time.Duration {
	limit := uint64(t.extraTimeout.Load())
	if limit == 0 {
		return 0
	}
	return time.Duration(limit - t.env.DrawRandom()%(limit/2+1))
}

// receiveUpload returns the function that replaces respond. The upload counts against the grants while the node holds it in
// memory. A tally's only node holds no report, so its grants need not wait for its disk.
func (t *Tally) receiveUpload(peer identity.PublicKey, class protocol.UploadClass, respond func(protocol.Message)) func(protocol.Message) {
	release := t.uploads.Receive(peer, class)
	if c := t.findCollection(class.Round); class.IsReport && c != nil && c.round.TallyNodeCount == 1 {
		release()
		return respond
	}
	return func(response protocol.Message) {
		respond(response)
		release()
	}
}

func (s *shard) checkUploadRequest(relayIndex int, request *protocol.UploadRequest) *protocol.Refusal {
	switch limit := computeRelayRequestLimit(s.c.round); {
	case request.Size <= 0 || request.Size > limit:
		return protocol.Refuse(protocol.Unavailable, "upload has %d bytes, expected 1 to %d", request.Size, limit)
	case !request.Class.IsReport:
		return s.refuseIfSubstituted()
	case !s.c.hasReportResidue(relayIndex):
		return protocol.Refuse(protocol.EnrollFirst, "no enrollment for a report of this relay is confirmed")
	}
	return cmp.Or(s.refuseWithoutMajority(), s.refuseAfterFailedCommit())
}

func (t *Tally) stepUploads(c *collection, now time.Time) {
	reports := protocol.UploadClass{Round: c.round.ID, IsReport: true}
	t.uploads.SetPaused(reports, t.isDraining())
	c.expectsReports.Store(t.isAwaitingUploads(c, now))
	t.uploads.SetPaused(protocol.UploadClass{Round: c.round.ID}, c.areKeepersBehind())
	c.recordAdvance(t.uploads.CountPartialUploads(reports), now)
	if hasQueue := c.isAdvancing(now) && t.uploads.IsDelaying(c.round.ID); hasQueue || t.hasSlowWrite(c) {
		c.recordDelay(now)
	}
}

// hasSlowWrite reports whether a seal has waited for this node's log, or a report for its commit, for longer than maxPromptWait.
// A node whose disk has stalled counts as down instead, and its relays leave it.
func (t *Tally) hasSlowWrite(c *collection) bool {
	if _, isStalled := t.outages.findStorageStall(); isStalled {
		return false
	}
	return slices.ContainsFunc(c.shards, func(s *shard) bool { return s != nil && s.isCommitSlow() }) ||
		c.env.Now().After(c.round.Times.GetEndTime()) && c.hasUnstoredEnrollmentBefore(c.env.GetUptime()-maxPromptWait)
}

// recordAdvance takes the number of whole reports to which those in flight add up. Only a new maximum counts, so repeated
// uploads gain nothing. The caller holds the tally's mutex.
func (c *collection) recordAdvance(partialCount int, now time.Time) {
	stepCount := c.recordCount.Load() + c.sealCount.Load()
	if stepCount != c.advancedCount || partialCount > c.maxPartialCount {
		c.advancedAt = now
	}
	c.advancedCount = stepCount
	c.maxPartialCount = max(c.maxPartialCount, partialCount)
}

// isAdvancing reports whether the round has ended, or a relay's seal or a report's worth of bytes has arrived, within the last grace period. Relays that
// only keep a queue full cannot postpone the result until its expiry. The caller holds the tally's mutex.
func (c *collection) isAdvancing(now time.Time) bool {
	end := c.round.Times.GetEndTime()
	return now.After(end) && now.Sub(findLatest(end, c.advancedAt)) < c.round.Measurement.Schedule.ReportGrace
}

func (c *collection) recordDelay(instant time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastDelay = findLatest(c.lastDelay, instant)
}

func (c *collection) getLastDelay() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lastDelay
}

// computeDelayEnd returns the time until which a node may still be keeping relays waiting.
func (c *collection) computeDelayEnd() time.Time {
	return c.getLastDelay().Add(c.round.Measurement.Schedule.ReportGrace / delayMarginDivisor)
}

// computeRelayRequestLimit returns the size in bytes of the largest enrollment or report of round.
func computeRelayRequestLimit(round *protocol.Round) int {
	enrollmentSize := protocol.MaxLayerCount * len(round.Network.Keepers) * layerSizePerKeeper
	return messageOverhead + max(round.Shape.GetByteCount(), enrollmentSize)
}
