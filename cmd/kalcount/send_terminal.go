package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"

	"github.com/creack/pty"
	"golang.org/x/term"
)

const escapeByte = 0x1b

// openTerminal returns a daemon's output: a raw pseudo-terminal that controls no process. The runtimes of C, Python and Perl
// flush each line to a terminal, but hold kilobytes of events back from a pipe, for any length of time.
func openTerminal() (reader, writer *os.File, err error) {
	if reader, writer, err = pty.Open(); err == nil {
		_, err = term.MakeRaw(int(writer.Fd()))
	}
	if err != nil {
		return nil, nil, fmt.Errorf("open a pseudo-terminal for the daemon's output: %w", err)
	}
	return reader, writer, nil
}

// terminalFilter removes what a program writes only to a terminal.
type terminalFilter struct {
	// minFinalByte is the smallest byte that ends the current escape sequence, or 0 outside of one.
	minFinalByte byte
}

// hasTornLine reports whether one of lines may have parts of two writes. Unlike a write of a line to a pipe, one to a terminal is cut
// short by a signal if it must wait for room, or is large. Another process can then write before its rest. The result must not
// depend on whether the terminal was full, because the relay's exclusion would then show its load.
func hasTornLine(lines []byte) bool {
	for line := range bytes.Lines(lines) {
		if line = bytes.TrimSpace(line); bytes.ContainsAny(line, "{}") && !json.Valid(line) && mayHaveTornEvent(line) {
			return true
		}
	}
	return false
}

// mayHaveTornEvent takes a line that is not JSON. A tear either cuts an event, which leaves a brace unmatched, or joins a whole event to
// other text. Any other line is the daemon's own, and only rejected.
func mayHaveTornEvent(line []byte) bool {
	if isSingleObject(line) {
		return false
	} else if len(line) > maxInputLineBytes {
		return true // Only the braces of its end are known.
	}
	// Such a line must be one object. Quotation marks in other text need not be paired.
	isEventLike := bytes.HasPrefix(line, []byte(`{"`)) || bytes.Contains(line, []byte(`"type"`))
	depth, isInString := 0, false
	for index := 0; index < len(line); index++ {
		switch value := line[index]; {
		case value == '"':
			isInString = isEventLike && !isInString
		case isInString && value == '\\':
			index++
		case !isInString && value == '{':
			depth++
		case !isInString && value == '}':
			depth--
		}
		if depth < 0 || depth == 0 && isEventLike && index < len(line)-1 {
			return true
		}
	}
	return depth != 0
}

// isSingleObject reports whether line starts with a key but not with a valid object, and its first brace closes at its end. It counts
// the braces in strings too, because a value may have unescaped quotation marks.
func isSingleObject(line []byte) bool {
	rest, hasBrace := bytes.CutPrefix(line, []byte("{"))
	rest, hasKey := bytes.CutPrefix(bytes.TrimSpace(rest), []byte(`"`))
	_, rest, _ = bytes.Cut(rest, []byte(`"`))
	if !hasBrace || !hasKey || !bytes.HasPrefix(bytes.TrimSpace(rest), []byte(":")) {
		return false
	}
	depth := 0
	for index, value := range line {
		switch value {
		case '{':
			depth++
		case '}':
			if depth--; depth == 0 {
				// The garbage collector erases the decoder's buffer.
				return index == len(line)-1 && json.NewDecoder(bytes.NewReader(line)).Decode(&struct{}{}) != nil
			}
		}
	}
	return false
}

// removeEscapes removes the escape sequences of ECMA-48, with which programs colour their output. Valid JSON has none.
// It returns the start of data, and zeroes its rest.
func (f *terminalFilter) removeEscapes(data []byte) []byte {
	const minEscapeFinalByte, minControlFinalByte = '0', '@'
	if f.minFinalByte == 0 && bytes.IndexByte(data, escapeByte) < 0 {
		return data
	}
	kept := data[:0]
	for _, value := range data {
		switch {
		case value == escapeByte:
			f.minFinalByte = minEscapeFinalByte
		case f.minFinalByte == 0 || value == '\n':
			f.minFinalByte = 0
			kept = append(kept, value)
		case f.minFinalByte == minEscapeFinalByte && value == '[':
			f.minFinalByte = minControlFinalByte
		case value >= f.minFinalByte:
			f.minFinalByte = 0
		}
	}
	clear(data[len(kept):])
	return kept
}
