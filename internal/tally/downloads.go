package tally

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/grant"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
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
// wait, nor can a consent. Without a grant the status has no descriptors, and an outdated token with which the relay's next poll asks for them again.
func (a *announcer) paceStatus(peer identity.PublicKey, pending pendingRequest, status *protocol.Status) {
	// Suspended relays are paced by their polls.
	if a.isSuspending || len(status.Descriptors) == 0 {
		pending.respond(status)
		return
	}
	request := &protocol.UploadRequest{Size: protocol.EstimateMessageSize(status), RoundTrip: downloadRoundTrip}
	if pending.request.Token != 0 && !awaitsConsent(pending.request, status) {
		request.HoldTime = a.maxDownloadDelay
	}
	a.downloads.Request(peer, request, func(response protocol.Message) {
		if !response.(*protocol.UploadResponse).IsGranted {
			status.Descriptors = nil
			status.Roles = nil
			status.Token--
		}
		pending.respond(status)
	})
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
	isPaused := t.priority.hasSlowClosing || slices.ContainsFunc(*t.collections.Load(), func(c *collection) bool {
		// A round whose commits keep failing needs no link.
		return c.isAdvancing(alarm.Now) && !alarm.PollElapsed(c.getLastDelay(), timing.SyncInterval+maxPromptWait)
	})
	t.announcer.areDownloadsPaused = isPaused
	downloads := t.announcer.downloads
	downloads.SetPaused(protocol.UploadClass{}, isPaused)
	downloads.Step(alarm)
	extraTimeout := max(t.uploads.ComputeExtraTimeout(), t.announcer.admission.BurstDelay)
	if !isPaused {
		extraTimeout = max(extraTimeout, downloads.ComputeExtraTimeout())
	}
	t.extraTimeout.Store(int64(extraTimeout))
}

// endDownload frees the slot of the status that peer has received, if it had one.
func (a *announcer) endDownload(peer identity.PublicKey) {
	a.downloads.Receive(peer, protocol.UploadClass{})()
}
