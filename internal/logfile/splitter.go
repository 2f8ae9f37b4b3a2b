package logfile

import (
	"bytes"
	"encoding/json"

	"github.com/kalvane/kalcount/internal/tick"
)

const (
	// ReadBytes is a suitable size for one read of events.
	ReadBytes = 256 << 10
	// maxLineBytes is far over the relay's limit, so the start of a longer line is enough for the relay to reject it.
	maxLineBytes = 4 * tick.MaxLineBytes
)

// Splitter cuts a stream into lines. It keeps only an incomplete line, and zeroes that once it is handled.
type Splitter struct {
	// HandleLine gets each line, a blank one too, without a byte order mark and trailing white space. It must not keep the line.
	HandleLine func(line []byte)

	// partial has a fixed capacity, because a growing slice would leave copies of an event in freed memory.
	partial []byte
	// isSkipping drops the rest of a line whose start is gone, unless an object begins instead: then that line's writer has ended.
	isSkipping bool
	// hasSkipped is set if the last Split has dropped such bytes.
	hasSkipped bool
	// isAfterObject is set while the line that FlushObject has handled lacks its newline. A blank rest of it is no further line.
	isAfterObject bool
}

// Split handles the lines that data completes.
func (s *Splitter) Split(data []byte) {
	for s.hasSkipped = false; len(data) > 0; {
		part, rest, isComplete := bytes.Cut(data, []byte("\n"))
		data = rest
		s.isSkipping = s.isSkipping && !beginsObject(part)
		switch {
		case s.isSkipping:
			s.isSkipping, s.hasSkipped = !isComplete, s.hasSkipped || len(bytes.TrimSpace(part)) > 0
		case isComplete && len(s.partial) == 0:
			s.emitLine(part)
		default:
			if s.partial == nil {
				s.partial = make([]byte, 0, maxLineBytes)
			}
			s.partial = append(s.partial, part[:min(len(part), maxLineBytes-len(s.partial))]...)
			if isComplete {
				s.Flush()
			}
		}
	}
}

// Flush handles an incomplete line as if it had ended.
func (s *Splitter) Flush() {
	if len(s.partial) > 0 {
		s.emitLine(s.partial)
	}
	s.reset(false)
}

// HasPartialLine reports whether an incomplete line that is not blank has yet to be handled.
func (s *Splitter) HasPartialLine() bool { return len(bytes.TrimSpace(s.partial)) > 0 }

// HasTornLine reports whether the incomplete line is the start of an event.
func (s *Splitter) HasTornLine() bool {
	return isTorn(bytes.TrimSpace(bytes.TrimPrefix(s.partial, []byte("\ufeff"))))
}

// FlushObject handles an incomplete line that is a whole JSON object, because its newline may come late or never.
func (s *Splitter) FlushObject() {
	if line := bytes.TrimSpace(bytes.TrimPrefix(s.partial, []byte("\ufeff"))); bytes.HasSuffix(line, []byte("}")) && json.Valid(line) {
		s.Flush()
		s.isAfterObject = true
	}
}

// reset drops an incomplete line. With isWithinLine, the next bytes are the rest of a line, and are dropped too.
func (s *Splitter) reset(isWithinLine bool) {
	clear(s.partial)
	s.partial, s.isSkipping, s.isAfterObject = s.partial[:0], isWithinLine, false
}

func (s *Splitter) emitLine(line []byte) {
	// Trimming could make the start of a cut line look like a whole one.
	if len(line) < maxLineBytes {
		line = bytes.TrimRight(bytes.TrimPrefix(line, []byte("\ufeff")), " \t\r")
	}
	isLineEnd := s.isAfterObject && len(line) == 0
	if s.isAfterObject = false; !isLineEnd {
		s.HandleLine(line)
	}
}
