package logfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
)

// maxBraceCount bounds the quadratic search for an event at the end of an invalid line.
const maxBraceCount = 1024

var errIncompleteLine = fmt.Errorf("%w: a writer has left an incomplete line", ErrLinesLost)

// eventStartPattern matches a brace that may begin an event: any that is not closed before a quote or the next one, unlike that of "{main}".
var eventStartPattern = regexp.MustCompile(`\{[^{}"]*([{"]|$)`)

// objectPattern matches an empty object, or the start of one whose first key has any quoting. It does not match a brace that is closed
// before a quote and before the line's end, like that of "{net::io} loaded {config}".
var objectPattern = regexp.MustCompile(`^\s*\{(\s*\}$|"|[^{}:]*:[^{}']*(\}$|[{']))`)

// isTorn reports whether line is what a partial write leaves: the start of an object, or any text with the next writer's event
// appended. Any other invalid line is the relay's to reject.
func isTorn(line []byte) bool {
	if len(line) >= maxLineBytes || json.Valid(line) {
		return false
	}
	isObject := beginsObject(line)
	if isObject && isCutShort(line) {
		return true
	}
	for end, braceCount := len(line), 0; braceCount < maxBraceCount; braceCount++ {
		if end = bytes.LastIndexByte(line[:end], '{'); end <= 0 {
			return false
		}
		if json.Valid(line[end:]) {
			return isObject || parseEventType(line[end:]) != ""
		}
	}
	return isObject
}

// isCutShort reports whether an invalid line that begins with a brace may hold a part of an event's line.
func isCutShort(line []byte) bool {
	if line[len(line)-1] == '}' {
		return errors.Is(json.NewDecoder(bytes.NewReader(line)).Decode(&struct{}{}), io.ErrUnexpectedEOF)
	}
	return eventStartPattern.Match(line)
}

// isEvent reports whether a heartbeat's event_count includes line, which need not be valid.
func isEvent(line []byte) bool {
	return beginsObject(line) && (objectPattern.Match(line) && line[len(line)-1] == '}' || eventStartPattern.Match(line))
}

func beginsObject(line []byte) bool { return bytes.HasPrefix(bytes.TrimLeft(line, " \t"), []byte("{")) }

// parseEventType returns "" if line is not an event.
func parseEventType(line []byte) string {
	var event struct {
		// encoding/json assigns a key without an exact match to the first field that matches in another case. The relay ignores it.
		OtherCase json.RawMessage `json:"TYPE"`
		Type      string          `json:"type"`
	}
	if json.Unmarshal(line, &event) != nil {
		return ""
	}
	return event.Type
}
