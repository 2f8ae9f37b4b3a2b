package main

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/runfile"
	"github.com/kalvane/kalcount/internal/tick/ticktest"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

func TestFailedBatchIsRecordedUntilTheSameFileIsSent(t *testing.T) {
	t.Parallel()
	relay, path := ticktest.StartRelay(t, ticktest.Behavior{}), filepath.Join(t.TempDir(), "events.jsonl")
	directory := runfile.FindDirectory(relay.SocketPath)
	assert.RequireNoError(t, errors.Join(directory.Create(-1), os.WriteFile(path, []byte("{}\n"), 0o600), os.WriteFile(path+".2", nil, 0o600)))
	send := func(isSuccess bool, expectedCount int, arguments ...string) {
		t.Helper()
		_, sendErr := runSendCommand(t.Context(), relay, nil, arguments...)
		if records, err := directory.ListBatchRecords(time.Now(), time.Time{}); (sendErr == nil) != isSuccess || err != nil || len(records) != expectedCount {
			t.Errorf("%q: the records are %v with errors %v and %v, expected %d", arguments, records, sendErr, err, expectedCount)
		}
	}
	relay.Stop()
	send(false, 0, "--timeout=10ms", os.DevNull)
	send(false, 1, "--timeout=10ms", path)
	relay.Start()
	send(true, 1, path+".2")
	send(true, 0, path)
	send(false, 1, path+".3")
	assert.RequireNoError(t, os.Rename(path, path+".3"))
	send(true, 0, path+".3")
	send(false, 1, path)
	assert.RequireNoError(t, errors.Join(os.WriteFile(path, nil, 0o600), os.Chtimes(path, time.Time{}, time.Now().Add(time.Second))))
	send(true, 1, path)
	send(false, 2, filepath.Dir(path))
}

// slowConnection delivers one byte of the relay's replies per millisecond.
type slowConnection struct{ net.Conn }

func (c slowConnection) Read(buffer []byte) (int, error) {
	time.Sleep(time.Millisecond)
	return c.Conn.Read(buffer[:1])
}

func TestSendWaitsWhileTheRelayRejectsLines(t *testing.T) {
	t.Parallel()
	relay := ticktest.StartRelay(t, ticktest.Behavior{})
	sender := &eventSender{stdin: strings.NewReader(strings.Repeat("invalid\n", 120)), stderr: io.Discard, timeout: 5 * time.Second, interrupted: t.Context()}
	sender.dial = func(ctx context.Context, socketPath string) (net.Conn, error) {
		connection, err := unixsocket.Dial(ctx, socketPath)
		return slowConnection{connection}, err
	}
	if err := sender.sendBatch(t.Context(), relay.SocketPath); err == nil || errors.Is(err, client.ErrNoBye) {
		t.Errorf("error is %v, expected only the rejections", err)
	}
}

// checkedReader calls check before each read.
type checkedReader struct {
	io.Reader
	check func()
}

func (r checkedReader) Read(buffer []byte) (int, error) {
	r.check()
	return r.Reader.Read(buffer)
}

func TestSendDoesNotRunAheadOfRejections(t *testing.T) {
	t.Parallel()
	relay, maxPendingCount := ticktest.StartRelay(t, ticktest.Behavior{}), int64(0)
	sender := &eventSender{stderr: io.Discard, timeout: time.Minute, interrupted: t.Context(), dial: unixsocket.Dial}
	sender.stdin = checkedReader{strings.NewReader(strings.Repeat("invalid\n", 3*maxPendingRejectionCount)), func() {
		relay.WaitUntil(func(ticktest.Record) bool {
			status := sender.source.GetStatus()
			return status.SentCount == 0 || status.RejectedCount > 0
		})
		maxPendingCount = max(maxPendingCount, sender.source.GetStatus().PendingCount)
	}}
	if err := sender.sendBatch(t.Context(), relay.SocketPath); errors.Is(err, client.ErrNoBye) || maxPendingCount > maxPendingRejectionCount {
		t.Errorf("maxPendingCount is %d with error %v, expected at most %d", maxPendingCount, err, maxPendingRejectionCount)
	}
}

func TestFileThatCannotBeReadToItsEndIsRecorded(t *testing.T) {
	t.Parallel()
	info, err := os.Stat("send_batch_test.go")
	assert.RequireNoError(t, err)
	for firstLines, expectedCount := range map[string]int{"": 0, "{}\n{}\n": 1} {
		relay := ticktest.StartRelay(t, ticktest.Behavior{})
		directory := runfile.FindDirectory(relay.SocketPath)
		assert.RequireNoError(t, directory.Create(-1))
		send := func(input io.Reader, expectedCount int) {
			t.Helper()
			sender := &eventSender{stdin: input, stderr: io.Discard, timeout: time.Minute, interrupted: t.Context(), dial: unixsocket.Dial, isRegularFile: true, inputID: "file", inputInfo: info}
			sendErr := sender.sendBatch(t.Context(), relay.SocketPath)
			if records, err := directory.ListBatchRecords(time.Now(), time.Time{}); err != nil || min(len(records), 1) != expectedCount {
				t.Errorf("%q: the records are %v with errors %v and %v, expected %d", firstLines, records, sendErr, err, expectedCount)
			}
		}
		send(io.MultiReader(strings.NewReader(firstLines), iotest.ErrReader(syscall.EIO)), 1)
		send(strings.NewReader("{}\n"), expectedCount)
	}
}

func TestWaitingSendReadsOnlyTheFileOfItsStart(t *testing.T) {
	t.Parallel()
	for _, isRenamed := range []bool{true, false} {
		relay, directory := startRelayWithRunDirectory(t, ticktest.Behavior{NotCountingReason: "waiting"})
		path, result := filepath.Join(t.TempDir(), "events.jsonl"), make(chan error, 1)
		assert.RequireNoError(t, os.WriteFile(path, []byte("{}\n"), 0o600))
		go func() {
			_, err := runSendCommand(t.Context(), relay, nil, "--timeout=1h", path)
			result <- err
		}()
		if relay.WaitUntil(func(r ticktest.Record) bool { return r.HelloCount > 0 }); isRenamed {
			assert.RequireNoError(t, os.Remove(path))
		}
		assert.RequireNoError(t, os.WriteFile(path, []byte("{\"next\":1}\n"), 0o600))
		relay.SetBehavior(ticktest.Behavior{})
		err, events, records := <-result, relay.GetRecord().Events, listFailedBatches(t, directory)
		if isRenamed && (err != nil || len(events) != 1 || events[0] != "{}" || len(records) != 0) ||
			!isRenamed && (err == nil || len(events) != 0 || len(records) != 1) {
			t.Errorf("with isRenamed = %t the events are %q and the records %v, with error %v", isRenamed, events, records, err)
		}
	}
}

func TestBatchIsRecordedFromItsFirstReadUntilItsBye(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		behavior      ticktest.Behavior
		expectedCount int
	}{{ticktest.Behavior{}, 0}, {ticktest.Behavior{UncountedReason: "no round"}, 0}, {ticktest.Behavior{OmitAcks: true}, 1}} {
		relay, directory := startRelayWithRunDirectory(t, test.behavior)
		interrupted, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		sender := &eventSender{stderr: io.Discard, timeout: time.Minute, interrupted: interrupted, dial: unixsocket.Dial, inputID: "pipe"}
		sender.stdin = checkedReader{strings.NewReader("{}\ninvalid\n"), func() {
			if records := listFailedBatches(t, directory); len(records) != 1 || records[0].Source != sender.source.GetStatus().SourceID {
				t.Errorf("the records at a read are %v, expected that of the source", records)
			}
		}}
		result := make(chan error, 1)
		go func() { result <- sender.sendBatch(t.Context(), relay.SocketPath) }()
		if relay.WaitUntil(func(r ticktest.Record) bool { return len(r.Events) > 0 && r.GoodbyeCount > 0 }); test.behavior.OmitAcks {
			interrupt()
		}
		err, records := <-result, listFailedBatches(t, directory)
		if len(records) != test.expectedCount || len(records) > 0 && !slices.Contains(relay.GetRecord().Sources, records[0].Source) {
			t.Errorf("%+v: the records are %v with error %v", test, records, err)
		}
	}
}

// Any second can be a round's boundary.
func TestFailedPipeIsRecordedUntilTheCommandEnds(t *testing.T) {
	t.Parallel()
	relay, directory := startRelayWithRunDirectory(t, ticktest.Behavior{NotCountingReason: "waiting"})
	reader, _ := createPipe(t)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	result := make(chan error, 1)
	go func() {
		_, err := runSendCommand(ctx, relay, reader, "--timeout=1h")
		result <- err
	}()
	relay.WaitUntil(func(r ticktest.Record) bool { return r.HelloCount > 0 })
	boundary := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(boundary))
	stop()
	if err, records := <-result, listFailedBatches(t, directory); err == nil || len(records) != 1 || records[0].EndedAt.Before(boundary) {
		t.Errorf("the records are %v with error %v, expected one that reaches %v", records, err, boundary)
	}
}

func TestRecordShowsNoExactDurationOfItsBatch(t *testing.T) {
	t.Parallel()
	relay, directory := startRelayWithRunDirectory(t, ticktest.Behavior{OmitAcks: true})
	expectName := func(pattern string) {
		t.Helper()
		if paths, err := filepath.Glob(filepath.Join(string(directory), pattern)); len(paths) != 1 {
			t.Errorf("the records are %v with error %v, expected %s", listFailedBatches(t, directory), err, pattern)
		}
	}
	interrupted, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	sender := &eventSender{stdin: strings.NewReader("{}\n"), stderr: io.Discard, timeout: time.Minute, interrupted: interrupted, dial: unixsocket.Dial, inputID: "pipe"}
	result := make(chan error, 1)
	go func() { result <- sender.sendBatch(t.Context(), relay.SocketPath) }()
	relay.WaitUntil(func(r ticktest.Record) bool { return len(r.Events) > 0 && r.GoodbyeCount > 0 })
	expectName("batch-run-*-0-*")
	interrupt()
	assert.ExpectError(t, <-result, "goodbye")
	expectName("batch-run-*-*000-*")
}

// ext4 gives the next file the inode of a removed one.
func TestFileWithTheInodeAndTimeOfAnUnsentOneKeepsItsRecord(t *testing.T) {
	t.Parallel()
	relay, directory := startRelayWithRunDirectory(t, ticktest.Behavior{})
	path, modifiedAt := filepath.Join(t.TempDir(), "events.jsonl"), time.Unix(1_000_000_000, 0)
	assert.RequireNoError(t, errors.Join(os.WriteFile(path, []byte("{}\n"), 0o600), os.Chtimes(path, modifiedAt, modifiedAt)))
	relay.Stop()
	_, err := runSendCommand(t.Context(), relay, nil, "--timeout=50ms", path)
	assert.ExpectError(t, err, "no event was sent")
	assert.RequireNoError(t, errors.Join(os.Remove(path), os.WriteFile(path, nil, 0o600), os.Chtimes(path, modifiedAt, modifiedAt)))
	relay.Start()
	_, err = runSendCommand(t.Context(), relay, nil, path)
	if records := listFailedBatches(t, directory); err != nil || len(records) != 1 {
		t.Errorf("the records are %v with error %v, expected 1", records, err)
	}
}

func TestFileIDDependsOnTheDeviceAndTheChangeTime(t *testing.T) {
	first, later := formatFileID(&unix.Stat_t{}), formatFileID(&unix.Stat_t{Ctim: unix.Timespec{Nsec: 1}})
	if elsewhere := formatFileID(&unix.Stat_t{Dev: 1}); first == later || first == elsewhere {
		t.Errorf("the IDs are %q, %q and %q, expected different ones", first, later, elsewhere)
	}
}

func TestOverwrittenFileWithItsOldTimeHasAnotherID(t *testing.T) {
	sender, modifiedAt := &eventSender{inputName: filepath.Join(t.TempDir(), "events.jsonl")}, time.Unix(1_000_000_000, 0)
	writeBatch := func(lines string) (inputID string) {
		assert.RequireNoError(t, errors.Join(os.WriteFile(sender.inputName, []byte(lines), 0o600), os.Chtimes(sender.inputName, modifiedAt, modifiedAt), sender.inspectInput()))
		return sender.inputID
	}
	firstID := writeBatch("{}\n")
	time.Sleep(50 * time.Millisecond) // Before Linux 6.13, two changes within one timer tick get the same time.
	if firstID == writeBatch("{}\n{}\n") {
		t.Error("the second batch would remove the record of the first")
	}
}
