package client

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

// answerGoodbye acknowledges tick 100 and sends the bye.
func (s *script) answerGoodbye(isAckCounted bool, bye tick.Bye) {
	s.writeReply(tick.Ack{Tick: 100, Counted: isAckCounted})
	s.writeReply(bye)
}

func TestBatchJobRepeatsItsGoodbyeWhileItsRoundIsUndecided(t *testing.T) {
	for name, test := range map[string]struct {
		answerLastGoodbye func(*script)
		expected          error
	}{
		"daemon returns": {func(s *script) { s.answerGoodbye(true, tick.Bye{Counted: true}) }, nil},
		"round is lost":  {func(s *script) { s.answerGoodbye(false, tick.Bye{}) }, ErrUncounted},
		"revocation":     {func(s *script) { s.answerGoodbye(true, tick.Bye{IsRevocation: true}) }, ErrUncounted},
		"timeout":        {func(*script) {}, ErrNoBye},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, Options{Batch: true}, func(s *script) {
				s.sendEvent("a", 100)
				closed := s.startClose()
				s.expectLines(`["tick",100]`, "a", `["goodbye"]`)
				for range 2 {
					s.answerGoodbye(true, tick.Bye{Reason: "needs a daemon"})
					s.expectLines("EOF")
					time.Sleep(reconnectInterval)
					lines := s.takeLines()
					if len(lines) != 2 || lines[1] != `["goodbye"]` {
						s.Fatalf("received %q, expected a hello and a goodbye", lines)
					}
					s.appendLine(lines[0])
					s.received = 100
					s.acceptHello(100, 99)
				}
				test.answerLastGoodbye(s)
				err := <-closed
				if s.expectError(err, test.expected); errors.Is(err, ErrNoBye) && (errors.Is(err, ErrUncounted) || !strings.Contains(err.Error(), "needs a daemon")) {
					s.Errorf("error is %v, expected only the bye's condition", err)
				}
			})
		})
	}
}

func TestForwarderWithoutADaemonDoesNotRepeatItsGoodbye(t *testing.T) {
	runScript(t, Options{Batch: true, MaxLag: time.Hour}, func(s *script) {
		closed := s.startClose()
		s.answerGoodbye(true, tick.Bye{Reason: "needs a daemon"})
		s.expectError(<-closed, nil)
	})
}
