package main

import (
	"io"
	"os"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream/bootclock"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
)

func TestStallAfterAReadChangesNeitherClockOfItsHeartbeat(t *testing.T) {
	t.Parallel()
	relay := streamtest.StartRelay(t, streamtest.Behavior{})
	reader, writer, err := os.Pipe()
	assert.RequireNoError(t, err)
	defer reader.Close()
	var stallTime time.Time
	var stallUptime time.Duration
	pipe := &daemonPipe{descriptor: int(reader.Fd()), confirmExits: func() bool {
		stallTime, stallUptime = time.Now(), bootclock.ReadUptime()
		time.Sleep(100 * time.Millisecond)
		return writer.Close() == nil
	}}
	sender := &eventSender{socketPath: relay.SocketPath, stderr: &queuedWriter{output: io.Discard}}
	assert.RequireNoError(t, sender.openSource(pipe))
	assert.RequireNoError(t, pipe.sendEvents(t.Context()))
	assert.RequireNoError(t, pipe.source.Close(t.Context()))
	if h := relay.GetRecord().Heartbeats[1]; h.TimeMilliseconds > stallTime.UnixMilli() || h.UptimeMilliseconds > stallUptime.Milliseconds() {
		t.Errorf("the heartbeat is %+v, expected a time of at most %d and an uptime of at most %d", h, stallTime.UnixMilli(), stallUptime.Milliseconds())
	}
}
