package event

import (
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/measurement"
)

func TestMisspelledTypeGetsWarningThatQuotesOnlyTheMeasurement(t *testing.T) {
	state := newTestState(measurement.Default())
	expected := []string{`an event's type resembles "exit_stream", but no statistic uses it, so the event adds nothing`}
	for eventType, isWarned := range map[string]bool{
		"exit_streams": true, "exit_strem": true, "exit_straem": true, "exit-stream": true, "exitStream": true, "EXIT_STREAM": true,
		" exit_stream": true, "exit_circuit": false, "exit_stream_end": false, "dir_stream": false, "exit": false, "": false,
	} {
		var causes []string
		err := state.classifier.CountEvent([]byte(`{"type":"`+eventType+`"}`), state.counters, state.touched, func(cause string) {
			causes = append(causes, cause)
		})
		if err != nil || (isWarned && !slices.Equal(causes, expected)) || (!isWarned && causes != nil) {
			t.Errorf("type %q: error is %v and warnings are %q, expected a warning: %v", eventType, err, causes, isWarned)
		}
	}
}
