package tally

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/grant"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A new descriptor goes to all relays at once, and would overload the node's outgoing link as their uploads would the incoming
// one. So a second grant.Queue paces the statuses that carry one. The relay's next poll shows that its status has arrived.

// downloadRoundTrip stands for that of every relay, since a status request does not name it.
const downloadRoundTrip = 200 * time.Millisecond

func newDownloadQueue(runtime node.Runtime) *grant.Queue {
	return grant.NewQueue(&node.Environment{Runtime: runtime})
}

// paceStatus answers pending with status. If that has descriptors, a poll waits up to maxDownloadDelay for a grant. A probe cannot
// wait, nor can a consent.
func (a *announcer) paceStatus(peer identity.PublicKey, pending pendingRequest, status *protocol.Status) {
	if len(status.Descriptors) == 0 {
		pending.respond(status)
		return
	}
	request := buildDownloadRequest(status)
	if mayWait(pending.request, status) {
		request.HoldTime = a.maxDownloadDelay
	}
	a.downloads.Request(peer, request, func(response protocol.Message) {
		if !response.(*protocol.UploadResponse).IsGranted {
			omitDescriptors(status)
		}
		pending.respond(status)
	})
}

// paceSuspendedStatus replaces paceStatus while connections are suspended. The answer to a held request then leaves at the relay's next
// poll, which no grant can await. So descriptors go only to a request that has just arrived, and only with a grant at once. Without
// one, the caller holds the request, and isAnswered is false.
func (a *announcer) paceSuspendedStatus(peer identity.PublicKey, pending pendingRequest, status *protocol.Status) (isAnswered bool) {
	isGranted := len(status.Descriptors) == 0
	if !isGranted && !pending.isHeld {
		// A request without a hold time is answered before Request returns.
		a.downloads.Request(peer, buildDownloadRequest(status), func(response protocol.Message) { isGranted = response.(*protocol.UploadResponse).IsGranted })
		if !isGranted && mayWait(pending.request, status) {
			return false
		}
	}
	if !isGranted {
		omitDescriptors(status)
	}
	pending.respond(status)
	return true
}

// needsDescriptorsAtOnce reports whether a suspended relay may have no further poll before the start of a round that request lacks.
func (t *Tally) needsDescriptorsAtOnce(request *protocol.StatusRequest, now time.Time) bool {
	return slices.ContainsFunc(*t.collections.Load(), func(c *collection) bool {
		lead := c.round.ID.Time().Sub(now)
		return lead > 0 && lead <= 2*t.announcer.maxDownloadDelay && !holdsDescriptor(request, c.round)
	})
}

// scheduleDownloadRetries makes the requests due that paceSuspendedStatus has left unanswered. Each relay then asks again.
func (a *announcer) scheduleDownloadRetries(alarm *node.Alarm, timing ledger.Timing) {
	if !a.postponedAt.IsZero() && alarm.PollElapsed(a.postponedAt, timing.SyncInterval) {
		a.postponedAt = time.Time{}
		a.markDue(len(a.waiting), func(p *poller) bool { return p.isPostponed })
	}
}

func buildDownloadRequest(status *protocol.Status) *protocol.UploadRequest {
	return &protocol.UploadRequest{Size: protocol.EstimateMessageSize(status), RoundTrip: downloadRoundTrip}
}

func mayWait(request *protocol.StatusRequest, status *protocol.Status) bool {
	return request.Token != 0 && !awaitsConsent(request, status)
}

// omitDescriptors also outdates the token, with which the relay's next poll asks for them again.
func omitDescriptors(status *protocol.Status) {
	status.Descriptors = nil
	status.Roles = nil
	status.Token--
}

// awaitsConsent reports whether status has a commitment for a round in which request has no consent.
func awaitsConsent(request *protocol.StatusRequest, status *protocol.Status) bool {
	return slices.ContainsFunc(status.Rounds, func(round protocol.RoundStatus) bool {
		hasConsent := func(held protocol.HeldRound) bool {
			return held.Round == round.Round && held.Consent != protocol.Commitment{}
		}
		return round.Commitment != protocol.Commitment{} && !slices.ContainsFunc(request.Rounds, hasConsent)
	})
}

// stepDownloads begins no download while the tally keeps reports waiting, because their grants, acknowledgments and commits need
// the outgoing link, or while a closing has priority. Another node's delay is known only from the latest poll. It also updates
// extraTimeout.
func (t *Tally) stepDownloads(alarm *node.Alarm, timing ledger.Timing) {
	downloads := t.announcer.downloads
	isQueueLong := downloads.ComputeExtraTimeout() > progressDelay
	precedesClosing := func(c *collection) bool { return t.pollDownloadPriority(c, alarm) }
	yieldsToClosing := t.priority.hasSlowClosing && !slices.ContainsFunc(*t.collections.Load(), precedesClosing)
	isPaused := yieldsToClosing || slices.ContainsFunc(t.rounds, func(r *round) bool {
		c := r.collection
		if c == nil {
			return false
		}
		// A round whose commits keep failing needs no link.
		isDelayingReports := c.isAdvancing(alarm.Now) && !alarm.PollElapsed(c.getLastDelay(), timing.SyncInterval+maxPromptWait) && !t.isShardUnavailable(r)
		return isDelayingReports || isQueueLong && c.pollClosingPeriod(alarm)
	})
	t.announcer.areDownloadsPaused = isPaused
	downloads.SetPaused(protocol.UploadClass{}, isPaused)
	downloads.Step(alarm)
	extraTimeout := max(t.uploads.ComputeExtraTimeout(), t.announcer.admission.BurstDelay)
	if !isPaused {
		extraTimeout = max(extraTimeout, downloads.ComputeExtraTimeout())
	}
	t.extraTimeout.Store(int64(extraTimeout))
}

// pollDownloadPriority reports whether the round of c is about to start, and its downloads are too small to delay an earlier round's
// closing for long. A relay that gets the descriptor after the start is excluded.
func (t *Tally) pollDownloadPriority(c *collection, alarm *node.Alarm) bool {
	size := len(c.round.Signed.Body)
	for _, table := range c.round.Measurement.ListDetachedTables(measurement.AllRoles) {
		size += table.Size
	}
	return size*t.countOwnRelays(c) <= maxUnpacedSize &&
		!pollYieldTime(alarm, c.round.ID, c.round.Measurement.Schedule) && alarm.Now.Before(c.round.ID.Time())
}

// pollClosingPeriod reports whether the round's scans and consents are due. A long queue of downloads yields to them, because it fills the
// link before any transfer shows that the closing is slow. The period is bounded, since the round may be lost.
func (c *collection) pollClosingPeriod(alarm *node.Alarm) bool {
	grace := c.round.Measurement.Schedule.ReportGrace
	deadline := findLatest(c.round.GetReportDeadline(), findEarliest(c.computeDelayEnd(), c.advancedAt.Add(grace)))
	return alarm.PollDeadline(deadline.Add(-grace/forecastLeadDivisor)) && !alarm.PollDeadline(deadline.Add(grace/2))
}

// endDownload frees the slot of the status that peer has received, if it had one.
func (a *announcer) endDownload(peer identity.PublicKey) {
	a.downloads.Receive(peer, protocol.UploadClass{})()
}
