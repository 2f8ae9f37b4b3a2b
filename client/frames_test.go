package client

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/runfile"
	"github.com/kalvane/kalcount/internal/stream/sender"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
)

func failDial(context.Context, string) (net.Conn, error) { return nil, os.ErrNotExist }

// Otherwise inclusion after an outage would show whether the relay had events, and when.
func TestRetentionDoesNotDependOnEventsOrTheWallClock(t *testing.T) {
	t.Parallel()
	for _, events := range [][]string{nil, {firstEvent}} {
		synctest.Test(t, func(t *testing.T) {
			var step atomic.Int64
			getTime := func() time.Time { return time.Now().Add(time.Duration(step.Load())) }
			c := openClient(t, streamtest.NewRelay(t), Options{Retention: 5 * time.Second, Dial: failDial, Now: getTime})
			hasDiscarded := func() (hasDiscarded bool) {
				c.runLocked(func() { hasDiscarded = c.buffer.HasDroppedBytes() })
				return hasDiscarded
			}
			time.Sleep(900 * time.Millisecond)
			sendEvents(t, c, events...)
			step.Store(int64(time.Hour))
			if time.Sleep(4 * time.Second); hasDiscarded() {
				t.Errorf("with %d events, the first frame is discarded after 4.9 s", len(events))
			}
			if time.Sleep(200 * time.Millisecond); !hasDiscarded() || c.GetStatus().HasLoss != (events != nil) {
				t.Errorf("with %d events, the first frame is kept after 5.1 s: %+v", len(events), c.GetStatus())
			}
		})
	}
}

func TestBlockedWriteKeepsNoExpiredEvent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		connection, relay := net.Pipe()
		dial := func(context.Context, string) (net.Conn, error) { return connection, nil }
		c := openClient(t, streamtest.NewRelay(t), Options{Retention: 5 * time.Second, Dial: dial})
		sendEvents(t, c, firstEvent)
		time.Sleep(2 * time.Second)
		// The relay reads the hello, and is then paused.
		buffer := make([]byte, sender.WriteBytes)
		_, err := relay.Read(buffer)
		assert.RequireNoError(t, err)
		time.Sleep(time.Minute)
		if size, err := relay.Read(buffer); err != nil || bytes.Contains(buffer[:size], []byte(firstEvent)) {
			t.Errorf("after a pause of a minute the relay reads %q and the error %v, expected no expired event", buffer[:size], err)
		}
		c.Abort()
	})
}

func TestWritesDependOnEventsOnlyAboveTheWriteSize(t *testing.T) {
	t.Parallel()
	// The hello and two heartbeats are three writes.
	fittingCount := sender.WriteBytes / (len(largeEvent) + 1)
	for eventCount, expected := range map[int]int64{0: 3, fittingCount: 3, fittingCount + 1: 5} {
		synctest.Test(t, func(t *testing.T) {
			var writeCount atomic.Int64
			clientSide, relaySide := net.Pipe()
			go func() {
				for buffer := make([]byte, 1<<20); ; writeCount.Add(1) {
					if _, err := relaySide.Read(buffer); err != nil {
						return
					}
				}
			}()
			dial := func(context.Context, string) (net.Conn, error) { return clientSide, nil }
			c := openClient(t, streamtest.NewRelay(t), Options{Dial: dial, ConnectTimeout: time.Millisecond})
			sendEvents(t, c, slices.Repeat([]string{largeEvent}, eventCount)...)
			if time.Sleep(1500 * time.Millisecond); writeCount.Load() != expected {
				t.Errorf("%d large events take %d writes, expected %d", eventCount, writeCount.Load(), expected)
			}
		})
	}
}

func TestOverflowDiscardsTheOldestFrameAndKeepsLaterOnes(t *testing.T) {
	t.Parallel()
	relay := streamtest.StartRelay(t, streamtest.Behavior{})
	clock := &testClock{}
	c := openClient(t, relay, Options{Now: clock.getTime, BufferBytes: MinBufferBytes})
	relay.WaitUntil(func(record streamtest.Record) bool { return len(record.Heartbeats) > 0 })
	relay.Stop()
	for range 6 {
		sendEvents(t, c, largeEvent)
		clock.stepBy(time.Second)
	}
	relay.Start(streamtest.Behavior{})
	expectWrapped(t, c.Close(t.Context()), ErrDiscarded)
	record := relay.GetRecord()
	// Two frames are discarded. This relay also omits the third, whose heartbeat has the CRC of a discarded one.
	if sequence := record.Heartbeats[1].Sequence; record.BreakCount != 1 || !record.HasEnded() || sequence != 3 || len(record.Events) != 3 {
		t.Errorf("the chain has %d breaks and %d events from heartbeat %d, expected 1 and 3 from 3", record.BreakCount, len(record.Events), sequence)
	}
}

// The run file's time would show when the buffer filled, and so the event rate.
func TestEventThatDoesNotFitBreaksTheChainAndLeavesTheRunFile(t *testing.T) {
	t.Parallel()
	for blockTimeout, expected := range map[time.Duration]error{0: ErrDiscarded, time.Millisecond: ErrBlockTimeout} {
		relay := streamtest.NewRelay(t)
		c := openClient(t, relay, Options{Now: new(testClock).getTime, BufferBytes: MinBufferBytes, BlockTimeout: blockTimeout})
		runPath := runfile.GetDirectory(relay.SocketPath) + "/" + streamtest.SourceName
		assert.RequireNoError(t, os.Chtimes(runPath, time.Time{}, time.Unix(1, 0)))
		sendEvents(t, c, largeEvent, largeEvent, largeEvent, largeEvent)
		for range 3 {
			_, err := c.Send([]byte(largeEvent))
			expectWrapped(t, err, expected)
		}
		relay.Start(streamtest.Behavior{})
		expectWrapped(t, c.Close(t.Context()), ErrDiscarded)
		if record := relay.GetRecord(); len(record.Events) > 0 || record.Heartbeats[1].Sequence != 2 {
			t.Errorf("the relay has %d events and the heartbeats %+v, expected one skipped number", len(record.Events), record.Heartbeats)
		}
		if info, err := os.Stat(runPath); err != nil || info.ModTime().Unix() != 1 {
			t.Errorf("the run file has changed: %v", err)
		}
	}
}

// A further heartbeat would show load in the sequence numbers.
func TestBurstBeyondTheBufferIsOneFrame(t *testing.T) {
	relay := streamtest.StartRelay(t, streamtest.Behavior{})
	c := openClient(t, relay, Options{Now: new(testClock).getTime, BufferBytes: 65 << 20, BlockTimeout: time.Minute})
	events := slices.Repeat([]string{largeEvent}, 2400)
	sendEvents(t, c, events...)
	assert.RequireNoError(t, c.Close(t.Context()))
	record := relay.GetRecord()
	record.ExpectComplete(t, events...)
	if len(record.Heartbeats) != 2 {
		t.Errorf("the heartbeats are %+v, expected one frame", record.Heartbeats)
	}
}

func TestStreamedFrameIsLostWholeWithItsConnection(t *testing.T) {
	t.Parallel()
	relay := streamtest.StartRelay(t, streamtest.Behavior{})
	clock := &testClock{}
	c := openClient(t, relay, Options{Now: clock.getTime, BufferBytes: MinBufferBytes, BlockTimeout: time.Minute})
	relay.WaitUntil(func(record streamtest.Record) bool { return len(record.Heartbeats) > 0 })
	events := slices.Repeat([]string{largeEvent}, 20)
	sendEvents(t, c, events...)
	relay.Start(streamtest.Behavior{})
	relay.WaitUntil(func(record streamtest.Record) bool { return len(record.Hellos) > 1 })
	for _, frame := range [][]string{{firstEvent}, events} {
		clock.stepBy(time.Second)
		sendEvents(t, c, frame...)
	}
	_ = c.Close(t.Context()) // This relay acknowledges missing frames too.
	if record := relay.GetRecord(); record.BreakCount != 1 || !slices.Equal(record.Events, events) {
		t.Errorf("the chain has %d breaks and %d events, expected 1 break and the last frame", record.BreakCount, len(record.Events))
	}
}

func TestFullBufferWaitsOnlyWhileTheRelayIsReading(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		clientSide, relaySide := net.Pipe()
		clock := &testClock{}
		dial := func(context.Context, string) (net.Conn, error) { return clientSide, nil }
		c := openClient(t, streamtest.NewRelay(t), Options{Dial: dial, Now: clock.getTime, BufferBytes: MinBufferBytes, ConnectTimeout: 1})
		go func() {
			reader := bufio.NewReader(relaySide)
			_, _ = reader.ReadBytes('\n') // Receipts omit the hello.
			for range 40 {
				line, _ := reader.ReadBytes('\n')
				time.Sleep(10 * time.Millisecond)
				_, _ = relaySide.Write(stream.Append(nil, stream.Received(len(line))))
			}
		}()
		for index := range 40 {
			clock.stepBy(time.Second)
			sendEvents(t, c, largeEvent)
			if hasLoss := c.GetStatus().HasLoss; index == 20 && hasLoss || index == 39 && !hasLoss {
				t.Errorf("HasLoss is %t after %d events, and the relay reads 19", hasLoss, index+1)
			}
		}
	})
}

func TestBlockingModeWaitsForTheRelay(t *testing.T) {
	t.Parallel()
	relay := streamtest.StartRelay(t, streamtest.Behavior{})
	c := openClient(t, relay, Options{BufferBytes: MinBufferBytes, BlockTimeout: time.Minute})
	events := slices.Repeat([]string{largeEvent}, 10)
	sendEvents(t, c, events...)
	assert.RequireNoError(t, c.Close(t.Context()))
	relay.GetRecord().ExpectComplete(t, events...)
}

func TestBlockTimeoutRestartsWithEachRejection(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := openClient(t, streamtest.NewRelay(t), Options{BufferBytes: MinBufferBytes, BlockTimeout: 2 * time.Second, Dial: failDial})
		sendEvents(t, c, largeEvent, largeEvent, largeEvent, largeEvent)
		time.AfterFunc(time.Second, func() { c.runLocked(func() { c.rejectionToken++ }) })
		blockedAt := time.Now()
		_, err := c.Send([]byte(largeEvent))
		expectWrapped(t, err, ErrBlockTimeout)
		if simulatedWait := time.Since(blockedAt); simulatedWait != 4*time.Second {
			t.Errorf("Send has waited for %v, expected 4s", simulatedWait)
		}
	})
}

// A proven limit: a discarded frame excludes the relay, and the result names it.
func TestLossInAnOutageAtTwoEventRates(t *testing.T) {
	t.Parallel()
	var hasLoss [2]bool
	for index, eventCount := range []int{1, 10} {
		c := openClient(t, streamtest.NewRelay(t), Options{BufferBytes: MinBufferBytes})
		for range eventCount {
			// An overflow shows in the status.
			_, _ = c.Send([]byte(largeEvent))
		}
		hasLoss[index] = c.GetStatus().HasLoss
	}
	if hasLoss != [2]bool{false, true} {
		t.Errorf("without a relay, a quiet and a busy source have HasLoss %v, expected only the busy one's loss", hasLoss)
	}
}
