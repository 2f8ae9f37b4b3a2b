package client

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/tick"
)

// captureLog returns the entries, without their times, that slog's default logger gets during body.
func captureLog(body func()) string {
	var output strings.Builder
	defer log.SetOutput(log.Writer())
	defer log.SetFlags(log.Flags())
	log.SetOutput(&output)
	log.SetFlags(0)
	body()
	return output.String()
}

func TestDefaultOptionsLogEachCauseOnce(t *testing.T) {
	output := captureLog(func() {
		runScript(t, Options{}, func(s *script) {
			for line := range 3 {
				s.writeReply(tick.Warning{Tick: 100, Line: line, Cause: "a field is missing"})
				s.writeReply(tick.EventError{Tick: 100, Line: line, Cause: fmt.Sprintf("invalid JSON at byte %d", line)})
			}
		})
	})
	expected := `WARN kalcount: an event does not match the measurement cause="a field is missing"
WARN kalcount: the relay rejected an event cause="invalid JSON"
`
	if output != expected {
		t.Errorf("log is %q, expected %q", output, expected)
	}
}

func TestDefaultLogIsBoundedAndCallbacksReplaceIt(t *testing.T) {
	for expectedCount, options := range map[int]Options{
		maxLoggedCauseCount: {},
		0:                   {OnWarning: func(Warning) {}, OnRejected: func(Rejection) {}},
	} {
		output := captureLog(func() {
			runScript(t, options, func(s *script) {
				for line := range maxLoggedCauseCount {
					s.writeReply(tick.Warning{Tick: 100, Line: line, Cause: fmt.Sprint("warning ", line)})
					s.writeReply(tick.EventError{Tick: 100, Line: line, Cause: fmt.Sprint("rejection ", line)})
				}
			})
		})
		if count := strings.Count(output, "\n"); count != expectedCount {
			t.Errorf("log has %d entries, expected %d", count, expectedCount)
		}
	}
}

func TestEachOutageIsLoggedOnceWithOrWithoutEvents(t *testing.T) {
	expected := strings.Repeat(`WARN kalcount: cannot connect to the relay cause="the relay is unreachable: connection refused"
INFO kalcount: connected to the relay
`, 2)
	for _, eventCount := range []int{0, 1000} {
		output := captureLog(func() {
			runScript(t, Options{}, func(s *script) {
				for outageIndex := range int64(2) {
					s.stopRelay()
					for range eventCount {
						s.sendEvent("a", 100+60*outageIndex)
					}
					time.Sleep(time.Minute)
					s.startRelay()
					s.acceptHello(100, 99)
				}
			})
		})
		if output != expected {
			t.Errorf("eventCount %d: log is %q, expected %q", eventCount, output, expected)
		}
	}
}

// blockedWriter blocks until it is closed.
type blockedWriter chan struct{}

func (w blockedWriter) Write(data []byte) (int, error) {
	<-w
	return len(data), nil
}

func TestBlockedLogDelaysNeitherAReconnectionNorClose(t *testing.T) {
	defer log.SetOutput(log.Writer())
	runScript(t, Options{}, func(s *script) {
		output := make(blockedWriter)
		defer close(output)
		log.SetOutput(output)
		s.stopRelay()
		time.Sleep(time.Second)
		s.startRelay()
		s.acceptHello(100, 99)
		closed := s.startClose()
		s.writeReply(tick.Bye{Counted: true})
		s.expectError(<-closed, nil)
	})
}

func TestOpenLogsAbsentOrUnresponsiveRelay(t *testing.T) {
	for cause, dialError := range map[string]error{"the relay is unreachable: no socket": errors.New("no socket"), "the relay has not answered": nil} {
		output := captureLog(func() {
			synctest.Test(t, func(t *testing.T) {
				source, err := Open("", Options{Dial: func(context.Context, string) (net.Conn, error) {
					connection, _ := net.Pipe()
					return connection, dialError
				}})
				assert.RequireNoError(t, err)
				time.Sleep(time.Minute)
				ctx, cancel := context.WithCancel(t.Context())
				cancel()
				_ = source.Close(ctx) // No relay answers the goodbye.
			})
		})
		if expected := fmt.Sprintf("WARN kalcount: cannot connect to the relay cause=%q\n", cause); output != expected {
			t.Errorf("log is %q, expected %q", output, expected)
		}
	}
}

func TestBufferOverflowIsNotLoggedAsOutage(t *testing.T) {
	output := captureLog(func() {
		runScript(t, Options{BufferBytes: MinBufferBytes}, func(s *script) {
			// The second overflow ends a connection that the relay has not welcomed.
			for overflowingTick := int64(100); overflowingTick < 102; overflowingTick++ {
				s.sendEvent(largeEvent, overflowingTick)
				s.sendEvent(largeEvent, overflowingTick)
				_, err := s.client.Send([]byte(largeEvent))
				s.expectError(err, ErrDiscarded)
				time.Sleep(time.Second)
				s.expectHello(100, overflowingTick)
			}
		})
	})
	if output != "" {
		t.Errorf("log is %q, expected no entry", output)
	}
}
