package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"

	"github.com/kalvane/kalcount/internal/stream"
)

// maxInputLineBytes is far over the relay's limit, so the start of a longer line is enough for the relay to reject it.
const maxInputLineBytes = 4 * stream.MaxLineBytes

const byteOrderMark = "\ufeff"

var errTornInput = errors.New("the input ends within an event, so its writer may have crashed")

// lineSplitter cuts an input into lines. It keeps only an incomplete line, and zeroes that once it is handled.
type lineSplitter struct {
	// handleLines gets one or more lines, blank ones too, without byte order marks. The last may lack its newline.
	// It must not keep them.
	handleLines func(lines []byte) error
	// partial has a fixed capacity, because a growing slice would leave copies of an event in freed memory.
	partial []byte
	// followsReturn is set if the latest byte was a carriage return.
	followsReturn bool
}

// splitLines handles the lines that data completes, and zeroes data.
func (s *lineSplitter) splitLines(data []byte) error {
	defer clear(data)
	data = s.convertReturns(data)
	if first, rest, hasNewline := bytes.Cut(data, []byte("\n")); hasNewline && len(s.partial) > 0 {
		s.extendPartialLine(first)
		if err := s.flushPartialLine(); err != nil {
			return err
		}
		data = rest
	}
	lines := data[:bytes.LastIndexByte(data, '\n')+1]
	s.extendPartialLine(data[len(lines):])
	if len(lines) > 0 && !mayNeedTrimming(lines) {
		return s.handleLines(lines)
	}
	for line := range bytes.Lines(lines) {
		if err := s.handleLine(line[:len(line)-1]); err != nil {
			return err
		}
	}
	return nil
}

// convertReturns makes a newline of each carriage return that ends a line by itself.
func (s *lineSplitter) convertReturns(data []byte) []byte {
	if len(data) == 0 {
		return data
	}
	isSplitPair := s.followsReturn && data[0] == '\n'
	s.followsReturn = data[len(data)-1] == '\r'
	for rest := data; ; {
		index := bytes.IndexByte(rest, '\r')
		if index < 0 {
			break
		} else if index+1 == len(rest) || rest[index+1] != '\n' {
			rest[index] = '\n'
		}
		rest = rest[index+1:]
	}
	if isSplitPair {
		return data[1:]
	}
	return data
}

// mayNeedTrimming reports whether lines have a carriage return or a byte order mark, or a line may be over the relay's limit only
// by its trailing white space. It is several times faster than trimLine on each.
func mayNeedTrimming(lines []byte) bool {
	for window := range slices.Chunk(lines, stream.MaxLineBytes/2) {
		if bytes.IndexByte(window, '\n') < 0 {
			return true
		}
	}
	return bytes.IndexByte(lines, '\r') >= 0 || bytes.Contains(lines, []byte(byteOrderMark))
}

func (s *lineSplitter) handleLine(line []byte) error {
	if line = trimLine(line); len(line) == 0 {
		line = []byte("\n")
	}
	return s.handleLines(line)
}

func (s *lineSplitter) extendPartialLine(data []byte) {
	if s.partial == nil {
		s.partial = make([]byte, 0, 2*maxInputLineBytes)
	}
	keptSize := min(len(data), max(maxInputLineBytes-len(s.partial), 0))
	s.partial = append(s.partial, data[:keptSize]...)
	// hasTornLine needs the braces of the rest.
	for _, value := range data[keptSize:] {
		if (value == '{' || value == '}') && len(s.partial) < cap(s.partial) {
			s.partial = append(s.partial, value)
		}
	}
}

// hasPartialLine ignores white space.
func (s *lineSplitter) hasPartialLine() bool { return len(trimLine(s.partial)) > 0 }

// erasePartialLine leaves the incomplete line invalid.
func (s *lineSplitter) erasePartialLine() {
	clear(s.partial)
	s.partial = s.partial[:1]
}

// flushPartialLine handles an incomplete line as if it had ended.
func (s *lineSplitter) flushPartialLine() error {
	line := s.partial
	if len(line) == 0 {
		return nil
	}
	defer clear(line)
	s.partial = line[:0]
	return s.handleLine(line)
}

// flushObject handles an incomplete line that is a whole JSON object, because its newline may come late or never.
func (s *lineSplitter) flushObject() error {
	if line := trimLine(s.partial); len(line) < maxInputLineBytes && bytes.HasSuffix(line, []byte("}")) && json.Valid(line) {
		return s.flushPartialLine()
	}
	return nil
}

// endPipe returns errTornInput unless a pipe has ended between two events.
func (s *lineSplitter) endPipe() error {
	defer clear(s.partial)
	if err := s.flushObject(); err != nil || !s.hasPartialLine() {
		return err
	}
	return errTornInput
}

func trimLine(line []byte) []byte {
	// Trimming could make the start of a cut line look like a whole one.
	if len(line) >= maxInputLineBytes {
		return line
	}
	return bytes.TrimRight(bytes.TrimPrefix(line, []byte(byteOrderMark)), " \t\r")
}
