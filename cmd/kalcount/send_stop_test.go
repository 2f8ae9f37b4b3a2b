package main

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

// slowConnection reads at most one byte per millisecond.
type slowConnection struct{ net.Conn }

func (c slowConnection) Read(buffer []byte) (int, error) {
	time.Sleep(time.Millisecond)
	return c.Conn.Read(buffer[:1])
}

// Together, the rejections take longer than the timeout.
func TestSendWaitsWhileTheRelayRejectsLines(t *testing.T) {
	t.Parallel()
	const lineCount = 120
	options := client.Options{Batch: true, OnRejected: func(client.Rejection) {}}
	options.Dial = func(ctx context.Context, socketPath string) (net.Conn, error) {
		connection, err := unixsocket.Dial(ctx, socketPath)
		return slowConnection{connection}, err
	}
	source, err := client.Open(streamtest.StartRelay(t, streamtest.Behavior{}).SocketPath, options)
	assert.RequireNoError(t, err)
	for range lineCount {
		_, err := source.Send([]byte("invalid"))
		assert.RequireNoError(t, err)
	}
	sender := &eventSender{timeout: 5 * time.Second}
	assert.RequireNoError(t, sender.closeSource(t.Context(), t.Context(), source))
	if count := source.GetStatus().RejectedCount; count != lineCount {
		t.Errorf("RejectedCount is %d, expected %d", count, lineCount)
	}
}
