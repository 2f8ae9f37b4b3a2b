package transport

import (
	"crypto/tls"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

func encodeFrame(requestID uint64, message protocol.Message) []byte {
	payload := protocol.EncodeMessage(message)
	return append(transporttest.EncodeHeader(uint32(len(payload)), requestID), payload...)
}

// answerCall returns the outcome of a call that a mock server answers with frame.
func answerCall(t *testing.T, client *Client, frame []byte) transporttest.Outcome {
	certificate := wire.CreateCertificate(transporttest.CreateKey(transporttest.ServerIndex))
	listener, err := tls.Listen("tcp", "127.0.0.1:0", wire.NewServerConfig(certificate, transporttest.AcceptAnyPeer))
	assert.RequireNoError(t, err)
	defer listener.Close()
	defer client.Close()
	call := transporttest.BeginCall(client, transporttest.CreatePeer(listener), &protocol.StatusRequest{}, transporttest.Timeout)
	connection, err := listener.Accept()
	assert.RequireNoError(t, err)
	defer connection.Close()
	_, err = connection.Write(frame)
	assert.RequireNoError(t, err)
	return <-call
}

func TestClientRejectsInvalidResponses(t *testing.T) {
	for expectedError, frame := range map[string][]byte{
		"exceeds the limit": transporttest.EncodeHeader(protocol.MaxCollectorMessageSize+1, 1),
		"no valid message":  append(transporttest.EncodeHeader(1, 1), 0xff),
		"was not sent":      encodeFrame(2, &protocol.Confirmation{}),
	} {
		client := NewClient(transporttest.CreateKey(transporttest.CollectorIndex), nil)
		assert.ExpectError(t, answerCall(t, client, frame).Err, expectedError)
	}
}

func TestRelayClientRejectsResponsesThatCouldFillItsMemory(t *testing.T) {
	key := transporttest.CreateKey(transporttest.FirstRelayIndex)
	longArray := []protocol.SignedDescriptor{{Signatures: make([]protocol.Signature, codec.MaxShortArrayLength+1)}}
	for expectedError, frame := range map[string][]byte{
		"exceeds the limit":      transporttest.EncodeHeader(maxRelayResponseSize+1, 1),
		"max number of elements": encodeFrame(1, &protocol.Status{Descriptors: longArray}),
		"is no status":           encodeFrame(1, &protocol.Evidence{}),
	} {
		assert.ExpectError(t, answerCall(t, NewRelayClient(key, nil), frame).Err, expectedError)
	}
	fullStatus := &protocol.Status{Rounds: make([]protocol.RoundStatus, protocol.MaxHeldRoundCount)}
	for _, response := range []protocol.Message{
		fullStatus, &protocol.Confirmation{}, &protocol.TimeResponse{}, &protocol.UploadResponse{}, protocol.Refuse(protocol.Rejected, "reason"),
	} {
		assert.RequireNoError(t, answerCall(t, NewRelayClient(key, nil), encodeFrame(1, response)).Err)
	}
}
