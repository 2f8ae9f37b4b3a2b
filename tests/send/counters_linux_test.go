package send_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream/runfile"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// sumTransferredBytes returns the bytes that Linux has counted for the reads and writes of a process.
func sumTransferredBytes(t *testing.T, processID int) int {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", processID))
	if err != nil {
		t.Skip("it needs root, and a kernel with I/O accounting")
	}
	var readByteCount, writtenByteCount int
	_, err = fmt.Sscanf(string(text), "rchar: %d\nwchar: %d", &readByteCount, &writtenByteCount)
	assert.RequireNoError(t, err)
	return readByteCount + writtenByteCount
}

func TestTotalsOfSendDoNotShowTheSizeOfItsInput(t *testing.T) {
	t.Parallel()
	const paddingSize = 4 << 20
	var padding strings.Builder
	for padding.Len() < paddingSize {
		fmt.Fprintf(&padding, `{"n":"%s"}`+"\n", rand.Text())
	}
	events := padding.String() + secondEvent + "\n"
	start, rest := encodeRun()
	log := padding.String() + start + rest
	compressedPath := writeFile(t, log)
	assert.RequireNoError(t, errors.Join(os.Rename(compressedPath, compressedPath+".1"), exec.Command("gzip", compressedPath+".1").Run()))
	hasLastEvent := func(record streamtest.Record) bool { return slices.Contains(record.Events, secondEvent) }
	hasBatch := func(record streamtest.Record) bool { return len(record.BatchIDs) > 0 }
	for name, test := range map[string]struct {
		arguments []string
		input     string
		isDone    func(streamtest.Record) bool
	}{
		"log":            {[]string{"--follow", writeFile(t, log)}, "", streamtest.Record.HasEnded},
		"compressed log": {[]string{"--follow", compressedPath}, "", streamtest.Record.HasEnded},
		"followed pipe":  {[]string{"--follow", "-"}, log, streamtest.Record.HasEnded},
		"plain pipe":     {[]string{"--continuous"}, events, hasLastEvent},
		"terminal":       {[]string{"--continuous", "--", "cat"}, events, hasLastEvent},
		"file":           {[]string{writeFile(t, events)}, "", hasBatch},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relay := startRelay(t)
			// A process that has exited keeps its totals until it is waited for.
			send := startSend(t, relay, test.arguments...).writeInput(test.input)
			relay.WaitUntil(test.isDone)
			if byteCount := sumTransferredBytes(t, send.command.Process.Pid); byteCount > paddingSize/16 {
				t.Errorf("rchar and wchar sum to %d, expected no part of the %d bytes of input", byteCount, paddingSize)
			}
		})
	}
}

// A job may send one form if it has events, and another if it has none.
func TestEveryFormOfABatchChangesTheTimeOfTheRunDirectory(t *testing.T) {
	t.Parallel()
	path := writeFile(t, firstEvent)
	for _, arguments := range [][]string{{path}, {os.DevNull}, {"--batch-id-file", "id", path}, {"--", "true"}} {
		for expectedStatus, relay := range []*streamtest.Relay{startRelay(t), streamtest.NewRelay(t)} {
			directory, oldTime := runfile.GetDirectory(relay.SocketPath), time.Unix(1, 0)
			assert.RequireNoError(t, os.Chtimes(directory, oldTime, oldTime))
			timeout := []string{"1m", "10ms"}[expectedStatus]
			startSend(t, relay, append([]string{"--timeout", timeout}, arguments...)...).expectExit(expectedStatus)
			info, err := os.Stat(directory)
			assert.RequireNoError(t, err)
			if info.ModTime().Equal(oldTime) {
				t.Errorf("%q with the exit status %d has left the directory's modification time", arguments, expectedStatus)
			}
		}
	}
}

// readCPUTicks returns the sum of utime and stime, which follow the command's name in the process's stat file.
func (p *process) readCPUTicks() int {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.command.Process.Pid))
	assert.RequireNoError(p.T, err)
	var userTicks, systemTicks int
	_, err = fmt.Sscan(strings.Join(strings.Fields(string(text))[13:15], " "), &userTicks, &systemTicks)
	assert.RequireNoError(p.T, err)
	return userTicks + systemTicks
}

func TestCPUTimeOfSendDoesNotShowTheNumberOfEvents(t *testing.T) {
	t.Parallel()
	const eventCount = 1_000_000
	idle := startSend(t, streamtest.NewRelay(t), "--continuous", "--", "cat")
	busy := startSend(t, streamtest.NewRelay(t), "--continuous", "--", "cat")
	busy.writeInput(strings.Repeat(`{"type":"exit_stream","port":443,"bytes_read":1234,"bytes_written":567}`+"\n", eventCount))
	var violation error
	if idleTicks, busyTicks := idle.readCPUTicks(), busy.readCPUTicks(); busyTicks > idleTicks {
		violation = fmt.Errorf("send has used %d ticks for its events, and %d without any", busyTicks, idleTicks)
	}
	knownissue.ExpectFailure(t, "process-counters-show-volume", violation, "ticks for its events")
}
