package peerserver

import (
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
)

func TestRelayRequestThatDecodesToMuchMoreIsRefusedUndecoded(t *testing.T) {
	_, peer := startServer(t, transporttest.EchoUnlessStatus)
	stream := dialStream(t, transporttest.FirstRelayIndex, peer)
	encode := func(kind protocol.Message, fields any) []byte {
		return append(protocol.EncodeMessage(kind)[:1], codec.Encode(fields)...)
	}
	for name, test := range map[string]struct {
		payload   []byte
		isRefused bool
	}{
		"a collector's kind": {encode(&protocol.PartsRequest{}, map[string]any{"parts": make([]struct{}, 100)}), true},
		"longest array":      {encode(&protocol.EnrollRequest{}, map[string]any{"enrollment": map[string]any{"digests": make([][]byte, 1024)}}), false},
		"longer array":       {encode(&protocol.EnrollRequest{}, map[string]any{"enrollment": map[string]any{"digests": make([][]byte, 1025)}}), true},
	} {
		assert.RequireNoError(t, stream.WriteFrame(1, test.payload))
		if _, isRefused := readResponse(t, stream).(*protocol.Refusal); isRefused != test.isRefused {
			t.Errorf("%s: isRefused is %t, expected %t", name, isRefused, test.isRefused)
		}
	}
}
