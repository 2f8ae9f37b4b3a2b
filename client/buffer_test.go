package client

import (
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

// largeEvent fits twice in MinBufferBytes.
var largeEvent = strings.Repeat("x", 50<<10)

func TestRetentionDiscardsAndZeroesTheOldestTick(t *testing.T) {
	runScript(t, Options{Retention: 10 * time.Second}, func(s *script) {
		s.stopRelay()
		s.sendEvent("a", 100)
		s.client.mutex.Lock()
		memory := s.client.streams[0].batches[0].chunks[0]
		s.client.mutex.Unlock()
		if memory[0] != 'a' {
			s.Fatal("the chunk does not hold the event")
		}
		time.Sleep(5 * time.Second)
		s.sendEvent("b", 105)
		time.Sleep(5 * time.Second)
		s.startRelay()
		s.acceptHello(100, 100)
		s.expectLines(`["tick",101]`, `["end",104]`, `["tick",105]`, "b", `["end",109]`)
		s.expectCounts(1, 0, 0, 1)
		if *memory != (chunk{}) {
			s.Error("the released chunk was not zeroed")
		}
	})
}

func TestGapAfterOutageDoesNotDependOnEvents(t *testing.T) {
	for outage, expectedAcknowledged := range map[time.Duration]int64{9 * time.Second: 99, 10 * time.Second: 100, time.Minute: 150} {
		for _, eventCount := range []int{0, 1, 1000} {
			runScript(t, Options{Retention: 10 * time.Second}, func(s *script) {
				s.stopRelay()
				time.Sleep(time.Second / 2)
				for range eventCount {
					s.sendEvent("a", 100)
				}
				time.Sleep(outage - time.Second/2)
				s.startRelay()
				s.expectHello(100, expectedAcknowledged)
			})
		}
	}
}

func TestRetentionCountsFromStartOfTick(t *testing.T) {
	runScript(t, Options{Retention: 10 * time.Second}, func(s *script) {
		s.stopRelay()
		time.Sleep(time.Second / 2)
		s.clockOffset.Add(int64(900 * time.Millisecond)) // The event precedes the client's timer, and begins tick 101.
		s.sendEvent("a", 101)
		time.Sleep(9600 * time.Millisecond)
		s.startRelay()
		s.expectHello(100, 101)
	})
}

func TestExpiredEmptyTicksKeepConnectionAndEarlierAcknowledgment(t *testing.T) {
	runScript(t, Options{Retention: 2 * time.Second}, func(s *script) {
		s.sendEvent("a", 100)
		time.Sleep(time.Minute)
		s.writeReply(tick.Ack{Tick: 100, Counted: true})
		s.expectCounts(0, 1, 0, 0)
		if dialCount := s.dialCount.Load(); dialCount != 1 {
			s.Errorf("dialCount is %d, expected 1", dialCount)
		}
	})
}

func TestSentTickIsCountedAfterItLeavesTheBuffer(t *testing.T) {
	runScript(t, Options{BufferBytes: MinBufferBytes}, func(s *script) {
		for index := range int64(3) {
			s.sendEvent(largeEvent, 100+index)
			time.Sleep(time.Second)
		}
		s.writeReply(tick.Ack{Tick: 100, Counted: true})
		s.expectCounts(2, 1, 0, 0)
		s.sendEvent(largeEvent, 103)
		s.stopRelay()
		s.expectCounts(2, 1, 0, 1)
		s.startRelay()
		s.acceptHello(100, 101)
	})
}

func TestOverflowingTickIsNeverClosed(t *testing.T) {
	runScript(t, Options{BufferBytes: MinBufferBytes}, func(s *script) {
		s.sendEvent(largeEvent, 100)
		s.sendEvent(largeEvent, 100)
		s.expectLines(`["tick",100]`, largeEvent, largeEvent)
		_, err := s.client.Send([]byte(largeEvent))
		s.expectError(err, ErrDiscarded)
		closed := s.startClose()
		s.expectLines("EOF")
		time.Sleep(reconnectInterval)
		s.acceptHello(100, 100)
		s.expectLines(`["tick",101]`, `["goodbye",{"at_ms":100000}]`)
		s.writeReply(tick.Bye{Counted: true})
		s.expectError(<-closed, ErrDiscarded)
		s.expectCounts(0, 0, 0, 3)
	})
}

func TestBlockingModeWaitsForAnAcknowledgment(t *testing.T) {
	runScript(t, Options{BufferBytes: MinBufferBytes, BlockTimeout: 5 * time.Second}, func(s *script) {
		s.sendEvent(largeEvent, 100)
		s.sendEvent(largeEvent, 100)
		time.Sleep(5 * time.Second)
		time.AfterFunc(2*time.Second, func() {
			_, _ = s.getConnection().Write(tick.Append(nil, tick.Ack{Tick: 100, Counted: true}))
		})
		s.sendEvent(largeEvent, 107)
		s.expectCounts(1, 2, 0, 0)
	})
}
