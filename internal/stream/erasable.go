package stream

import (
	"bytes"
	"encoding/json"
	"slices"
	"strconv"
)

// A frame's size and a line's index show the number of events. The functions of this file keep them out of the heap,
// apart from the caller's buffer. A buffer that must grow is zeroed, because it may have earlier lines.

const (
	maxNumberBytes = len("-9223372036854775808")
	receivedPrefix = `["received",`
	lineKey        = `,"line":`
	// maxKnownCauseCount bounds the memory of a ReplyParser, since a cause can name an offset.
	maxKnownCauseCount = 1024
)

// AppendReceived is Append for Received(byteCount).
func AppendReceived(buffer []byte, byteCount int64) []byte {
	buffer = growErasing(buffer, len(receivedPrefix)+maxNumberBytes+len("]\n"))
	return append(strconv.AppendInt(append(buffer, receivedPrefix...), byteCount, 10), "]\n"...)
}

// AppendEventError is Append for an EventError.
func AppendEventError(buffer []byte, rejection EventError) []byte {
	return appendLineReply(buffer, `["error",{"sequence":`, rejection)
}

// AppendWarning is Append for a Warning.
func AppendWarning(buffer []byte, warning Warning) []byte {
	return appendLineReply(buffer, `["warning",{"sequence":`, EventError(warning))
}

func appendLineReply(buffer []byte, prefix string, reply EventError) []byte {
	const causeKey, suffix = `,"cause":`, "}]\n"
	cause, err := json.Marshal(reply.Cause)
	if err != nil {
		panic(err) // Unreachable for a string.
	}
	buffer = growErasing(buffer, len(prefix)+len(lineKey+causeKey+suffix)+2*maxNumberBytes+len(cause))
	buffer = strconv.AppendInt(append(buffer, prefix...), reply.Sequence, 10)
	buffer = strconv.AppendInt(append(buffer, lineKey...), reply.Line, 10)
	return append(append(append(buffer, causeKey...), cause...), suffix...)
}

func growErasing(buffer []byte, byteCount int) []byte {
	grown := slices.Grow(buffer, byteCount)
	if cap(grown) != cap(buffer) {
		clear(buffer)
	}
	return grown
}

// ReplyNumbers has the value of a Received or the Line of an EventError or Warning as Value, and the Sequence of the last two.
type ReplyNumbers struct{ Value, Sequence int64 }

// ReplyParser allocates nothing for a rejection or warning whose cause it knows, because the number of copies in the heap would be a
// count, and a daemon's heap is never erased. The zero value is ready for use.
type ReplyParser struct {
	// messages has those replies by their lines without numbers.
	messages map[string]Message
}

// ParseReply is Parse for a line of the relay, and zeroes line. It leaves the numbers 0 in the message.
func (p *ReplyParser) ParseReply(line []byte) (m Message, numbers ReplyNumbers, err error) {
	defer clear(line)
	if bytes.HasPrefix(line, []byte(receivedPrefix)) {
		line, numbers.Value = cutNumber(line, receivedPrefix)
	} else if bytes.HasPrefix(line, []byte(`["error"`)) || bytes.HasPrefix(line, []byte(`["warning"`)) {
		// A quotation mark within a string is escaped, so these are keys.
		line, numbers.Value = cutNumber(line, lineKey)
		line, numbers.Sequence = cutNumber(line, `{"sequence":`)
	}
	if m, isKnown := p.messages[string(line)]; isKnown {
		return m, numbers, nil
	}
	m, err = Parse(line)
	var reply EventError
	switch parsed := m.(type) {
	case Received:
		return Received(0), ReplyNumbers{Value: numbers.Value + int64(parsed)}, err
	case EventError:
		reply, m = parsed, EventError{Cause: parsed.Cause}
	case Warning:
		reply, m = EventError(parsed), Warning{Cause: parsed.Cause}
	default:
		return m, ReplyNumbers{}, err
	}
	if p.messages == nil || len(p.messages) == maxKnownCauseCount {
		p.messages = map[string]Message{}
	}
	if reply.Line == 0 && reply.Sequence == 0 {
		p.messages[string(line)] = m
	}
	return m, ReplyNumbers{numbers.Value + reply.Line, numbers.Sequence + reply.Sequence}, nil
}

// cutNumber replaces the number after the first prefix in line by 0, so that the text keeps neither it nor its length.
func cutNumber(line []byte, prefix string) (shortened []byte, number int64) {
	_, rest, _ := bytes.Cut(line, []byte(prefix))
	digits := rest[:len(rest)-len(bytes.TrimLeft(rest, "0123456789"))]
	number, isValid := parseNumber(digits, MaxNumber)
	if !isValid {
		return line, 0
	}
	rest[0] = '0'
	return line[:len(line)-len(rest)+1+copy(rest[1:], rest[len(digits):])], number
}

// parseNumber accepts a JSON integer from 0 to limit, which is at most MaxNumber. Unlike strconv, it never copies digits.
func parseNumber(digits []byte, limit int64) (number int64, isValid bool) {
	if len(digits) == 0 || len(digits) > 1 && digits[0] == '0' {
		return 0, false
	}
	for _, digit := range digits {
		if number = 10*number + int64(digit-'0'); digit-'0' > 9 || number > limit {
			return 0, false
		}
	}
	return number, true
}

// trimSpace removes JSON's white space.
func trimSpace(text []byte) []byte { return bytes.Trim(text, " \t\r\n") }
