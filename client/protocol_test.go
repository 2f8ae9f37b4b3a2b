package client

import (
	"context"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

func TestTicksCloseAtTheBoundary(t *testing.T) {
	runScript(t, Options{}, func(s *script) {
		s.sendEvent("a", 100)
		time.Sleep(time.Second - time.Nanosecond)
		s.sendEvent("b", 100)
		time.Sleep(time.Nanosecond)
		s.expectLines(`["tick",100]`, "a", "b", `["end",100]`)
		s.sendEvent("c", 101)
		s.writeReply(tick.Ack{Tick: 100, Counted: true})
		s.expectCounts(1, 2, 0, 0)

		closed := s.startClose()
		s.expectLines(`["tick",101]`, "c", `["goodbye",{"at_ms":101000}]`)
		s.writeReply(tick.Bye{Counted: true})
		s.expectError(<-closed, nil)
		s.expectCounts(0, 3, 0, 0)
		_, err := s.client.SendExitCircuit()
		s.expectError(err, ErrClosed)
	})
}

func TestIdleSourceWritesOnceASecond(t *testing.T) {
	runScript(t, Options{}, func(s *script) {
		s.writeCount.Store(0)
		time.Sleep(2 * time.Second)
		s.expectLines(`["tick",100]`, `["end",100]`, `["tick",101]`, `["end",101]`)
		if count := s.writeCount.Load(); count != 2 {
			s.Errorf("write count is %d, expected 2", count)
		}
	})
}

func TestWritesBelowFlushBytesDoNotDependOnEvents(t *testing.T) {
	runScript(t, Options{}, func(s *script) {
		s.writeCount.Store(0)
		for index := range int64(2000) {
			s.sendEvent("a", 100+index/1000)
			time.Sleep(time.Millisecond)
		}
		if lineCount, writeCount := len(s.takeLines()), s.writeCount.Load(); lineCount != 2004 || writeCount != 2 {
			s.Errorf("lineCount is %d and writeCount is %d, expected 2004 and 2", lineCount, writeCount)
		}
	})
}

func TestOpenTickIsWrittenAfterEachFlushBytes(t *testing.T) {
	runScript(t, Options{}, func(s *script) {
		line := strings.Repeat("x", flushBytes-1)
		s.sendEvent(line, 100)
		s.expectLines(`["tick",100]`, line)
		s.sendEvent("a", 100)
		s.expectLines()
		s.sendEvent(line, 100)
		s.expectLines("a", line)
		time.Sleep(time.Second)
		s.expectLines(`["end",100]`)
	})
}

func TestEveryLineIsOneEventLine(t *testing.T) {
	runScript(t, Options{}, func(s *script) {
		long := strings.Repeat("x", 3*tick.MaxLineBytes)
		for _, line := range []string{`["goodbye"]`, "{\n[\"end\",200]\n", "", long} {
			s.sendEvent(line, 100)
		}
		s.expectLines(`["tick",100]`, ` ["goodbye"]`, "{\t[\"end\",200]", " ", long[:tick.MaxLineBytes+2])
	})
}

func TestTypedEvents(t *testing.T) {
	runScript(t, Options{}, func(s *script) {
		_, _ = s.client.SendExitStream(443, 1234, 567)
		_, _ = s.client.SendExitCircuit()
		_, _ = s.client.SendGuardCircuit()
		_, _ = s.client.SendGuardConnection(netip.MustParseAddr(`fe80::1%"`))
		if _, err := s.client.SendGuardConnection(netip.Addr{}); err == nil {
			s.Error("the zero address was accepted")
		}
		time.Sleep(time.Second)
		s.expectLines(`["tick",100]`, `{"type":"exit_stream","port":443,"bytes_read":1234,"bytes_written":567}`,
			`{"type":"exit_circuit"}`, `{"type":"guard_circuit"}`, `{"type":"guard_connection","client":"fe80::1"}`, `["end",100]`)
	})
}

func TestReconnectResendsUnacknowledgedTicks(t *testing.T) {
	var rejections []Rejection
	runScript(t, Options{OnRejected: func(r Rejection) { rejections = append(rejections, r) }}, func(s *script) {
		s.sendEvent("a", 100)
		time.Sleep(time.Second)
		s.sendEvent("b", 101)
		s.sendEvent("c", 101)
		time.Sleep(time.Second)
		s.writeReply(tick.Ack{Tick: 100, Counted: true})
		s.writeReply(tick.EventError{Tick: 101, Line: 1, Cause: "first"})
		s.stopRelay()
		s.dialCount.Store(0)
		time.Sleep(10 * time.Second)
		s.sendEvent("d", 112)
		s.startRelay()
		s.acceptHello(100, 100)
		if count := s.dialCount.Load(); count != 41 {
			s.Errorf("dial count is %d in 10.25 s, expected 41", count)
		}
		s.expectLines(`["tick",101]`, "b", "c", `["end",111]`)
		time.Sleep(time.Second)
		s.expectLines(`["tick",112]`, "d", `["end",112]`)
		s.writeReply(tick.EventError{Tick: 101, Line: 1, Cause: "first"})
		s.writeReply(tick.EventError{Tick: 112, Line: 0, Cause: "second"})
		if expected := []Rejection{{101, 2, "first"}, {112, 3, "second"}}; !slices.Equal(rejections, expected) {
			s.Errorf("rejections are %v, expected %v", rejections, expected)
		}
	})
}

func TestWelcomeMovesOnlyLaterEvents(t *testing.T) {
	runScript(t, Options{}, func(s *script) {
		s.stopRelay()
		s.sendEvent("a", 100)
		s.startRelay()
		s.expectHello(100, 99)
		s.writeReply(tick.Welcome{Next: 500, Counting: true})
		s.sendEvent("b", 500)
		time.Sleep(5 * time.Second)
		s.expectLines(`["tick",100]`, "a", `["end",499]`)
		time.Sleep(396 * time.Second)
		s.expectLines(`["tick",500]`, "b", `["end",500]`)
	})
}

func TestCloseResendsGoodbyeAndReportsUncountedEvents(t *testing.T) {
	runScript(t, Options{}, func(s *script) {
		s.sendEvent("a", 100)
		closed := s.startClose()
		s.stopRelay()
		time.Sleep(5 * time.Second)
		s.startRelay()
		s.acceptHello(100, 99)
		s.expectLines(`["tick",100]`, "a", `["goodbye",{"at_ms":100000}]`)
		s.writeReply(tick.Bye{Reason: "no round"})
		s.expectError(<-closed, ErrUncounted)
		s.expectCounts(0, 0, 1, 0)
	})
}

func TestCloseTimesOutWithoutBye(t *testing.T) {
	runScript(t, Options{}, func(s *script) {
		s.sendEvent("a", 100)
		s.writeReply(tick.Ack{Tick: 100, Counted: true}) // Invalid: the tick is open.
		err := <-s.startClose()
		s.expectError(err, context.DeadlineExceeded)
		s.expectError(err, ErrDiscarded)
	})
}

func TestRefusal(t *testing.T) {
	runScript(t, Options{}, func(s *script) {
		s.sendEvent("a", 100)
		s.writeReply(tick.Refused{Cause: "busy", Retry: true})
		time.Sleep(reconnectInterval)
		s.expectHello(100, 99)
		s.writeReply(tick.Refused{Cause: "unsupported version"})
		_, err := s.client.SendExitCircuit()
		s.expectError(err, ErrRefused)
		s.expectError(<-s.startClose(), ErrRefused)
		s.expectCounts(0, 0, 0, 1)
	})
}

func TestWarningIsReportedOncePerCauseAndIsNoRejection(t *testing.T) {
	var warnings []Warning
	runScript(t, Options{OnWarning: func(w Warning) { warnings = append(warnings, w) }}, func(s *script) {
		s.sendEvent("a", 100)
		time.Sleep(time.Second)
		s.sendEvent("b", 101)
		s.writeReply(tick.Warning{Tick: 100, Line: 0, Cause: "first"})
		s.writeReply(tick.Warning{Tick: 101, Line: 0, Cause: "first"})
		s.writeReply(tick.Warning{Tick: 101, Line: 0, Cause: "second"})
		expected := []Warning{{100, 0, "first"}, {101, 1, "second"}}
		if status := s.client.GetStatus(); !slices.Equal(warnings, expected) || status.RejectedCount != 0 || !status.Connected {
			s.Errorf("warnings are %v and status is %+v, expected %v, a connection and no rejection", warnings, status, expected)
		}
	})
}
