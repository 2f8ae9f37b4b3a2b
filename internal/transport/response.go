package transport

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

const maxRelayResponseSize = protocol.MaxRelayResponseSize

// relayResponseKinds holds the kind bytes of the answers to a relay's requests.
var relayResponseKinds = []byte{
	protocol.EncodeMessage(&protocol.Status{})[0], protocol.EncodeMessage(&protocol.Confirmation{})[0], protocol.EncodeMessage(&protocol.Refusal{})[0],
	protocol.EncodeMessage(&protocol.TimeResponse{})[0], protocol.EncodeMessage(&protocol.UploadResponse{})[0], protocol.EncodeMessage(&protocol.TableResponse{})[0],
}

// decodeRelayResponse is protocol.DecodeMessage with a bound on memory. The kinds that it accepts nest arrays two deep.
func decodeRelayResponse(payload []byte) (protocol.Message, error) {
	if len(payload) == 0 || !slices.Contains(relayResponseKinds, payload[0]) {
		return nil, errors.New("message is no status, confirmation or refusal")
	}
	if err := codec.CheckShortArrays(payload[1:]); err != nil {
		return nil, err
	}
	return protocol.DecodeMessage(payload)
}

// readResponses returns the error that ends the connection.
func (c *clientConnection) readResponses(stream *wire.Stream) error {
	for {
		header, err := stream.ReadHeader()
		if err != nil {
			// In TLS 1.3 the client finishes its handshake before the server has checked its certificate.
			return fmt.Errorf("connection lost: %w", explainTLSError(err))
		}
		if header.PayloadSize > c.client.maxResponseSize {
			return fmt.Errorf("response of %d bytes exceeds the limit of %d", header.PayloadSize, c.client.maxResponseSize)
		}
		if header.RequestID == wire.ControlRequestID {
			if err := c.handleControl(header); err != nil {
				return err
			}
			continue
		}
		c.arrivingID = header.RequestID
		response, err := stream.ReadResponse(header, c.client.decodeResponse)
		if err != nil {
			return fmt.Errorf("read response: %w", err)
		}
		if !c.completeCall(header.RequestID, response) {
			return fmt.Errorf("response to request %d, which was not sent", header.RequestID)
		}
	}
}
