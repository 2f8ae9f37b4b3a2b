package main

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/runfile"
	"github.com/kalvane/kalcount/internal/tick"
	"github.com/kalvane/kalcount/internal/tick/ticktest"
	"github.com/kalvane/kalcount/internal/unixsocket"
	"github.com/kalvane/kalcount/tests/knownissue"
)

func startRelayWithRunDirectory(t *testing.T, behavior ticktest.Behavior) (*ticktest.Relay, runfile.Directory) {
	relay := ticktest.StartRelay(t, behavior)
	directory := runfile.FindDirectory(relay.SocketPath)
	assert.RequireNoError(t, directory.Create(-1))
	return relay, directory
}

func listFailedBatches(t *testing.T, directory runfile.Directory) []tick.BatchRecord {
	records, err := directory.ListBatchRecords(time.Now(), time.Time{})
	assert.RequireNoError(t, err)
	return records
}

func TestLogOfAnOptionalSourceKeepsItsRunAndNoticesARotation(t *testing.T) {
	t.Parallel()
	for _, behavior := range []ticktest.Behavior{{IsOptional: true}, {IsUndecided: true}} {
		checkStopOfAJobLog(t, behavior)
	}
}

func checkStopOfAJobLog(t *testing.T, behavior ticktest.Behavior) {
	relay, directory := startRelayWithRunDirectory(t, behavior)
	l := startFollowing(t, relay, filepath.Join(t.TempDir(), "events.jsonl"))
	l.appendLines(heartbeatLine)
	_, err := l.stop()
	runs, listErr := directory.ListAllLogRuns()
	if err != nil || listErr != nil || len(runs) != 1 {
		t.Errorf("the log runs are %+v with errors %v and %v, expected the pause", runs, err, listErr)
	}
	l.appendLines(heartbeatLine, "{}")
	assert.RequireNoError(t, os.Rename(l.path, l.path+".1"))
	if _, err := startFollowing(t, relay, l.path).stop(); !errors.Is(err, client.ErrDiscarded) {
		t.Errorf("error is %v, expected %v", err, client.ErrDiscarded)
	}
}

func TestStopOfAnUndecidedLogWithoutARunDirectoryIsALoss(t *testing.T) {
	t.Parallel()
	l := startFollowing(t, ticktest.StartRelay(t, ticktest.Behavior{IsUndecided: true}), filepath.Join(t.TempDir(), "events.jsonl"))
	l.appendLines(heartbeatLine)
	if _, err := l.stop(); err == nil || !strings.Contains(err.Error(), "will not count") {
		t.Errorf("error is %v, expected a stop without a goodbye", err)
	}
}

func TestRebootSoonAfterADaemonsFirstStartIsAGap(t *testing.T) {
	t.Parallel()
	relay, _ := startRelayWithRunDirectory(t, ticktest.Behavior{IsUndecided: true})
	l := startFollowing(t, relay, filepath.Join(t.TempDir(), "events.jsonl"))
	l.appendLines(heartbeatLine)
	_, err := l.stop()
	assert.RequireNoError(t, errors.Join(err, os.Remove(l.path)))
	_, err = startFollowing(t, relay, l.path).stop()
	knownissue.ExpectFailure(t, "new-daemon-log-is-not-required", err)
}

func TestIdleFollowerRemembersThatItsDaemonIsRequired(t *testing.T) {
	t.Parallel()
	l, directory := startFollowingWithRunDirectory(t)
	l.appendLines(heartbeatLine)
	for range 2 {
		_, err := l.stop()
		assert.RequireNoError(t, errors.Join(err, os.RemoveAll(l.path)))
		l.waitForLogRunCount(directory, 0)
		if pausedAt := directory.GetMarkTime(runfile.GetPauseMark(l.path)); !pausedAt.IsZero() {
			t.Errorf("the follower has paused at %v, expected a gap", pausedAt)
		}
		l = startFollowing(t, l.relay, l.path)
	}
	l.appendLines("{}") // Its writer has no heartbeats any more.
	_, err := l.stop()
	assert.RequireNoError(t, err)
	l.waitForLogRunCount(directory, 1)
}

func TestRunningFollowerRestoresItsLogRun(t *testing.T) {
	t.Parallel()
	l, directory := startFollowingWithRunDirectory(t)
	l.waitForLogRunCount(directory, 1)
	assert.RequireNoError(t, directory.RemoveAllLogRuns())
	l.waitForLogRunCount(directory, 1)
	_, err := l.stop()
	assert.RequireNoError(t, err)
}

func TestContinuousDatesTheEndOfAFIFOWithoutEvents(t *testing.T) {
	t.Parallel()
	path, oldTime := filepath.Join(t.TempDir(), "events.fifo"), time.Now().Add(-time.Hour).Truncate(time.Second)
	assert.RequireNoError(t, errors.Join(syscall.Mkfifo(path, 0o600), os.Chtimes(path, oldTime, oldTime)))
	reader, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	assert.RequireNoError(t, err)
	defer reader.Close()
	_, err = runSendCommand(t.Context(), ticktest.StartRelay(t, ticktest.Behavior{}), reader, "--continuous", "--max-lag=1m")
	if since, _ := findBacklog(reader); err != nil || !since.After(oldTime) {
		t.Errorf("the next backlog would date from %v, with error %v", since, err)
	}
}

func TestEndOfAFIFODoesNotDateTheEventsOfItsNextWriter(t *testing.T) {
	t.Parallel()
	path, oldTime := filepath.Join(t.TempDir(), "events.fifo"), time.Now().Add(-time.Hour).Truncate(time.Second)
	assert.RequireNoError(t, errors.Join(syscall.Mkfifo(path, 0o600), os.Chtimes(path, oldTime, oldTime)))
	reader, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	assert.RequireNoError(t, err)
	defer reader.Close()
	assert.RequireNoError(t, os.WriteFile(path, []byte("{}\n"), 0o600))
	markPipeEmpty(reader)
	if since, hasBacklog := findBacklog(reader); !hasBacklog || !since.Equal(oldTime) {
		t.Errorf("hasBacklog is %t since %v, expected a backlog since %v", hasBacklog, since, oldTime)
	}
}

func TestEachCauseOfALossIsPrintedOnce(t *testing.T) {
	var stderr strings.Builder
	sender := &eventSender{stderr: &stderr}
	for _, cause := range []string{"first", "first", "second", "first"} {
		sender.printLoss(cause)
	}
	if strings.Count(stderr.String(), "\n") != 2 {
		t.Errorf("stderr is %q, expected 2 lines", stderr.String())
	}
}

func TestPipeThatEndsEarlyIsRecorded(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		lastText      string
		isSignaled    bool
		expectedCount int
	}{{"", false, 0}, {"{}", false, 0}, {"invalid", false, 0}, {`{"type":"exi`, false, 1}, {"", true, 1}} {
		relay, directory := startRelayWithRunDirectory(t, ticktest.Behavior{})
		reader, writer := createPipe(t)
		ctx, stop := context.WithCancel(t.Context())
		_, err := writer.WriteString("{}\n" + test.lastText)
		assert.RequireNoError(t, err)
		result := make(chan error, 1)
		go func() {
			_, err := runSendCommand(ctx, relay, reader)
			result <- err
		}()
		if relay.WaitUntil(func(r ticktest.Record) bool { return len(r.Events) > 0 }); test.isSignaled {
			stop()
		}
		assert.RequireNoError(t, writer.Close())
		// The goodbye of a source that the record names would complete the batch.
		err, records := <-result, listFailedBatches(t, directory)
		if len(records) != test.expectedCount || len(records) > 0 && slices.Contains(relay.GetRecord().Sources, records[0].Source) {
			t.Errorf("%+v: the records are %v with error %v", test, records, err)
		}
		stop()
	}
}

func TestSignalJustAfterTheEndOfAPipeIsRecorded(t *testing.T) {
	t.Parallel()
	relay, directory := startRelayWithRunDirectory(t, ticktest.Behavior{})
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	sender := &eventSender{stderr: io.Discard, timeout: time.Minute, interrupted: t.Context(), dial: unixsocket.Dial, inputID: "pipe"}
	sender.stdin = checkedReader{strings.NewReader(""), func() { time.AfterFunc(time.Millisecond, stop) }}
	if err, records := sender.sendBatch(ctx, relay.SocketPath), listFailedBatches(t, directory); err == nil || len(records) != 1 {
		t.Errorf("the records are %v with error %v, expected 1", records, err)
	}
}

func TestContinuousPipeThatEndsWithinAnEventIsALoss(t *testing.T) {
	t.Parallel()
	relay := ticktest.StartRelay(t, ticktest.Behavior{})
	_, err := runSendCommand(t.Context(), relay, strings.NewReader("{}\n{\"type\":"), "--continuous", "--max-lag=1m")
	if r := relay.GetRecord(); !errors.Is(err, client.ErrDiscarded) || r.GapCount == 0 {
		t.Errorf("error is %v and record is %+v, expected a loss", err, r)
	}
}

func TestUsageErrorIsRecordedUntilEachFileIsSent(t *testing.T) {
	// os.Args is global, so this test is not parallel.
	defer func(arguments []string) { os.Args = arguments }(os.Args)
	relay, directory := startRelayWithRunDirectory(t, ticktest.Behavior{})
	first, second := filepath.Join(t.TempDir(), "1.jsonl"), filepath.Join(t.TempDir(), "2.jsonl")
	assert.RequireNoError(t, errors.Join(os.WriteFile(first, nil, 0o600), os.WriteFile(second, nil, 0o600)))
	for _, test := range []struct {
		arguments     []string
		expectedCount int
	}{{[]string{first, second}, 2}, {[]string{first}, 1}, {[]string{second}, 0}, {[]string{"--follow", first, second}, 0}, {[]string{"--timeout=0", first}, 1}, {[]string{"--timeout=60", first}, 2}} {
		os.Args = append([]string{"kalcount", "send"}, test.arguments...)
		_, err := runSendCommand(t.Context(), relay, nil, test.arguments...)
		if records := listFailedBatches(t, directory); len(records) != test.expectedCount {
			t.Errorf("%+v: the records are %v with error %v", test, records, err)
		}
	}
}

func TestInvalidFlagBeforeTheSocketIsRecorded(t *testing.T) {
	// os.Args is global, so this test is not parallel.
	defer func(arguments []string) { os.Args = arguments }(os.Args)
	for commandLine, expectedCount := range map[string]int{
		"send --timeout 60 --socket SOCKET events.jsonl": 1,
		"send --timeout --socket SOCKET events.jsonl":    1,
		"send -batch --socket=SOCKET":                    1,
		"--quiet=true send --socket SOCKET":              1,
		"send --quiet --socket SOCKET --follow log":      0,
		"--quiet send --socket SOCKET events.jsonl":      2,
		"send -socket SOCKET events.jsonl":               1,
		"send --bad --socket SOCKET --follow=false log":  1,
		"send --socket SOCKET --bad --follow log":        0,
		"send --bad --socket SOCKET --follow=true log":   0,
		"--quiet send --socket SOCKET --continuous":      1,
		"send --quiet --socket":                          0,
	} {
		socketPath := filepath.Join(t.TempDir(), "events.sock")
		directory := runfile.FindDirectory(socketPath)
		assert.RequireNoError(t, directory.Create(-1))
		os.Args = []string{"kalcount"}
		for argument := range strings.FieldsSeq(commandLine) {
			os.Args = append(os.Args, strings.ReplaceAll(argument, "SOCKET", socketPath))
		}
		command := newRootCommand()
		command.SetErr(io.Discard)
		if err, records := executeCommand(command), listFailedBatches(t, directory); err == nil || len(records) != expectedCount {
			t.Errorf("%s: the records are %v with error %v, expected %d", commandLine, records, err, expectedCount)
		}
	}
}

func TestBatchIsRecordedWhileItWaitsForAConnectedRelay(t *testing.T) {
	t.Parallel()
	relay, directory := startRelayWithRunDirectory(t, ticktest.Behavior{NotCountingReason: "waiting"})
	path, result := filepath.Join(t.TempDir(), "events.jsonl"), make(chan error, 1)
	assert.RequireNoError(t, os.WriteFile(path, []byte("{}\n"), 0o600))
	go func() {
		_, err := runSendCommand(t.Context(), relay, nil, "--timeout=1h", path)
		result <- err
	}()
	relay.WaitUntil(func(ticktest.Record) bool { return len(listFailedBatches(t, directory)) == 1 })
	relay.SetBehavior(ticktest.Behavior{})
	if err, records := <-result, listFailedBatches(t, directory); err != nil || len(records) != 0 {
		t.Errorf("the records are %v with error %v, expected none", records, err)
	}
}

// Any second can be a round's boundary.
func TestPartialBatchIsRecordedOnBothSidesOfABoundary(t *testing.T) {
	t.Parallel()
	relay, directory := startRelayWithRunDirectory(t, ticktest.Behavior{})
	reader, writer := io.Pipe()
	sender := &eventSender{stdin: reader, stderr: io.Discard, timeout: time.Minute, interrupted: t.Context(), dial: unixsocket.Dial, isRegularFile: true, inputID: "file"}
	result := make(chan error, 1)
	go func() { result <- sender.sendBatch(t.Context(), relay.SocketPath) }()
	_, err := io.WriteString(writer, "{}\n{}\n")
	assert.RequireNoError(t, err)
	relay.WaitUntil(func(r ticktest.Record) bool { return len(r.Events) > 0 }) // Their tick has ended.
	boundary := time.Now().Truncate(time.Second)
	writer.CloseWithError(io.ErrUnexpectedEOF)
	err = <-result
	// A record without an end would last until the time of this listing.
	records, listErr := directory.ListBatchRecords(boundary.Add(time.Hour), time.Time{})
	assert.RequireNoError(t, listErr)
	if err == nil || len(records) != 1 || !records[0].StartedAt.Before(boundary) || records[0].EndedAt.Before(boundary) || records[0].EndedAt.After(time.Now()) {
		t.Fatalf("the records are %v with error %v, expected one that spans %v and has ended", records, err, boundary)
	}
	if sources := relay.GetRecord().Sources; slices.Contains(sources, records[0].Source) {
		t.Errorf("the record is %v, expected none of the sources %q, whose goodbye would complete it", records[0], sources)
	}
}
