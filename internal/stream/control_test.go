package stream

import (
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

var encodings = map[string]Message{
	`["hello",{"version":2,"warnings":true,"stop_timeout_ms":3000}]`: Hello{Version: 2, Warnings: true, StopTimeoutMilliseconds: 3000},
	`["hello",{"version":2,"batch":true,"batch_id":"a"}]`:            Hello{Version: 2, Batch: true, BatchID: "a"},
	`["welcome",{"counting":true,"reason":""}]`:                      Welcome{Counting: true},
	`["received",170]`: Received(170),
	`["ack",{"run":"a","sequence":1,"counted":true,"reason":""}]`: Ack{Run: "a", Sequence: 1, Counted: true},
	`["error",{"sequence":1,"line":2,"cause":"c"}]`:               EventError{Sequence: 1, Line: 2, Cause: "c"},
	`["warning",{"sequence":1,"line":2,"cause":"c"}]`:             Warning{Sequence: 1, Line: 2, Cause: "c"},
	`["refused",{"cause":"c","retry":true}]`:                      Refused{Cause: "c", Retry: true},
	`["commit"]`:                                                  Commit{},
	`["outcome",{"state":"committed"}]`:                           Outcome{State: Committed},
}

func TestEncodings(t *testing.T) {
	for line, message := range encodings {
		if actual := string(Append(nil, message)); actual != line+"\n" {
			t.Errorf("%+v encodes as %s, expected %s", message, actual, line)
		}
		if parsed, err := Parse([]byte(strings.ReplaceAll(line, ",", " , ") + "\r\n")); err != nil || parsed != message {
			t.Errorf("%s parses as %+v with the error %v", line, parsed, err)
		}
	}
}

func TestParseRejectsInvalidLines(t *testing.T) {
	for line, expected := range map[string]string{
		`[`: "not a JSON array", `[]`: "not a JSON array", `[1]`: "not a JSON array", `["tick",5]`: "unknown message name",
		`["hello"]`: "argument count is 0", `["commit",1]`: "argument count is 1", `["hello",null]`: "wrong JSON type",
		`["received",1.5]`: "wrong JSON type", `["received",-1]`: "outside 0 to", `["warning",{"line":-1}]`: "outside 0 to",
	} {
		_, err := Parse([]byte(line))
		assert.ExpectError(t, err, expected)
	}
}

func FuzzParse(f *testing.F) {
	for line := range encodings {
		f.Add([]byte(line))
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		if message, err := Parse(line); err == nil {
			if again, err := Parse(Append(nil, message)); err != nil || again != message {
				t.Errorf("%+v is %+v after encoding, with the error %v", message, again, err)
			}
		}
	})
}
