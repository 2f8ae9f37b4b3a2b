package main

import (
	"context"
	"io"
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
	sender := &eventSender{timeout: 5 * time.Second, stderr: &queuedWriter{output: io.Discard}}
	rejectedCount := 0
	options := client.Options{Batch: true, OnRejected: func(rejection client.Rejection) {
		rejectedCount++
		sender.printRejection(rejection)
	}}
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
	assert.RequireNoError(t, sender.closeSource(t.Context(), t.Context(), source))
	if rejectedCount != lineCount {
		t.Errorf("%d lines are rejected, expected %d", rejectedCount, lineCount)
	}
}
