package main

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/tick/ticktest"
)

func formatHeartbeat(sequence, eventCount int, writtenAt time.Time, isLast bool) string {
	return fmt.Sprintf(`{"type":"heartbeat","sequence":%d,"event_count":%d,"time_ms":%d,"last":%t}`+"\n", sequence, eventCount, writtenAt.UnixMilli(), isLast)
}

func TestContinuousChecksOnlyNumberedHeartbeats(t *testing.T) {
	t.Parallel()
	now := time.Now()
	start := formatHeartbeat(0, 0, now, false) + "{}\n"
	run := start + formatHeartbeat(1, 1, now, true)
	for name, test := range map[string]struct {
		input       string
		expectedErr error
	}{
		"no heartbeats":     {"{}\n", nil},
		"bare heartbeats":   {heartbeatLine + "\n{}\n" + `{"type":"heartbeat","sequence":7}` + "\n{}\n", nil},
		"two runs":          {run + run, nil},
		"no last heartbeat": {start, client.ErrDiscarded},
		"failed write":      {start + formatHeartbeat(1, 2, now, true), client.ErrDiscarded},
		"missing heartbeat": {start + formatHeartbeat(2, 1, now, true), client.ErrDiscarded},
		"torn event":        {start + `{"type":error` + "\n" + formatHeartbeat(1, 2, now, true), client.ErrDiscarded},
		"event after a run": {run + "{}\n", client.ErrDiscarded},
	} {
		relay := ticktest.StartRelay(t, ticktest.Behavior{})
		_, err := runSendCommand(t.Context(), relay, strings.NewReader(test.input), "--continuous", "--max-lag=1h")
		if r := relay.GetRecord(); !errors.Is(err, test.expectedErr) || (r.GapCount > 0) != (test.expectedErr != nil) {
			t.Errorf("%s: error is %v and record is %+v, expected %v", name, err, r, test.expectedErr)
		}
	}
}

func TestContinuousDeclaresALateHeartbeat(t *testing.T) {
	t.Parallel()
	relay := ticktest.StartRelay(t, ticktest.Behavior{})
	input := strings.NewReader(formatHeartbeat(0, 0, time.Now().Add(-time.Minute), true))
	if _, err := runSendCommand(t.Context(), relay, input, "--continuous", "--max-lag=1h"); err != nil || !relay.GetRecord().HasUndatedStall {
		t.Errorf("error is %v and record is %+v, expected an undated stall", err, relay.GetRecord())
	}
}

func TestMarkOfAPipeFollowsItsBacklog(t *testing.T) {
	t.Parallel()
	reader, writer := createPipe(t)
	sender := &eventSender{stdin: reader, stderr: io.Discard, maxLag: time.Hour}
	assert.RequireNoError(t, sender.openForwarder(ticktest.StartRelay(t, ticktest.Behavior{}).SocketPath, client.Options{}))
	defer sender.source.Abort()
	pipe := newDaemonPipe(sender, time.Now())
	result := startInput(pipe.sendLines)
	for lineIndex := range int64(100) {
		_, err := writer.WriteString("{}\n")
		assert.RequireNoError(t, err)
		if pipe.markCaughtUp(); sender.source.GetStatus().SentCount != lineIndex+1 {
			t.Fatalf("the mark precedes line %d", lineIndex)
		}
	}
	assert.RequireNoError(t, errors.Join(writer.Close(), <-result))
}
