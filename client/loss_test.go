package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/runfile"
	"github.com/kalvane/kalcount/internal/tick"
	"github.com/kalvane/kalcount/internal/tick/ticktest"
	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestBlockTimeoutIsADeclaredLoss(t *testing.T) {
	runScript(t, Options{BufferBytes: MinBufferBytes, BlockTimeout: 5 * time.Second}, func(s *script) {
		s.sendEvent(largeEvent, 100)
		s.sendEvent(largeEvent, 100)
		_, err := s.client.Send([]byte(largeEvent))
		s.expectError(err, ErrBlockTimeout)
		s.lostFrom = 100
		s.acceptHello(100, 105)
		closed := s.startClose()
		s.writeReply(tick.Bye{Counted: true})
		s.expectError(<-closed, ErrDiscarded)
	})
}

func TestCloseFailsIfTheRoundOfCountedEventsIsLostLater(t *testing.T) {
	for name, test := range map[string]struct {
		uncountedTick int64
		isByeCounted  bool
		hasLoss       bool
		expectedErr   error
	}{
		"before the event": {uncountedTick: 100, isByeCounted: true},
		"after the event":  {uncountedTick: 102, isByeCounted: true, expectedErr: ErrUncounted},
		"at the goodbye":   {expectedErr: ErrUncounted},
		"by the source":    {isByeCounted: true, hasLoss: true, expectedErr: ErrDiscarded},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, Options{}, func(s *script) {
				for current := int64(100); current < 104; current++ {
					if current == 101 {
						s.sendEvent("a", current)
					}
					time.Sleep(time.Second)
					s.takeLines()
					s.writeReply(tick.Ack{Tick: current, Counted: current != test.uncountedTick})
				}
				if test.hasLoss {
					s.client.ReportLoss()
					s.acceptHello(100, 104)
				}
				closed := s.startClose()
				s.writeReply(tick.Bye{Counted: test.isByeCounted})
				s.expectError(<-closed, test.expectedErr)
			})
		})
	}
}

func TestStallBelowMaxLagIsDeclaredAndEndsNoCoverage(t *testing.T) {
	runScript(t, Options{MaxLag: 2 * time.Second}, func(s *script) {
		time.Sleep(1700 * time.Millisecond)
		s.client.RecordHeartbeat()
		s.client.MarkCaughtUp()
		s.stall = tick.Stall{First: 100, Last: 101, Milliseconds: 1700, IsUndated: true}
		s.acceptHello(100, 99)
		s.forwardFor(time.Second)
		s.client.RecordHeartbeat()
		s.expectLines(`["tick",100]`, `["end",101]`)
		s.writeReply(tick.Ack{Tick: 101, Counted: true})
		s.stopRelay()
		s.startRelay()
		s.stall = tick.Stall{}
		s.expectHello(100, 101)
	})
}

func TestForwarderFilesAnEventOfAStallUnderItsOwnTick(t *testing.T) {
	var violation error
	runScript(t, Options{MaxLag: 2 * time.Second}, func(s *script) {
		s.forwardFor(time.Second / 2)
		time.Sleep(400 * time.Millisecond)
		s.client.MarkCaughtUp()
		time.Sleep(400 * time.Millisecond) // The event is written now.
		actual, err := s.client.Send([]byte("a"))
		assert.RequireNoError(t, err)
		if actual != 101 && !s.client.MarkCaughtUp() && !s.client.streams[0].buildHello().Stall.IsUndated {
			violation = fmt.Errorf("an event of tick 101 is in tick %d, without a loss", actual)
		}
	})
	knownissue.ExpectFailure(t, "forwarder-stall-moves-events", violation)
}

func TestWriterExitIsAGapHoweverShort(t *testing.T) {
	runScript(t, Options{MaxLag: 2 * time.Second}, func(s *script) {
		s.client.RecordHeartbeat()
		s.forwardFor(time.Second / 2)
		s.client.EndCoverage()
		s.isBatch = true
		s.acceptGoodbye(100, `["tick",100]`, `["goodbye",{"at_ms":100000}]`)
	})
}

func TestRunIsRecordedUntilTheRelayKnowsIt(t *testing.T) {
	t.Parallel()
	relay := ticktest.StartRelay(t, ticktest.Behavior{})
	relay.Stop()
	directory := runfile.FindDirectory(relay.SocketPath)
	assert.RequireNoError(t, directory.Create(-1))
	expectRunCount := func(expected int) {
		t.Helper()
		if runs, err := directory.ListRuns(); err != nil || len(runs) != expected {
			t.Fatalf("runs are %+v with error %v, expected %d", runs, err, expected)
		}
	}
	openClient(t, relay, Options{Batch: true, ConnectTimeout: time.Minute}).Abort()
	expectRunCount(0)
	assert.RequireNoError(t, openClient(t, relay, Options{Batch: true, MaxLag: time.Hour, ConnectTimeout: time.Minute}).Close(t.Context()))
	expectRunCount(0)
	openClient(t, relay, Options{ConnectTimeout: time.Minute}).Abort()
	expectRunCount(1)
	running := openClient(t, relay, Options{ConnectTimeout: time.Minute})
	expectRunCount(2)
	relay.Start()
	assert.RequireNoError(t, running.Close(t.Context()))
	expectRunCount(1)
}

func TestRunFileThatARelayHasRemovedIsCreatedAgain(t *testing.T) {
	t.Parallel()
	relay := ticktest.StartRelay(t, ticktest.Behavior{})
	relay.Stop()
	directory := runfile.FindDirectory(relay.SocketPath)
	assert.RequireNoError(t, directory.Create(-1))
	defer openClient(t, relay, Options{}).Abort()
	for range 2 {
		relay.WaitUntil(func(ticktest.Record) bool {
			runs, _ := directory.ListRuns() // The timeout shows an error.
			return len(runs) == 1 && directory.RemoveRun(runs[0]) == nil
		})
	}
}

func TestReportLossNamesTheFirstUnacknowledgedTick(t *testing.T) {
	runScript(t, Options{}, func(s *script) {
		time.Sleep(2 * time.Second)
		s.expectLines(`["tick",100]`, `["end",100]`, `["tick",101]`, `["end",101]`)
		s.writeReply(tick.Ack{Tick: 100, Counted: true})
		s.client.ReportLoss()
		time.Sleep(reconnectInterval)
		s.lostFrom = 101
		s.acceptHello(100, 102)
	})
}

func TestBlockTimeoutRestartsWithEachRejection(t *testing.T) {
	options := Options{BufferBytes: MinBufferBytes, BlockTimeout: 5 * time.Second, OnRejected: func(Rejection) {}}
	runScript(t, options, func(s *script) {
		s.sendEvent(largeEvent, 100)
		s.sendEvent(largeEvent, 100)
		result := make(chan error, 1)
		go func() {
			_, err := s.client.Send([]byte(largeEvent))
			result <- err
		}()
		for line := range 2 {
			time.Sleep(4 * time.Second)
			s.writeReply(tick.EventError{Tick: 100, Line: line})
		}
		s.writeReply(tick.Ack{Tick: 100, Counted: true})
		s.expectError(<-result, nil)
	})
}
