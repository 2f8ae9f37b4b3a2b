package transport

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
)

func TestRelayWithIncompletePayloadHoldsNoBudget(t *testing.T) {
	server, peer := startServer(t, echoUnlessStatus, func(l *limits) { l.relayBudgetSize, l.stallInterval = relayRequestLimit, time.Hour })
	stalled := dialStream(t, firstRelayIndex, peer)
	checkEcho(t, stalled)
	_, err := stalled.tls.Write(encodeHeader(relayRequestLimit, 1))
	assert.RequireNoError(t, err)
	_, err = stalled.tls.Write(make([]byte, recordPayloadSize))
	assert.RequireNoError(t, err)
	client := startClient(t, firstRelayIndex+1, nil)
	for range 3 {
		assert.RequireNoError(t, (<-beginCall(client, peer, createReport(reportVectorSize), testTimeout)).err)
	}
	stalled.records.Close()
	waitUntil(t, "the stalled connection is closed", func() bool { _, count := countConnections(server); return count == 1 })
}
