package peerserver

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

func TestRelayWithIncompletePayloadHoldsNoBudget(t *testing.T) {
	server, peer := startServer(t, transporttest.EchoUnlessStatus, func(l *limits) {
		l.relayBudgetSize = transporttest.RelayRequestLimit
		l.minRelayFrameCount = 1
		l.stallInterval = time.Hour
	})
	stalled := dialStream(t, transporttest.FirstRelayIndex, peer)
	checkEcho(t, stalled)
	_, err := stalled.TLS.Write(transporttest.EncodeHeader(transporttest.RelayRequestLimit, 1))
	assert.RequireNoError(t, err)
	_, err = stalled.TLS.Write(make([]byte, wire.RecordPayloadSize))
	assert.RequireNoError(t, err)
	client := startClient(t, transporttest.FirstRelayIndex+1, nil)
	for range 3 {
		assert.RequireNoError(t, (<-transporttest.BeginCall(client, peer, transporttest.CreateReport(transporttest.ReportVectorSize), transporttest.Timeout)).Err)
	}
	stalled.Records.Close()
	waitUntil(t, "the stalled connection is closed", func() bool { _, count := countConnections(server); return count == 1 })
}

func TestGrantedUploadArrivesWholeBeforeItTakesTheBudget(t *testing.T) {
	grant := func(_ identity.PublicKey, _ protocol.Message, respond func(protocol.Message)) {
		respond(&protocol.UploadResponse{IsGranted: true})
	}
	server, peer := startServer(t, grant, func(l *limits) {
		l.relayBudgetSize = transporttest.RelayRequestLimit
		l.minRelayFrameCount = 1
		l.stallInterval = time.Hour
	})
	stalled := dialStream(t, transporttest.FirstRelayIndex, peer)
	assert.RequireNoError(t, stalled.WriteFrame(1, protocol.EncodeMessage(&protocol.UploadRequest{})))
	readResponse(t, stalled)
	_, err := stalled.TLS.Write(append(transporttest.EncodeHeader(transporttest.RelayRequestLimit, 2), make([]byte, 1000)...))
	assert.RequireNoError(t, err)
	key := transporttest.CreateKey(transporttest.FirstRelayIndex).Public()
	for sentSize := 1000; sentSize < transporttest.RelayRequestLimit*9/10; sentSize += 5000 {
		waitUntil(t, "the server counts the bytes in the kernel", func() bool { return server.CountReceivedBytes(key) >= sentSize })
		time.Sleep(10 * time.Millisecond)
		_, err = stalled.TLS.Write(make([]byte, 5000))
		assert.RequireNoError(t, err)
	}
	if !server.relayBudget.semaphore.TryAcquire(transporttest.RelayRequestLimit) {
		t.Error("the incomplete upload holds the budget")
	}
}
