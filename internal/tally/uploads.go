package tally

import (
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
)

// handleUploadRequest queues a relay for a grant, unless its upload would be refused.
func (t *Tally) handleUploadRequest(peer identity.PublicKey, request *protocol.UploadRequest, respond func(protocol.Message)) {
	s, _, refusal := t.findShard(peer, request.Class.Round)
	if refusal != nil {
		respond(refusal)
	} else if limit := computeRelayRequestLimit(s.c.round); request.Size <= 0 || request.Size > limit {
		respond(protocol.Refuse(protocol.Unavailable, "upload has %d bytes, expected 1 to %d", request.Size, limit))
	} else {
		t.uploads.Request(peer, request, respond)
	}
}

// computeRelayRequestLimit returns the size in bytes of the largest enrollment or report of round.
func computeRelayRequestLimit(round *protocol.Round) int {
	enrollmentSize := protocol.MaxLayerCount * len(round.Network.Keepers) * layerSizePerKeeper
	return messageOverhead + max(round.Shape.GetByteCount(), enrollmentSize)
}
