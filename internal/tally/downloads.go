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
const downloadRoundTrip = 150 * time.Millisecond

func newDownloadQueue(runtime node.Runtime) *grant.Queue {
	return grant.NewQueue(&node.Environment{Runtime: runtime})
}

// paceDownload returns respond with a delay of up to maxDelay for a status with descriptors.
func (a *announcer) paceDownload(peer identity.PublicKey, respond func(protocol.Message), maxDelay time.Duration) func(protocol.Message) {
	// Suspended relays are paced by their polls.
	if hasFewRelays, isSuspending := a.admission.Reconnection == 0, a.admission.Report > 0; hasFewRelays || isSuspending {
		return respond
	}
	return func(response protocol.Message) {
		if status, isStatus := response.(*protocol.Status); !isStatus || len(status.Descriptors) == 0 {
			respond(response)
			return
		}
		request := &protocol.UploadRequest{Size: protocol.EstimateMessageSize(response), RoundTrip: downloadRoundTrip, HoldTime: maxDelay}
		a.downloads.Request(peer, request, func(protocol.Message) { respond(response) })
	}
}

// endDownload frees the slot of the status that peer has received, if it had one.
func (a *announcer) endDownload(peer identity.PublicKey) {
	a.downloads.Receive(peer, protocol.UploadClass{}, func(protocol.Message) {})(nil)
}
