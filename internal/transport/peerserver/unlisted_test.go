package peerserver

import (
	"errors"
	"log/slog"
	"net"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
)

func TestUnlistedKeyGetsTheNetworkUpdateAndReachesNoHandler(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	assert.RequireNoError(t, err)
	options := testOptions
	options.GetNetworkUpdate = func() *protocol.NetworkUpdate {
		return &protocol.NetworkUpdate{Successors: []*network.Generation{{Name: "next"}}}
	}
	server := New(transporttest.CreateKey(transporttest.ServerIndex), transporttest.HandlerFunc(func(identity.PublicKey, protocol.Message, func(protocol.Message)) {
		t.Error("the handler ran")
	}), slog.New(slog.DiscardHandler), options)
	peer := transporttest.ServeListener(t, server, listener)

	outcome := <-transporttest.BeginCall(startClient(t, transporttest.UnlistedIndex, nil), peer, &protocol.StatusRequest{}, transporttest.Timeout)
	refusal, _ := outcome.Response.(*protocol.Refusal)
	if refusal == nil {
		refusal, _ = errors.AsType[*protocol.Refusal](outcome.Err)
	}
	if refusal == nil || refusal.Network == nil || len(refusal.Network.Successors) != 1 {
		t.Errorf("the outcome is %+v, expected a refusal with one successor", outcome)
	}
}
