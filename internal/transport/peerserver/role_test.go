package peerserver

import (
	"log/slog"
	"net"
	"sync/atomic"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
)

type changingRoleHandler struct {
	transporttest.HandlerFunc
	isCollector atomic.Bool
}

func (h *changingRoleHandler) IsCollector(identity.PublicKey) bool { return h.isCollector.Load() }

func TestReadmittedCollectorIsNoLongerTreatedAsARelay(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	assert.RequireNoError(t, err)
	handler := &changingRoleHandler{HandlerFunc: func(_ identity.PublicKey, request protocol.Message, respond func(protocol.Message)) { respond(request) }}
	peer := transporttest.ServeListener(t, New(transporttest.CreateKey(transporttest.ServerIndex), handler, slog.New(slog.DiscardHandler), testOptions), listener)
	client := startClient(t, transporttest.CollectorIndex, nil)
	isServed := func(request protocol.Message) bool {
		outcome := <-transporttest.BeginCall(client, peer, request, transporttest.Timeout)
		_, isRefusal := outcome.Response.(*protocol.Refusal)
		return outcome.Err == nil && !isRefusal
	}
	if !isServed(&protocol.StatusRequest{}) {
		t.Fatal("a relay's request is not served")
	}
	handler.isCollector.Store(true)
	// The first call may fail with the connection.
	if isServed(&protocol.StatusRequest{}); !isServed(&protocol.DescribeRequest{}) {
		t.Error("a collector's request is not served")
	}
}
