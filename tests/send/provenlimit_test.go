package send_test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
)

// These tests assert the outcomes under "Proven limits" in docs/threat-model.md.

func TestStallOfAPipeFilesAnEventBeforeTheBoundary(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	send := startSend(t, relay, "--continuous")
	relay.WaitUntil(func(record streamtest.Record) bool { return len(record.Heartbeats) > 2 })
	boundary := time.Now().Truncate(time.Second).Add(time.Second)
	send.sendSignal(syscall.SIGSTOP)
	time.Sleep(time.Until(boundary))
	send.writeInput(firstEvent).sendSignal(syscall.SIGCONT)
	relay.WaitUntil(hasEvent)
	record := relay.GetRecord()
	if expected := []int64{boundary.Unix() - 1}; !slices.Equal(record.EventSeconds, expected) {
		t.Errorf("the event is in the frame of second %d, expected %d", record.EventSeconds, expected)
	}
}

// The relay takes no undated heartbeat for a round's cut that is over 0.5 s late.
func TestPauseOfAPipeEndsInAHeartbeatThatIsNoCut(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	send := startSend(t, relay, "--continuous", "--", "cat")
	relay.WaitUntil(hasHeartbeat)
	send.sendSignal(syscall.SIGSTOP)
	boundary := time.Now().Truncate(time.Second).Add(2 * time.Second)
	time.Sleep(time.Until(boundary.Add(600 * time.Millisecond)))
	send.sendSignal(syscall.SIGCONT).endInput().expectExit(0)
	heartbeats := relay.GetRecord().Heartbeats
	cut := heartbeats[slices.IndexFunc(heartbeats, func(h stream.Heartbeat) bool { return h.TimeMilliseconds >= boundary.UnixMilli() })]
	if delay := cut.TimeMilliseconds - boundary.UnixMilli(); !cut.IsUndated || delay <= 500 {
		t.Errorf("the first heartbeat after the boundary has IsUndated %t and is %d ms late, expected true and over 500", cut.IsUndated, delay)
	}
}
