package stream

import (
	"bytes"
	"strings"
	"testing"
)

func TestErasableEncodingsEqualTheOthersAndZeroAGrownBuffer(t *testing.T) {
	reply := EventError{Sequence: 7, Line: 90246, Cause: `a "line":1 <b>`}
	for message, appendLine := range map[Message]func([]byte) []byte{
		Received(MaxNumber): func(buffer []byte) []byte { return AppendReceived(buffer, MaxNumber) },
		reply:               func(buffer []byte) []byte { return AppendEventError(buffer, reply) },
		Warning(reply):      func(buffer []byte) []byte { return AppendWarning(buffer, Warning(reply)) },
	} {
		earlier := []byte{'1', '\n'}
		if actual, expected := appendLine(earlier), Append([]byte("1\n"), message); !bytes.Equal(actual, expected) || earlier[0] != 0 {
			t.Errorf("the lines are %q and the old buffer is %q, expected %q and zeros", actual, earlier, expected)
		}
	}
}

func TestParseReplySeparatesTheNumberAndZeroesTheLine(t *testing.T) {
	var parser ReplyParser
	for text, expected := range map[string]struct {
		message Message
		numbers ReplyNumbers
	}{
		`["received",90246]`: {Received(0), ReplyNumbers{90246, 0}},
		`["received",0]`:     {Received(0), ReplyNumbers{}},
		`["error",{"sequence":1,"line":90246,"cause":",\"line\":5"}]`: {EventError{Cause: `,"line":5`}, ReplyNumbers{90246, 1}},
		`["warning",{"sequence":1,"line":2,"cause":"c"}]`:             {Warning{Cause: "c"}, ReplyNumbers{2, 1}},
		`["ack",{"run":"a","sequence":5,"line":3}]`:                   {Ack{Run: "a", Sequence: 5}, ReplyNumbers{}},
		`["received",1.5]`: {}, `["received",01]`: {}, `["received",99999999999999999999]`: {},
	} {
		for _, line := range [][]byte{[]byte(text + "\n"), []byte(strings.Replace(text, ",", " , ", 2)), []byte(text + "\n")} {
			message, numbers, err := parser.ParseReply(line)
			if message != expected.message || numbers != expected.numbers || (err == nil) != (message != nil) || len(bytes.Trim(line, "\x00")) > 0 {
				t.Errorf("%s gives %+v, %d and the error %v, and leaves %q, expected %+v and zeros", text, message, numbers, err, line, expected)
			}
		}
	}
}

func TestLineThatIsNoHeartbeatIsNotCopied(t *testing.T) {
	for _, text := range []string{`["203.0.113.7",{"source":"203.0.113.8"},5]`, `["heartbeat",{"source":"exit{"client":"203.0.113.7","port":1}`} {
		line := []byte(text)
		// The result's own memory is the only allocation.
		if count := testing.AllocsPerRun(10, func() { ParseHeartbeat(line, 0) }); count > 1 {
			t.Errorf("%s causes %v allocations, expected at most 1", text, count)
		}
	}
}
