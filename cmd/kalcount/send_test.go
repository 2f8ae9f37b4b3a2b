package main

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

func TestSplitterGivesTheSameLinesForEveryReadSizeAndZeroesThem(t *testing.T) {
	const text = "\ufeff{\"a\":1}\r\n\n \t\ninvalid \n{}\r{}\r{\"b\":2}"
	expected := []string{`{"a":1}`, "", "", "invalid", "{}", "{}", `{"b":2}`}
	for size := 1; size <= len(text); size++ {
		var lines []string
		splitter := lineSplitter{handleLines: func(line []byte) error {
			// The relay ignores trailing white space.
			for text := range strings.Lines(string(line)) {
				lines = append(lines, strings.TrimRight(text, " \t\r\n"))
			}
			return nil
		}}
		data := []byte(text)
		for block := range slices.Chunk(data, size) {
			assert.RequireNoError(t, splitter.splitLines(block))
		}
		assert.RequireNoError(t, splitter.endPipe())
		remainder := bytes.Trim(append(data, splitter.partial[:cap(splitter.partial)]...), "\x00")
		if !slices.Equal(lines, expected) || len(remainder) > 0 {
			t.Errorf("reads of %d bytes give %q and leave %q, expected %q and nothing", size, lines, remainder, expected)
		}
	}
}

func TestEveryCutOfAnEventIsTorn(t *testing.T) {
	const event = `{"type":"a}","inner":{"b":[1]}}`
	for size := 1; size < len(event); size++ {
		splitter := lineSplitter{handleLines: func([]byte) error { return nil }}
		if err := errors.Join(splitter.splitLines([]byte(event[:size])), splitter.endPipe()); !errors.Is(err, errTornInput) {
			t.Errorf("%s ends with the error %v, expected errTornInput", event[:size], err)
		}
	}
}

func TestFileThatChangesWhileItIsReadFails(t *testing.T) {
	path := t.TempDir() + "/events.jsonl"
	assert.RequireNoError(t, os.WriteFile(path, []byte(strings.Repeat("{}\n", batchReadBytes)), 0o600))
	file, err := os.Open(path)
	assert.RequireNoError(t, err)
	defer file.Close()
	info, err := file.Stat()
	assert.RequireNoError(t, err)
	splitter := lineSplitter{}
	splitter.handleLines = func([]byte) error {
		splitter.handleLines = func([]byte) error { return nil }
		return os.Truncate(path, 3)
	}
	if err := readFile(file, 0, info, &splitter); !errors.Is(err, errChangedInput) {
		t.Errorf("the error is %v, expected errChangedInput", err)
	}
}

func TestBatchFailsEarlyOnlyIfAccessStaysDenied(t *testing.T) {
	denials := slices.Repeat([]error{fs.ErrPermission}, maxDeniedDialCount)
	results := slices.Concat(denials[1:], []error{fs.ErrNotExist}, denials)
	ctx, abort := context.WithCancelCause(t.Context())
	dial := detectDeniedAccess(func(context.Context, string) (net.Conn, error) { return nil, results[0] }, abort)
	for ; ctx.Err() == nil && len(results) > 0; results = results[1:] {
		_, _ = dial(ctx, "")
	}
	if len(results) > 0 || !errors.Is(context.Cause(ctx), errSocketAccess) {
		t.Errorf("the cause is %v with %d attempts left, expected errSocketAccess at the last", context.Cause(ctx), len(results))
	}
}

func TestEscapeSequencesAreRemovedForEveryReadSize(t *testing.T) {
	const text = "\x1b[1;39m{\x1b[34;1m\"a\"\x1b[m\x1b[K:[1]}\x1b(B\x1b[0m\n\x1b[\n{}"
	for size := 1; size <= len(text); size++ {
		var filter terminalFilter
		var actual []byte
		for block := range slices.Chunk([]byte(text), size) {
			actual = append(actual, filter.removeEscapes(block)...)
		}
		if expected := "{\"a\":[1]}\n\n{}"; string(actual) != expected {
			t.Errorf("reads of %d bytes give %q, expected %q", size, actual, expected)
		}
	}
}

var wholeLines = []string{
	"", "text", "INFO reloaded the options {Port:9001 Exit:true}", "{Port:1} and {Port:2} differ", `INFO the field "type" is missing`, `5" {a}`,
	`{"a":NaN}`, `{"type":"a","size":"5""}`, `{"type":"a","inner":{"b":NaN}}`, `{"c":2}`, `{"type":"a","inner":{"b":1}}`,
	`{ "type" : "a", "host": "a"b" }`, `{"type":"a","host":"a"b","peer":{"port":1}}`,
}

func TestWholeLogLineWithABraceInABurstIsNotTorn(t *testing.T) {
	for _, line := range wholeLines {
		if hasTornLine([]byte(line + "\n")) {
			t.Errorf("%q is classified as torn, expected a whole line", line)
		}
	}
}

func TestOverlongLineIsTornOnlyIfItMayEndWithAnotherEvent(t *testing.T) {
	const event = `{"type":"a"}`
	text := strings.Repeat("x", 3*maxInputLineBytes)
	for line, expected := range map[string]bool{
		text: false, `{"type":"a","s":"` + text + `","inner":{"b":1}}`: false, text + event: true, `{"s":"` + text + event: true, `{"ty` + text: true,
	} {
		var isTorn bool
		splitter := lineSplitter{handleLines: func(lines []byte) error {
			isTorn = isTorn || hasTornLine(lines)
			return nil
		}}
		for block := range slices.Chunk([]byte(line+"\n"), 4096) {
			assert.RequireNoError(t, splitter.splitLines(block))
		}
		if isTorn != expected {
			t.Errorf("the line %.20s...%s is torn: %t, expected %t", line, line[len(line)-20:], isTorn, expected)
		}
	}
}

func TestEveryInterleavingInAFullTerminalIsTorn(t *testing.T) {
	for _, event := range []string{`{"type":"a","inner":{"b":1}}`, `{"s":"}{","type":"a"}`, `{"s":"{","type":"a"}`, `{"type":"a","s":"}{"}`} {
		for _, other := range append([]string{event, "smile :}"}, wholeLines...) {
			for _, pair := range [][2]string{{event, other}, {other, event}} {
				for size := 1; size <= len(pair[0]); size++ {
					text := pair[0][:size] + pair[1] + "\n" + pair[0][size:] + "\n"
					if isIntact := size == len(pair[0]) && other == ""; !isIntact && !hasTornLine([]byte(text)) {
						t.Errorf("%q passes, expected a torn line", text)
					}
				}
			}
		}
	}
}
