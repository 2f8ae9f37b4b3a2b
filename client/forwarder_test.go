package client

import (
	"context"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

// forwardFor calls MarkCaughtUp twice a second, which must not report a lag.
func (s *script) forwardFor(duration time.Duration) {
	s.Helper()
	for range 2 * duration / time.Second {
		time.Sleep(time.Second / 2)
		if s.client.MarkCaughtUp() {
			s.Fatal("MarkCaughtUp reported a lag")
		}
	}
}

func TestForwarderDoesNotLagWhileItWaitsForAPausedRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, _ := net.Pipe()
		source, err := Open("", Options{MaxLag: 2 * time.Second, Dial: func(context.Context, string) (net.Conn, error) { return connection, nil }})
		if err != nil {
			t.Fatal(err)
		}
		defer source.Abort()
		if time.Sleep(time.Second); source.MarkCaughtUp() {
			t.Error("MarkCaughtUp reported a lag a second after Open")
		}
	})
}

func TestForwarderCoversOnlyTheTimeBetweenHeartbeats(t *testing.T) {
	runScript(t, Options{Batch: true, MaxLag: 2 * time.Second}, func(s *script) {
		s.forwardFor(time.Second)
		s.expectLines(`["tick",100]`, `["end",100]`)
		s.client.RecordHeartbeat()
		s.isBatch = false
		s.acceptGoodbye(101, `["tick",101]`, `["goodbye"]`)
		s.forwardFor(2 * time.Second)
		s.expectLines()
		s.client.RecordHeartbeat()
		s.sendEvent("a", 103)
		s.forwardFor(2500 * time.Millisecond)
		s.isBatch = true
		s.acceptGoodbye(105, `["tick",101]`, `["end",102]`, `["tick",103]`, "a", `["goodbye",{"at_ms":103000}]`)
	})
}

func TestForwarderDeclaresItsStallAndBacklogLost(t *testing.T) {
	for _, isBatch := range []bool{false, true} {
		runScript(t, Options{Batch: isBatch, MaxLag: 2 * time.Second}, func(s *script) {
			time.Sleep(time.Minute)
			s.sendEvent("a", 100)
			s.expectLines()
			if !s.client.MarkCaughtUp() {
				s.Fatal("MarkCaughtUp reported no lag")
			}
			_, err := s.client.Send([]byte("b"))
			s.expectError(err, ErrDiscarded)
			s.forwardFor(time.Second)
			s.acceptHello(100, 160)
			s.sendEvent("c", 161)
			s.expectCounts(1, 0, 0, 2)
		})
	}
}

func TestWelcomeMovesNoEventOutOfALostTick(t *testing.T) {
	runScript(t, Options{MaxLag: 2 * time.Second}, func(s *script) {
		time.Sleep(10 * time.Second)
		s.client.MarkCaughtUp()
		s.expectHello(100, 110)
		s.writeReply(tick.Welcome{Next: 111, Counting: true})
		_, err := s.client.Send([]byte("backlog"))
		s.expectError(err, ErrDiscarded)
		s.forwardFor(time.Second)
		s.sendEvent("a", 111)
	})
}

func TestReportLossIsDeclaredInTheNextHello(t *testing.T) {
	runScript(t, Options{}, func(s *script) {
		s.client.ReportLoss()
		s.expectLines("EOF")
		time.Sleep(reconnectInterval)
		s.acceptHello(100, 100)
	})
}

func TestAbortSaysNoGoodbye(t *testing.T) {
	runScript(t, Options{}, func(s *script) {
		s.sendEvent("a", 100)
		s.client.Abort()
		s.expectLines("EOF")
		s.expectCounts(0, 0, 0, 1)
	})
}

func TestBatchWithoutEventsFailsIfItsRoundDoesNotCount(t *testing.T) {
	for isBatch, expected := range map[bool]error{true: ErrUncounted, false: nil} {
		runScript(t, Options{Batch: isBatch}, func(s *script) {
			closed := s.startClose()
			s.writeReply(tick.Bye{Reason: "no coverage"})
			s.expectError(<-closed, expected)
		})
	}
}

func TestEachChangeOfTheUncountedReasonIsReportedWithoutEvents(t *testing.T) {
	var reasons []string
	runScript(t, Options{OnUncounted: func(reason string) { reasons = append(reasons, reason) }}, func(s *script) {
		for index, reason := range []string{"", "conflict", "conflict", "gap", "", ""} {
			time.Sleep(time.Second)
			s.writeReply(tick.Ack{Tick: 100 + int64(index), Counted: reason == "", Reason: reason})
		}
	})
	if expected := []string{"conflict", "gap", ""}; !slices.Equal(reasons, expected) {
		t.Errorf("reasons are %q, expected %q", reasons, expected)
	}
}

func TestIdleForwarderBecomesOptionalOnlyAfterItsOwnCoverageHasEnded(t *testing.T) {
	runScript(t, Options{MaxLag: 2 * time.Second}, func(s *script) {
		s.forwardFor(time.Second)
		s.client.RecordHeartbeat()
		s.expectLines(`["tick",100]`, `["end",100]`)
		s.writeReply(tick.Ack{Tick: 100, Counted: true, Requirement: tick.Required})
		s.client.EndCoverage()
		s.isBatch = true
		s.acceptGoodbye(101, `["tick",101]`, `["goodbye",{"at_ms":101000}]`)
		for index, isOptional := range []bool{false, true} {
			s.forwardFor(time.Second)
			s.writeReply(tick.Ack{Tick: 101 + int64(index), Counted: true, Requirement: tick.Optional})
			if status := s.client.GetStatus(); status.IsOptional != isOptional || status.IsRequired == isOptional {
				s.Errorf("ack %d: status is %+v, expected IsOptional %t", index, status, isOptional)
			}
		}
	})
}

func TestForwarderWithoutHeartbeatsFailsOnlyForAByeThatRevokesARound(t *testing.T) {
	for isRevocation, expectedErr := range map[bool]error{false: nil, true: ErrUncounted} {
		runScript(t, Options{Batch: true, MaxLag: 2 * time.Second}, func(s *script) {
			s.sendEvent("a", 100)
			s.forwardFor(time.Second)
			s.takeLines()
			s.writeReply(tick.Ack{Tick: 100, Counted: true})
			closed := s.startClose()
			s.writeReply(tick.Bye{IsRevocation: isRevocation})
			s.expectError(<-closed, expectedErr)
		})
	}
}
