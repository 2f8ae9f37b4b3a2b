package main

import (
	"bytes"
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

// escapeFilter removes the escape sequences of ECMA-48, with which programs colour their output to a terminal. Valid JSON has none.
type escapeFilter struct {
	// minFinalByte is the smallest byte that ends the current sequence, or 0 outside of one.
	minFinalByte byte
}

// removeEscapes returns the start of data, and zeroes its rest.
func (f *escapeFilter) removeEscapes(data []byte) []byte {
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
