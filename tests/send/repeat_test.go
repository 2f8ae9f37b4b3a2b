package send_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/runfile"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
)

const waitNotice = "waits for its outcome"

func startWithholdingRelay(t *testing.T) *streamtest.Relay {
	return streamtest.StartRelay(t, streamtest.Behavior{WithholdsReplies: true})
}

func TestUnchangedCommandRepeatsAnUndecidedFileAndThenSendsItAgain(t *testing.T) {
	t.Parallel()
	for signal, expectedStatus := range map[syscall.Signal]int{syscall.SIGKILL: -1, syscall.SIGTERM: 3} {
		relay := startWithholdingRelay(t)
		path := writeFile(t, firstEvent)
		first := startSend(t, relay, path)
		relay.WaitUntil(hasEvent)
		first.sendSignal(signal).expectExit(expectedStatus)
		assert.RequireNoError(t, errors.Join(os.Chmod(path, 0o400), os.Link(path, path+".backup")))
		startSend(t, relay, "--timeout", "1s", path).expectExit(3, "repeating the undecided batch")

		// A relay does this at its start.
		assert.RequireNoError(t, runfile.SyncDirectory(relay.SocketPath, streamtest.Key, []string{streamtest.SourceName}, -1))
		relay.Start(streamtest.Behavior{})
		startSend(t, relay, path).expectExit(0, "repeating the undecided batch")
		expectEvents(t, relay, firstEvent)
		startSend(t, relay, path).expectExit(0)
		expectEvents(t, relay, firstEvent, firstEvent)
		if names, err := filepath.Glob(runfile.GetDirectory(relay.SocketPath) + "/*"); len(names) != 1 {
			t.Errorf("the run directory has %q (error %v), expected only the run file", names, err)
		}
	}
}

func TestSavedIDServesOnlyItsFileUntilTheOutcome(t *testing.T) {
	t.Parallel()
	relay := startWithholdingRelay(t)
	path, rewrittenPath := writeFile(t, firstEvent), writeFile(t, firstEvent)
	for index, undecidedPath := range []string{path, rewrittenPath} {
		send := startSend(t, relay, undecidedPath)
		relay.WaitUntil(func(record streamtest.Record) bool { return len(record.BatchIDs) > index })
		send.sendSignal(syscall.SIGKILL).expectExit(-1)
	}
	relay.Start(streamtest.Behavior{})
	startSend(t, relay, "--batch-id", relay.GetRecord().BatchIDs[0], path).expectExit(0)
	startSend(t, relay, path).expectExit(0)
	assert.RequireNoError(t, os.WriteFile(rewrittenPath, []byte(secondEvent), 0o600))
	startSend(t, relay, rewrittenPath).expectExit(0)
	expectEvents(t, relay, firstEvent, firstEvent, firstEvent, secondEvent)
}

func TestBatchWithoutASavedIDWaitsForItsOutcomeBeyondTheTimeout(t *testing.T) {
	t.Parallel()
	path := writeFile(t, firstEvent)
	for _, input := range [][]string{{"--", "cat", path}, {path}} {
		relay := startWithholdingRelay(t)
		assert.RequireNoError(t, os.RemoveAll(runfile.GetDirectory(relay.SocketPath)))
		send := startSend(t, relay, append([]string{"--timeout", "3s"}, input...)...).waitForOutput(waitNotice)
		relay.Start(streamtest.Behavior{})
		send.expectExit(0)
		expectEvents(t, relay, firstEvent)
	}
}

func TestUnknownOutcomeAdvisesNoRepeat(t *testing.T) {
	t.Parallel()
	relay := streamtest.StartRelay(t, streamtest.Behavior{Outcome: stream.Unknown})
	startSend(t, relay, "--batch-id", "old", writeFile(t, firstEvent)).expectExit(3, "a repeat cannot decide")
}

func TestOverlappingRepeatsReplaceAnAbsentIDOnce(t *testing.T) {
	t.Parallel()
	for _, isRemoved := range []bool{false, true} {
		relay := streamtest.StartRelay(t, streamtest.Behavior{Outcome: stream.Absent})
		idPath := writeFile(t, "old\n")
		arguments := []string{"--batch-id", "old", "--batch-id-file", idPath, "--", "cat"}
		// This attempt has read the file, and connects only at the end of its input.
		later := startSend(t, relay, arguments...).writeInput(overflowingInput)
		earlier := startSend(t, relay, arguments...).writeInput(firstEvent).endInput()
		relay.WaitUntil(func(record streamtest.Record) bool { return len(record.Hellos) > 1 })
		relay.Start(streamtest.Behavior{})
		earlier.expectExit(0)
		if isRemoved {
			assert.RequireNoError(t, os.Remove(idPath))
		}
		relay.Start(streamtest.Behavior{Outcome: stream.Absent})
		later.endInput().expectExit(3, "another attempt")
		expectEvents(t, relay, firstEvent)
	}
}

func TestEveryRepeatAfterAnOverlapCountsNothingUntilTheFileChanges(t *testing.T) {
	t.Parallel()
	for _, isSignaled := range []bool{false, true} {
		relay := startWithholdingRelay(t)
		path := writeFile(t, firstEvent)
		first := startSend(t, relay, path)
		relay.WaitUntil(hasEvent)
		for range 2 {
			startSend(t, relay, path).expectExit(3, "another process is sending", "; repeat this command")
		}
		if isSignaled {
			first.sendSignal(syscall.SIGTERM).expectExit(3)
		}
		relay.Start(streamtest.Behavior{})
		if !isSignaled {
			first.expectExit(0)
		}
		for range 3 {
			startSend(t, relay, path).expectExit(0, "repeating", "touch")
		}
		expectEvents(t, relay, firstEvent)
		assert.RequireNoError(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
		for range 2 {
			startSend(t, relay, path).expectExit(0)
		}
		expectEvents(t, relay, firstEvent, firstEvent, firstEvent)
	}
}

func TestEmptyFileIsANewBatchAfterAnOverlap(t *testing.T) {
	t.Parallel()
	relay := startWithholdingRelay(t)
	path := writeFile(t, "")
	first := startSend(t, relay, path)
	relay.WaitUntil(func(record streamtest.Record) bool { return len(record.BatchIDs) > 0 })
	startSend(t, relay, path).expectExit(3, "another process is sending")
	relay.Start(streamtest.Behavior{})
	first.expectExit(0)
	if output := startSend(t, relay, path).expectExit(0); strings.Contains(output, "repeating") {
		t.Errorf("send printed %q, expected a new batch", output)
	}
}

func TestRepeatAfterAnOverlapCountsNothingOnAFullDisk(t *testing.T) {
	t.Parallel()
	relay := startWithholdingRelay(t)
	path := writeFile(t, firstEvent)
	// The limit makes each write to a file fail, as on a full disk.
	startLimitedSend := func() *process { return prepareSend(t, relay, path).prependShell("ulimit -f 0").startProcess() }
	first := startLimitedSend()
	relay.WaitUntil(hasEvent)
	startLimitedSend().expectExit(3)
	relay.Start(streamtest.Behavior{})
	first.expectExit(0)
	startLimitedSend().expectExit(0)
	expectEvents(t, relay, firstEvent)
}

func TestFileWhoseIDCannotBeWrittenWaitsForItsOutcome(t *testing.T) {
	t.Parallel()
	relay := startWithholdingRelay(t)
	path := writeFile(t, firstEvent)
	file, err := os.Open(path)
	assert.RequireNoError(t, err)
	defer file.Close()
	attempt, err := runfile.OpenAttempt(relay.SocketPath, file, 0)
	assert.RequireNoError(t, err)
	attempt.Close()
	lockPaths, err := filepath.Glob(runfile.GetDirectory(relay.SocketPath) + "/batch.*")
	assert.RequireNoError(t, err)
	// A directory with an entry blocks the creation of the ID's link.
	assert.RequireNoError(t, os.MkdirAll(lockPaths[0]+".pending/entry", 0o700))
	send := startSend(t, relay, "--timeout", "3s", path).waitForOutput(waitNotice)
	relay.Start(streamtest.Behavior{})
	send.expectExit(0)
	expectEvents(t, relay, firstEvent)
}
