package stream

import (
	"bytes"
	"reflect"
	"testing"
)

func TestWriterOutputParses(t *testing.T) {
	var writer Writer
	run := Run{Source: "exit@3b6a27bcceb6a42d", ID: "9f2c41d07be3a655", Previous: "03aa7c19e4d2b870", EventTypes: []string{"a,b"}}
	first := writer.AppendStart(nil, run, Stamp{TimeMilliseconds: 1800000000250, Boot: "boot", UptimeMilliseconds: 73250})
	if h, _, isValid := ParseHeartbeat(first[1:], 7); !isValid || !reflect.DeepEqual(h, writer.GetLatestHeartbeat()) {
		t.Errorf("%s parses as %+v, isValid = %v", first, h, isValid)
	}
	events := writer.AppendEvent(nil, []byte("[1,\n2]\n"))
	if !bytes.Equal(events, []byte(" [1,\t2]\n")) {
		t.Errorf("the event line is %q", events)
	}
	last := writer.AppendHeartbeat(nil, Stamp{TimeMilliseconds: 1800000000900, Boot: "boot", UptimeMilliseconds: 73900, IsLast: true})
	if h, _, isValid := ParseHeartbeat(last, UpdateChecksum(0, events)); !isValid || !reflect.DeepEqual(h, writer.GetLatestHeartbeat()) {
		t.Errorf("%s parses as %+v, isValid = %v", last, h, isValid)
	}
	if _, isParsed, isValid := ParseHeartbeat(last, 0); !isParsed || isValid {
		t.Errorf("without its events, isParsed = %v and isValid = %v, expected true and false", isParsed, isValid)
	}
}
