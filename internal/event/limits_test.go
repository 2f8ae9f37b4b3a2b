package event

import (
	"errors"
	"maps"
	"slices"
	"strings"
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
		countLine(`{"type":"s","p":80,"r":281474976710656}`, nil)
	}
	countLine(`{"type":"s","p":80,"r":281474976710656}`, errCounterOverflow)
	countLine(`{"type":"s","p":80,"r":281474976710655}`, nil)
	countLine(`{"type":"s","p":81,"r":5}`, nil)
	expected := totals{"n": acceptedCount + 2, "bytes/web": 1<<63 - 1, "bytes/x": 5, "rejected_events": 1}
	if !maps.Equal(state.getTotals(), expected) {
		t.Errorf("totals are %v, expected %v", state.getTotals(), expected)
	}
}

func TestAbsentFieldGetsWarning(t *testing.T) {
	state := newTestState(parseMeasurement(t, testTOML))
	for line, expected := range map[string][]string{
		`{"type":"s","p":80,"r":1,"W":2}`:      {`s event: field "w"`},
		`{"type":"s"}`:                         {`s event: field "r"`, `s event: field "w"`, `s event: field "p"`},
		`{"type":"h"}`:                         {`h event: field "r"`},
		`{"type":"g"}`:                         {`g event: field "c"`},
		`{"type":"s","p":null,"r":1,"w":null}`: nil,
		`{"type":"v"}`:                         {`v event: field "p"`},
		`{"type":"s","w":-1}`:                  nil,
	} {
		var fields []string
		_ = state.classifier.CountEvent([]byte(line), state.counters, state.touched, func(cause string) {
			field, _, _ := strings.Cut(cause, " is missing")
			fields = append(fields, field)
		})
		if !slices.Equal(fields, expected) {
			t.Errorf("%s: warnings name %q, expected %q", line, fields, expected)
		}
	}
}
