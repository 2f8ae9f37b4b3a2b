package client

import (
	"fmt"
	"log"
	"strings"
	"testing"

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
