package tally

import (
	"time"

	"github.com/kalvane/kalcount/internal/grant"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A new descriptor goes to all relays at once, and would overload the node's outgoing link as their uploads would the incoming
// one. So a second grant.Queue paces the statuses that carry one. The relay's next request shows that its status has arrived.

// downloadRoundTrip stands for that of every relay, since a status request does not name it.
const downloadRoundTrip = 100 * time.Millisecond

func newDownloadQueue(runtime node.Runtime) *grant.Queue {
	return grant.NewQueue(&node.Environment{Runtime: runtime})
}

// paceStatus answers pending with status, after up to maxDownloadDelay if that has descriptors.
func (a *announcer) paceStatus(peer identity.PublicKey, pending pendingRequest, status *protocol.Status) {
	// Suspended relays are paced by their polls.
	hasFewRelays, isSuspending := a.admission.Reconnection == 0, a.admission.Report > 0
	switch isProbe := pending.request.Token == 0; {
	case len(status.Descriptors) == 0 || hasFewRelays || isSuspending:
	case !isProbe:
		request := &protocol.UploadRequest{Size: protocol.EstimateMessageSize(status), RoundTrip: downloadRoundTrip, HoldTime: a.maxDownloadDelay}
		a.downloads.Request(peer, request, func(protocol.Message) { pending.respond(status) })
		return
	case a.downloads.IsDelaying(protocol.UploadClass{}.Round):
		// A probe cannot wait. Its outdated token makes the relay's next poll get the descriptors.
		status.Descriptors = nil
		status.Roles = nil
		status.Token--
	}
	pending.respond(status)
}

// endDownload frees the slot of the status that peer has received, if it had one.
func (a *announcer) endDownload(peer identity.PublicKey) {
	a.downloads.Receive(peer, protocol.UploadClass{}, func(protocol.Message) {})(nil)
}
