package peerserver

import (
	"fmt"
	"io"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
)

func newUnlistedError(peer identity.PublicKey) error {
	return fmt.Errorf("public key %s is not listed", peer)
}

// checkPeer ends the handshake of a key that is not listed, unless refuseUnlistedPeer has an update for it.
func (s *Server) checkPeer(peer identity.PublicKey) error {
	if s.handler.GetRequestLimit(peer) == 0 && s.getNetworkUpdate() == nil {
		return newUnlistedError(peer)
	}
	return nil
}

// refuseUnlistedPeer answers the first request with the public changes of the network, which a relay needs before a roster
// lists it. It decodes nothing, and the connection stays within the limits of a handshake.
func (c *serverConnection) refuseUnlistedPeer() {
	update := c.server.getNetworkUpdate()
	_ = c.stream.Records.SetDeadline(time.Now().Add(discardTimeout))
	header, err := c.stream.ReadHeader()
	if err != nil || update == nil || header.PayloadSize > maxDiscardedSize {
		return
	}
	_, _ = io.CopyN(io.Discard, c.stream.TLS, header.PayloadSize)
	refusal := protocol.Refuse(protocol.Unavailable, "%v", newUnlistedError(c.peer))
	refusal.Network = update
	_ = c.stream.WriteFrame(header.RequestID, protocol.EncodeMessage(refusal))
}
