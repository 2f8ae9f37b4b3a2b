package event

import (
	"errors"
	"maps"
	"testing"
)

func TestEventThatWouldOverflowCounterIsRejected(t *testing.T) {
	const acceptedCount = 1<<15 - 1
	state := newTestState(parseMeasurement(t, testTOML))
	countLine := func(line string, expected error) {
		if err := state.countEvent([]byte(line)); !errors.Is(err, expected) {
			t.Fatalf("%s: error is %v, expected %v", line, err, expected)
		}
	}
	for range acceptedCount {
		countLine(`{"type":"s","p":80,"r":281474976710656,"w":0}`, nil)
	}
	countLine(`{"type":"s","p":80,"r":281474976710656,"w":0}`, errCounterOverflow)
	countLine(`{"type":"s","p":80,"r":281474976710655,"w":0}`, nil)
	countLine(`{"type":"s","p":81,"r":5,"w":0}`, nil)
	expected := totals{"n": acceptedCount + 2, "bytes/web": 1<<63 - 1, "bytes/x": 5, "rejected_events": 1}
	if !maps.Equal(state.getTotals(), expected) {
		t.Errorf("totals are %v, expected %v", state.getTotals(), expected)
	}
}
