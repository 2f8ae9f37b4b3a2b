package peerserver

import (
	"errors"
	"io"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

var errOutdatedPeer = errors.New("peer runs kalcount v0.3.0 or earlier (protocol 1 to 3), and its operator must upgrade it")

// refuseOutdatedPeer answers the first request of a peer of protocol 1 to 3 with a refusal in their common encoding,
// whose reason the peer shows to its operator. Errors are ignored: the caller closes the connection in any case.
func (c *serverConnection) refuseOutdatedPeer() {
	const refusalKind = 0
	_ = c.stream.Records.SetDeadline(time.Now().Add(discardTimeout))
	header, err := c.stream.ReadHeader()
	if err != nil {
		return
	}
	_, _ = io.CopyN(io.Discard, c.stream.TLS, header.PayloadSize)
	refusal := map[string]string{"code": "unavailable", "reason": "this collector speaks " + wire.ProtocolName + ": upgrade kalcount on this node, which speaks " + c.stream.TLS.ConnectionState().NegotiatedProtocol}
	_ = c.stream.WriteFrame(header.RequestID, append([]byte{refusalKind}, codec.Encode(refusal)...))
}
