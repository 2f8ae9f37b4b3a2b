package client

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/bootclock"
	"github.com/kalvane/kalcount/internal/stream/runfile"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
)

func syncRunFiles(t *testing.T, relay *streamtest.Relay, names ...string) {
	assert.RequireNoError(t, runfile.SyncDirectory(relay.SocketPath, streamtest.Key, names, -1))
}

// The steps stand for a late timer, a stall, and settings of the clock.
func TestHeartbeatPrecedesTheEventsOfItsSecond(t *testing.T) {
	t.Parallel()
	relay := streamtest.StartRelay(t, streamtest.Behavior{})
	clock := &testClock{}
	c := openClient(t, relay, Options{Now: clock.getTime})
	var expected []int64
	for _, step := range []time.Duration{999 * time.Millisecond, time.Millisecond, time.Hour, -2 * time.Hour, -time.Millisecond} {
		clock.stepBy(step)
		expected = append(expected, clock.getTime().Unix())
		if tick, err := c.Send([]byte(firstEvent)); err != nil || tick != clock.getTime().Unix() {
			t.Errorf("Send at %v returns %d and %v", clock.getTime().Unix(), tick, err)
		}
	}
	assert.RequireNoError(t, c.Close(t.Context()))
	if record := relay.GetRecord(); !slices.Equal(record.EventSeconds, expected) || record.BreakCount > 0 {
		t.Errorf("the events are dated %v with %d breaks, expected %v", record.EventSeconds, record.BreakCount, expected)
	}
}

func TestIdleSourceWritesHeartbeatsWithTheKernelsClocks(t *testing.T) {
	t.Parallel()
	relay := streamtest.StartRelay(t, streamtest.Behavior{})
	openedAt := bootclock.ReadUptime()
	openClient(t, relay, Options{EventTypes: []string{"a", "b"}, StopTimeout: time.Second})
	relay.WaitUntil(func(record streamtest.Record) bool { return len(record.Heartbeats) >= 3 })
	bootID, err := bootclock.ReadBootID()
	assert.RequireNoError(t, err)
	record := relay.GetRecord()
	for _, h := range record.Heartbeats {
		hasUptime := openedAt.Milliseconds() <= h.UptimeMilliseconds && h.UptimeMilliseconds <= bootclock.ReadUptime().Milliseconds()
		if h.Boot != bootID || !hasUptime || h.IsUndated || !slices.Equal(h.EventTypes, []string{"a", "b"}) {
			t.Errorf("a heartbeat is %+v", h)
		}
	}
	if expected := (stream.Hello{Version: 2, Warnings: true, StopTimeoutMilliseconds: 1000, RetentionMilliseconds: 900_000}); record.Hellos[0] != expected {
		t.Errorf("the hello is %+v, expected %+v", record.Hellos[0], expected)
	}
}

func TestOnlyACleanRestartKeepsTheChain(t *testing.T) {
	t.Parallel()
	type run struct {
		*testing.T
		*Client
		relay *streamtest.Relay
	}
	closeRun := func(r run) { assert.RequireNoError(r.T, r.Close(r.Context())) }
	for name, test := range map[string]struct {
		endRun             func(run)
		nextOptions        Options
		expectedBreakCount int
	}{
		"Close":     {closeRun, Options{}, 0},
		"Abort":     {run.Abort, Options{}, 1},
		"AfterLoss": {closeRun, Options{AfterLoss: true}, 1},
		"ReportLoss": {func(r run) {
			r.ReportLoss()
			expectWrapped(r.T, r.Close(r.Context()), ErrDiscarded)
		}, Options{}, 1},
		"run whose log cannot be written": {func(r run) {
			closeRun(r)
			expectWrapped(r.T, openClient(r.T, r.relay, Options{LogPath: r.TempDir() + "/missing/log"}).Close(r.Context()), ErrDiscarded)
		}, Options{}, 1},
		"run that ends while the relay is stopped": {func(r run) {
			closeRun(r)
			r.relay.Stop()
			expectWrapped(r.T, closeWithTimeout(openClient(r.T, r.relay, Options{})), ErrNoBye)
			r.relay.Start(streamtest.Behavior{})
		}, Options{}, 1},
		"cleared run directory": {func(r run) {
			assert.RequireNoError(r.T, os.RemoveAll(runfile.GetDirectory(r.relay.SocketPath)))
			syncRunFiles(r.T, r.relay, streamtest.SourceName)
			closeRun(r)
		}, Options{}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			relay := streamtest.StartRelay(t, streamtest.Behavior{})
			first := openClient(t, relay, Options{Now: new(testClock).getTime})
			relay.WaitUntil(func(record streamtest.Record) bool { return len(record.Heartbeats) > 0 })
			test.endRun(run{t, first, relay})
			assert.RequireNoError(t, openClient(t, relay, test.nextOptions).Close(t.Context()))
			if record := relay.GetRecord(); record.BreakCount != test.expectedBreakCount || !record.HasEnded() {
				t.Errorf("the chain has %d breaks, expected %d: %+v", record.BreakCount, test.expectedBreakCount, record.Heartbeats)
			}
		})
	}
}

func TestSecondDaemonBreaksTheChainWithoutReachingTheRelay(t *testing.T) {
	t.Parallel()
	relay := streamtest.StartRelay(t, streamtest.Behavior{})
	clock := &testClock{}
	c := openClient(t, relay, Options{Now: clock.getTime})
	sendEvents(t, c, firstEvent)
	assert.RequireNoError(t, openClient(t, relay, Options{LogPath: t.TempDir() + "/unfollowed"}).Close(t.Context()))
	clock.stepBy(time.Second)
	sendEvents(t, c, secondEvent)
	expectWrapped(t, c.Close(t.Context()), ErrDiscarded)
	if record := relay.GetRecord(); record.BreakCount != 1 || !slices.Equal(record.Events, []string{secondEvent}) {
		t.Errorf("the record is %+v, expected one break and then the second event", record)
	}
}

func TestSourceFindsARunFileThatIsCreatedLater(t *testing.T) {
	t.Parallel()
	relay := streamtest.StartRelay(t, streamtest.Behavior{})
	clock := &testClock{}
	c := openClient(t, relay, Options{Now: clock.getTime, Source: "exit"})
	syncRunFiles(t, relay, "another", "exit")
	clock.stepBy(time.Second)
	sendEvents(t, c, firstEvent)
	assert.RequireNoError(t, c.Close(t.Context()))
	record := relay.GetRecord()
	before, after := record.Heartbeats[0], record.Heartbeats[1]
	if before.Source != "" || after.Source != "exit@"+streamtest.Key || after.Previous != "" || len(record.Events) != 1 {
		t.Errorf("the record is %+v, expected a run without a source, and then one without a predecessor", record)
	}
}

func TestSourceWithoutARelayOrEventsClosesAtOnce(t *testing.T) {
	t.Parallel()
	c, err := Open(t.TempDir()+"/events.sock", Options{})
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, closeWithTimeout(c))
}

func TestAdapterWritesItsOwnUndatedHeartbeats(t *testing.T) {
	t.Parallel()
	for _, hasBacklog := range []bool{false, true} {
		relay := streamtest.StartRelay(t, streamtest.Behavior{})
		clock := &testClock{}
		c := openClient(t, relay, Options{Now: clock.getTime, Undated: true, HasBacklog: func() bool { return hasBacklog }})
		clock.stepBy(time.Second)
		fireTimer(c)
		sendEvents(t, c, firstEvent)
		c.WriteHeartbeat()
		sendEvents(t, c, secondEvent)
		assert.RequireNoError(t, c.Close(t.Context()))
		record := relay.GetRecord()
		record.ExpectComplete(t, firstEvent, secondEvent)
		hasFlags := record.Heartbeats[0].IsUndated == hasBacklog && record.Heartbeats[1].IsUndated && record.Heartbeats[2].IsUndated
		if !hasFlags || !slices.Equal(record.EventSeconds, []int64{startSecond, startSecond + 1}) {
			t.Errorf("with hasBacklog = %t, the record is %+v", hasBacklog, record)
		}
	}
}

func TestLogIsOneChainAcrossRotationsAndRuns(t *testing.T) {
	t.Parallel()
	relay := streamtest.NewRelay(t)
	path := t.TempDir() + "/events.jsonl"
	c := openClient(t, relay, Options{LogPath: path})
	sendEvents(t, c, firstEvent)
	relay.WaitUntil(func(streamtest.Record) bool { return os.Rename(path, path+".1") == nil })
	c.ReopenLog()
	assert.RequireNoError(t, c.Close(t.Context()))
	c = openClient(t, relay, Options{LogPath: path})
	sendEvents(t, c, secondEvent)
	assert.RequireNoError(t, c.Close(t.Context()))
	if streamtest.VerifyStream(readLog(path + ".1")).HasEnded() {
		t.Error("the first run has ended in the rotated file")
	}
	streamtest.VerifyStream(slices.Concat(readLog(path+".1"), readLog(path))).ExpectComplete(t, firstEvent, secondEvent)
}

// Otherwise only idle relays would survive copytruncate.
func TestTruncationOfTheLogBreaksTheChainWithoutEvents(t *testing.T) {
	t.Parallel()
	for _, isReopened := range []bool{false, true} {
		relay := streamtest.NewRelay(t)
		path := t.TempDir() + "/events.jsonl"
		c := openClient(t, relay, Options{LogPath: path, Now: new(testClock).getTime})
		relay.WaitUntil(func(streamtest.Record) bool { return len(readLog(path)) > 0 })
		copied := readLog(path)
		assert.RequireNoError(t, os.Truncate(path, 0))
		if isReopened {
			c.ReopenLog()
		}
		expectWrapped(t, c.Close(t.Context()), ErrDiscarded)
		if record := streamtest.VerifyStream(slices.Concat(copied, readLog(path))); record.BreakCount == 0 && record.HasEnded() {
			t.Errorf("with isReopened = %t, the chain is complete: %+v", isReopened, record)
		}
	}
}

func readLog(path string) []byte {
	data, _ := os.ReadFile(path) // A missing log is an empty one.
	return data
}
