package tick

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
)

// maxMilliseconds is the last millisecond of MaxTick.
const maxMilliseconds = MaxTick*1000 + 999

// Parse decodes one control line, with or without its newline. It accepts JSON whitespace and
// ignores unknown object fields. Its errors never quote the line, which could hold an event.
func Parse(line []byte) (Message, error) {
	line = bytes.TrimRight(line, "\r\n")
	if tick, ok := matchTick(line, beginPrefix, "]"); ok {
		return Begin(tick), nil
	}
	if tick, ok := matchTick(line, endPrefix, "]"); ok {
		return End(tick), nil
	}
	if tick, ok := matchTick(line, ackPrefix, countedAckSuffix); ok {
		return Ack{Tick: tick, Counted: true}, nil
	}
	return parseJSON(line)
}

// matchTick is the fast path of Parse. It matches prefix, a valid nonzero tick, and suffix.
func matchTick(line []byte, prefix, suffix string) (int64, bool) {
	digits, hasPrefix := bytes.CutPrefix(line, []byte(prefix))
	digits, hasSuffix := bytes.CutSuffix(digits, []byte(suffix))
	if !hasPrefix || !hasSuffix || len(digits) == 0 || digits[0] == '0' {
		return 0, false
	}
	tick, err := strconv.ParseUint(string(digits), 10, 64)
	return int64(tick), err == nil && tick <= MaxTick
}

func parseJSON(line []byte) (Message, error) {
	var elements []json.RawMessage
	var name string
	if json.Unmarshal(line, &elements) != nil || len(elements) == 0 || json.Unmarshal(elements[0], &name) != nil {
		return nil, errors.New("control line is not a JSON array that starts with a message name")
	}
	arguments := elements[1:]
	var m Message
	var err error
	// A required number starts at -1, so that validate reports its absence.
	switch name {
	case "hello":
		m, err = decodeArgument(arguments, Hello{Start: -1, Acknowledged: -1})
	case "welcome":
		m, err = decodeArgument(arguments, Welcome{Next: -1})
	case "tick":
		m, err = decodeArgument(arguments, Begin(-1))
	case "end":
		m, err = decodeArgument(arguments, End(-1))
	case "received":
		m, err = decodeArgument(arguments, Received(-1))
	case "ack":
		m, err = decodeArgument(arguments, Ack{Tick: -1})
	case "error":
		m, err = decodeArgument(arguments, EventError{Tick: -1, Line: -1})
	case "warning":
		m, err = decodeArgument(arguments, Warning{Tick: -1, Line: -1})
	case "bye":
		m, err = decodeArgument(arguments, Bye{})
	case "refused":
		m, err = decodeArgument(arguments, Refused{})
	case "goodbye":
		if m = (Goodbye{}); len(arguments) > 0 {
			m, err = decodeArgument(arguments, Goodbye{})
		}
	default:
		return nil, errors.New("control line has an unknown message name")
	}
	if err != nil {
		return nil, fmt.Errorf("%s line: %w", name, err)
	}
	return m, nil
}

// decodeArgument decodes the only element of arguments over the initial value m.
func decodeArgument[M Message](arguments []json.RawMessage, m M) (Message, error) {
	if len(arguments) != 1 {
		return nil, fmt.Errorf("argument count is %d, expected 1", len(arguments))
	}
	if string(arguments[0]) == "null" || json.Unmarshal(arguments[0], &m) != nil {
		return nil, errors.New("the argument or one of its fields has the wrong JSON type")
	}
	return m, validate(m)
}

func validate(m Message) error {
	switch m := m.(type) {
	case Hello:
		if len(m.Source) == 0 || len(m.Source) > MaxSourceBytes {
			return fmt.Errorf("source has %d bytes, expected 1 to %d", len(m.Source), MaxSourceBytes)
		}
		for _, stall := range append(m.EarlierStalls[:], m.Stall) {
			err := cmp.Or(checkRange("stall.first", stall.First, MaxTick), checkRange("stall.last", stall.Last, MaxTick), checkRange("stall.ms", stall.Milliseconds, maxMilliseconds))
			if err != nil {
				return err
			}
		}
		return cmp.Or(
			checkRange("start", m.Start, MaxTick), checkRange("acknowledged", m.Acknowledged, MaxTick), checkRange("lost_from", m.LostFrom, MaxTick),
			checkRange("received", m.Received, MaxTick),
			checkRange("start_ms", m.StartMilliseconds, maxMilliseconds), checkRange("stepped_at_ms", m.SteppedAtMilliseconds, maxMilliseconds),
			checkRange("now_ms", m.NowMilliseconds, maxMilliseconds), checkRange("stop_timeout_ms", m.StopTimeoutMilliseconds, maxMilliseconds),
		)
	case Goodbye:
		return cmp.Or(checkRange("at_ms", m.AtMilliseconds, maxMilliseconds), checkRange("stepped_at_ms", m.SteppedAtMilliseconds, maxMilliseconds))
	case Welcome:
		return checkRange("next", m.Next, MaxTick)
	case Begin:
		return checkRange("tick", int64(m), MaxTick)
	case End:
		return checkRange("tick", int64(m), MaxTick)
	case Received:
		return checkRange("tick", int64(m), MaxTick)
	case Ack:
		return checkRange("tick", m.Tick, MaxTick)
	case Warning:
		return validate(EventError(m))
	case EventError:
		if err := checkRange("line", int64(m.Line), math.MaxInt); err != nil {
			return err
		}
		return checkRange("tick", m.Tick, MaxTick)
	}
	return nil
}

func checkRange(field string, value, limit int64) error {
	if value < 0 || value > limit {
		return fmt.Errorf("%s is missing or outside 0 to %d", field, limit)
	}
	return nil
}
