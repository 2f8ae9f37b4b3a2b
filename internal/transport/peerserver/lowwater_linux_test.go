package peerserver

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

func TestRelayWithIncompletePayloadHoldsNoBudget(t *testing.T) {
	server, peer := startServer(t, transporttest.EchoUnlessStatus, func(l *limits) {
		l.relayBudgetSize, l.minRelayFrameCount, l.stallInterval = transporttest.RelayRequestLimit, 1, time.Hour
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
