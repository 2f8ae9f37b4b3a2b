package main

import (
	"bytes"
	"encoding/json"
	"errors"

	"github.com/kalvane/kalcount/internal/stream"
)

// maxInputLineBytes is far over the relay's limit, so the start of a longer line is enough for the relay to reject it.
const maxInputLineBytes = 4 * stream.MaxLineBytes

var errTornInput = errors.New("the input ends within an event, so its writer may have crashed")

// lineSplitter cuts an input into lines. It keeps only an incomplete line, and zeroes that once it is handled.
type lineSplitter struct {
	// handleLines gets one or more lines, blank ones too, without byte order marks and trailing white space. The last
	// may lack its newline. It must not keep them.
	handleLines func(lines []byte) error
	// partial has a fixed capacity, because a growing slice would leave copies of an event in freed memory.
	partial []byte
}

// splitLines handles the lines that data completes, and zeroes data.
func (s *lineSplitter) splitLines(data []byte) (err error) {
	defer clear(data)
	for len(data) > 0 && err == nil {
		length := bytes.IndexByte(data, '\n')
		switch {
		case length < 0:
			s.extendPartialLine(data)
			return nil
		case len(s.partial) > 0:
			s.extendPartialLine(data[:length])
			err = s.flushPartialLine()
		case isTrimmedObject(data[:length]):
			length = measureTrimmedObjects(data) - 1
			err = s.handleLines(data[:length+1])
		default:
			err = s.handleLine(data[:length])
		}
		data = data[length+1:]
	}
	return err
}

func isTrimmedObject(line []byte) bool {
	return len(line) > 0 && line[0] == '{' && line[len(line)-1] == '}'
}

// measureTrimmedObjects returns the size of the first complete lines of data that need no trimming.
func measureTrimmedObjects(data []byte) (size int) {
	for {
		length := bytes.IndexByte(data[size:], '\n')
		if length < 0 || !isTrimmedObject(data[size:size+length]) {
			return size
		}
		size += length + 1
	}
}

func (s *lineSplitter) handleLine(line []byte) error {
	if line = trimLine(line); len(line) == 0 {
		line = []byte("\n")
	}
	return s.handleLines(line)
}

func (s *lineSplitter) extendPartialLine(data []byte) {
	if s.partial == nil {
		s.partial = make([]byte, 0, maxInputLineBytes)
	}
	s.partial = append(s.partial, data[:min(len(data), maxInputLineBytes-len(s.partial))]...)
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
	if line := trimLine(s.partial); bytes.HasSuffix(line, []byte("}")) && json.Valid(line) {
		return s.flushPartialLine()
	}
	return nil
}

// endPipe returns errTornInput unless a pipe has ended between two events.
func (s *lineSplitter) endPipe() error {
	defer clear(s.partial)
	if err := s.flushObject(); err != nil || len(trimLine(s.partial)) == 0 {
		return err
	}
	return errTornInput
}

func trimLine(line []byte) []byte {
	// Trimming could make the start of a cut line look like a whole one.
	if len(line) >= maxInputLineBytes {
		return line
	}
	return bytes.TrimRight(bytes.TrimPrefix(line, []byte("\ufeff")), " \t\r")
}
