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

// ParseReply is Parse for a line of the relay, and zeroes line. It returns the value of a Received and the Line of an
// EventError or Warning as number, and leaves them 0 in the message.
func ParseReply(line []byte) (m Message, number int64, err error) {
	defer clear(line)
	rest, hasNumber := bytes.CutPrefix(line, []byte(receivedPrefix))
	if !hasNumber {
		// A quotation mark within a string is escaped, so this is a key.
		_, rest, hasNumber = bytes.Cut(line, []byte(lineKey))
	}
	if digits := rest[:len(rest)-len(bytes.TrimLeft(rest, "0123456789"))]; hasNumber {
		if number, hasNumber = parseNumber(digits, MaxNumber); hasNumber {
			// The text keeps neither the number nor its length.
			rest[0] = '0'
			line = line[:len(line)-len(rest)+1+copy(rest[1:], rest[len(digits):])]
		}
	}
	m, err = Parse(line)
	switch m := m.(type) {
	case Received:
		return Received(0), number + int64(m), err
	case EventError:
		return EventError{Sequence: m.Sequence, Cause: m.Cause}, number + m.Line, err
	case Warning:
		return Warning{Sequence: m.Sequence, Cause: m.Cause}, number + m.Line, err
	}
	return m, 0, err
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
