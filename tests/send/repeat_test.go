package send_test

import (
	"bufio"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/runfile"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/knownissue"
)

const waitNotice = "waits for its outcome"

func startWithholdingRelay(t *testing.T) *streamtest.Relay {
	return streamtest.StartRelay(t, streamtest.Behavior{WithholdsReplies: true})
}

func isConfirmed(record streamtest.Record) bool { return len(record.UnconfirmedIDs) == 0 }

// The real relay reports no round with an unconfirmed batch.
func TestRepeatWithoutTheIDLeavesTheFirstBatchUnconfirmed(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(relay *streamtest.Relay, path string) error{
		"job": func(*streamtest.Relay, string) error { return nil },
		// A reboot does this to a tmpfs.
		"lost run directory": func(relay *streamtest.Relay, _ string) error {
			return os.RemoveAll(runfile.GetDirectory(relay.SocketPath))
		},
		"chmod":                                func(_ *streamtest.Relay, path string) error { return os.Chmod(path, 0o400) },
		"rewritten with its modification time": func(_ *streamtest.Relay, path string) error { return rewriteFile(path, firstEvent) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relay, path := startWithholdingRelay(t), writeFile(t, firstEvent)
			arguments := []string{path}
			if name == "job" {
				arguments = []string{"--", "cat", path}
			}
			first := startSend(t, relay, arguments...)
			relay.WaitUntil(hasEvent)
			first.sendSignal(syscall.SIGTERM).expectExit(3, "--batch-id")
			assert.RequireNoError(t, change(relay, path))
			relay.Start(streamtest.Behavior{})
			startSend(t, relay, arguments...).expectExit(0)
			relay.WaitUntil(func(record streamtest.Record) bool {
				return len(record.BatchIDs) == 2 && slices.Equal(record.UnconfirmedIDs, record.BatchIDs[:1])
			})
		})
	}
}

// rewriteFile keeps the inode and the modification time.
func rewriteFile(path, content string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(path, []byte(content), 0o600), os.Chtimes(path, time.Time{}, info.ModTime()))
}

func TestNullDeviceAndCallersIDFileNeedNoConfirmation(t *testing.T) {
	t.Parallel()
	for _, arguments := range [][]string{{os.DevNull}, {"--batch-id-file", "id", "--", "echo", firstEvent}} {
		relay := startWithholdingRelay(t)
		send := startSend(t, relay, arguments...)
		relay.WaitUntil(func(record streamtest.Record) bool { return len(record.BatchIDs) > 0 })
		if send.sendSignal(syscall.SIGKILL).expectExit(-1); !isConfirmed(relay.GetRecord()) {
			t.Errorf("%q has left an unconfirmed batch", arguments)
		}
	}
}

func TestSavedIDThatMayBeConfirmedIsNotSentAgain(t *testing.T) {
	t.Parallel()
	relay, path := streamtest.NewRelay(t), writeFile(t, firstEvent)
	listener, err := net.Listen("unix", relay.SocketPath)
	assert.RequireNoError(t, err)
	first := startSend(t, relay, path)
	connection, err := listener.Accept()
	assert.RequireNoError(t, errors.Join(err, listener.Close()))
	defer connection.Close()
	_, err = connection.Write(stream.Append(nil, stream.Welcome{Counting: true, BatchID: "id"}))
	for lines := bufio.NewScanner(connection); lines.Scan() && lines.Text() != `["commit"]`; {
		continue
	}
	// The confirmation fails, which leaves the run directory as a kill just after it does.
	assert.RequireNoError(t, errors.Join(err, connection.(*net.UnixConn).CloseRead()))
	_, err = connection.Write(stream.Append(nil, stream.Outcome{State: stream.Committed, NeedsConfirmation: true}))
	assert.RequireNoError(t, errors.Join(err, harness.WaitUntil(waitTimeout, "the mark of the answer", func() bool {
		marks, _ := filepath.Glob(runfile.GetDirectory(relay.SocketPath) + "/*.answered")
		return len(marks) > 0
	})))
	first.sendSignal(syscall.SIGKILL).expectExit(-1)
	relay.Start(streamtest.Behavior{Outcome: stream.Unknown})
	startSend(t, relay, path).expectExit(0, "repeating")
	relay.Start(streamtest.Behavior{})
	startSend(t, relay, path).expectExit(0)
	expectEvents(t, relay, firstEvent)
}

func TestSavedIDWhoseOutcomeIsUnknownIsReplaced(t *testing.T) {
	t.Parallel()
	undecided, path := startWithholdingRelay(t), writeFile(t, firstEvent)
	first := startSend(t, undecided, path)
	undecided.WaitUntil(hasEvent)
	first.sendSignal(syscall.SIGKILL).expectExit(-1)
	undecided.Stop()
	relay := streamtest.NewRelay(t)
	relay.SocketPath = undecided.SocketPath
	relay.Start(streamtest.Behavior{Outcome: stream.Unknown})
	startSend(t, relay, path).expectExit(1, "send the batch again")
	relay.Start(streamtest.Behavior{})
	startSend(t, relay, path).expectExit(0)
	expectEvents(t, relay, firstEvent)
}

func TestUnchangedCommandRepeatsAnUndecidedFileAndThenSendsItAgain(t *testing.T) {
	t.Parallel()
	for signal, expectedStatus := range map[syscall.Signal]int{syscall.SIGKILL: -1, syscall.SIGTERM: 3} {
		relay := startWithholdingRelay(t)
		path := writeFile(t, firstEvent)
		first := startSend(t, relay, path)
		relay.WaitUntil(hasEvent)
		first.sendSignal(signal).expectExit(expectedStatus)
		startSend(t, relay, "--timeout", "1s", path).expectExit(3, "repeating the undecided batch")

		// A relay does this at its start.
		assert.RequireNoError(t, runfile.SyncDirectory(relay.SocketPath, streamtest.Key, []string{streamtest.SourceName}, -1))
		relay.Start(streamtest.Behavior{})
		startSend(t, relay, path).expectExit(0, "repeating the undecided batch")
		expectEvents(t, relay, firstEvent)
		startSend(t, relay, path).expectExit(0)
		expectEvents(t, relay, firstEvent, firstEvent)
		relay.WaitUntil(isConfirmed)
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
		send := startSend(t, relay, append([]string{"--timeout", answerTimeout}, input...)...).waitForOutput(waitNotice)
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
		// Exactly one command exits with 0, as the file counts once.
		if isSignaled {
			startSend(t, relay, path).expectExit(0, "repeating")
		} else {
			first.expectExit(0)
		}
		for range 2 {
			startSend(t, relay, path).expectExit(3, "has committed this file", "do not repeat", "touch")
		}
		startSend(t, relay, "--batch-id", relay.GetRecord().BatchIDs[0], path).expectExit(3, "has committed this file")
		assert.RequireNoError(t, rewriteFile(path, secondEvent))
		startSend(t, relay, path).expectExit(3, "touch")
		assert.RequireNoError(t, rewriteFile(path, firstEvent))
		relay.WaitUntil(isConfirmed)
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
	if marks, err := filepath.Glob(runfile.GetDirectory(relay.SocketPath) + "/*.overlap"); len(marks) != 1 {
		t.Errorf("the marks are %q with the error %v, expected one, as for a file with events", marks, err)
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
	startLimitedSend().expectExit(3)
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
	send := startSend(t, relay, "--timeout", answerTimeout, path).waitForOutput(waitNotice)
	relay.Start(streamtest.Behavior{})
	send.expectExit(0)
	expectEvents(t, relay, firstEvent)
}

// timeout(1) exits with 124 once it has sent its signal, even if its command then exits with 0.
func TestSignalBeforeTheOutcomeLeavesTheBatchUnconfirmed(t *testing.T) {
	t.Parallel()
	path := writeFile(t, firstEvent)
	for _, arguments := range [][]string{{path}, {"--", "cat", path}} {
		relay := startWithholdingRelay(t)
		send := startSend(t, relay, arguments...)
		relay.WaitUntil(hasEvent)
		send.sendSignal(syscall.SIGTERM)
		relay.Start(streamtest.Behavior{})
		if send.expectExit(3, "--batch-id"); isConfirmed(relay.GetRecord()) {
			t.Errorf("%q has confirmed its batch after the signal, so a repeat would count twice", arguments)
		}
	}
}

// Go's runtime would ignore this signal, and timeout(1) would then report a failure for a confirmed batch.
func TestAlarmSignalLeavesTheBatchUnconfirmed(t *testing.T) {
	t.Parallel()
	relay := startWithholdingRelay(t)
	send := startSend(t, relay, writeFile(t, firstEvent))
	relay.WaitUntil(hasEvent)
	send.sendSignal(syscall.SIGALRM)
	relay.Start(streamtest.Behavior{})
	if send.expectExit(3, "--batch-id"); isConfirmed(relay.GetRecord()) {
		t.Error("send has confirmed its batch after SIGALRM, so a repeat would count twice")
	}
}

func TestRepeatWithAddedEventsSucceedsOnlyIfTheyCount(t *testing.T) {
	t.Parallel()
	relay := startWithholdingRelay(t)
	first := startSend(t, relay, "--", "echo", firstEvent)
	relay.WaitUntil(hasEvent)
	first.sendSignal(syscall.SIGKILL).expectExit(-1)
	relay.Start(streamtest.Behavior{})
	repeat := startSend(t, relay, "--batch-id", relay.GetRecord().BatchIDs[0], "--", "echo", firstEvent+"\n"+secondEvent)
	var violation error
	if repeat.command.Wait() == nil && !slices.Contains(relay.GetRecord().Events, secondEvent) {
		violation = errors.New("the repeat has exited with 0, and its added event is missing")
	}
	knownissue.ExpectFailure(t, "changed-batch-repeat-drops-events", violation, "added event is missing")
}

func TestSignalAfterTheCommitLeavesTheStatus0(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	for index := range 20 {
		send := startSend(t, relay, "--batch-id-file", "id", writeFile(t, firstEvent))
		isReaped := make(chan struct{})
		go func() {
			for len(relay.GetRecord().BatchIDs) <= index && t.Context().Err() == nil {
				time.Sleep(50 * time.Microsecond)
			}
			for send.command.Process.Signal(syscall.SIGTERM) == nil {
				time.Sleep(time.Microsecond)
			}
			close(isReaped)
		}()
		send.expectExit(0)
		<-isReaped
	}
}

func TestJobThatExitsCleanlyAtAnyForwardedSignalCommitsNothing(t *testing.T) {
	t.Parallel()
	const job = `trap 'exit 0' QUIT USR1 USR2; ` + echoFirstEvent + `echo ready >&2; while :; do sleep 0.05; done`
	relay := startRelay(t)
	for _, signal := range []syscall.Signal{syscall.SIGQUIT, syscall.SIGUSR1, syscall.SIGUSR2} {
		startSend(t, relay, "--", "sh", "-c", job).waitForOutput("ready").sendSignal(signal).expectExit(1, "no event was counted")
	}
	expectEvents(t, relay)
}

func TestBlockedStandardErrorDoesNotWithholdTheConfirmation(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	reader, writer, err := os.Pipe()
	assert.RequireNoError(t, err)
	defer reader.Close()
	defer writer.Close()
	// This write ends once the pipe is full.
	assert.RequireNoError(t, writer.SetWriteDeadline(time.Now().Add(time.Second)))
	_, _ = writer.Write(make([]byte, 4<<20))
	send := prepareSend(t, relay, writeFile(t, firstEvent+"\ninvalid\n"))
	send.command.Stderr = writer
	send.startProcess().expectExit(0)
	relay.WaitUntil(func(record streamtest.Record) bool { return hasEvent(record) && isConfirmed(record) })
}

func TestFileCountsAgainAfterAnotherFormHasDecidedItsBatch(t *testing.T) {
	t.Parallel()
	for _, form := range [][]string{{"--batch-id-file", "id"}, {"--", "cat"}} {
		relay, path := startWithholdingRelay(t), writeFile(t, firstEvent)
		first := startSend(t, relay, path)
		relay.WaitUntil(hasEvent)
		first.sendSignal(syscall.SIGTERM).expectExit(3, "--batch-id")
		relay.Start(streamtest.Behavior{})
		startSend(t, relay, slices.Concat([]string{"--batch-id", relay.GetRecord().BatchIDs[0]}, form, []string{path})...).expectExit(0)
		startSend(t, relay, path).expectExit(0)
		expectEvents(t, relay, firstEvent, firstEvent)
	}
}
