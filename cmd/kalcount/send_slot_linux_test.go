package main

import (
	"errors"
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
	"github.com/kalvane/kalcount/internal/tick/ticktest"
	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestRestartedFollowerReadsARotatedFile(t *testing.T) {
	t.Parallel()
	l, _ := startFollowingWithRunDirectory(t)
	l.appendLines(`{"n":1}`)
	l.waitForEvent(`{"n":1}`)
	assert.RequireNoError(t, os.Rename(l.path, l.path+".1"))
	l.appendLines(`{"n":2}`)
	_, err := l.stop()
	assert.RequireNoError(t, err)
	l = startFollowing(t, l.relay, l.path)
	rotated := &followedLog{T: t, path: l.path + ".1"}
	rotated.appendLines(`{"n":3}`)
	l.appendLines(`{"n":4}`)
	if _, err := l.stop(); err != nil || !slices.Contains(l.relay.GetRecord().Events, `{"n":3}`) {
		t.Errorf("error is %v and record is %+v, expected the event of the rotated file", err, l.relay.GetRecord())
	}
	rotated.appendLines(`{"n":5}`)
	if _, err := startFollowing(t, l.relay, l.path).stop(); !errors.Is(err, client.ErrDiscarded) {
		t.Errorf("error is %v, expected %v", err, client.ErrDiscarded)
	}
}

// The second slot is that of a follower in another container.
func TestFollowersOfTwoLogsWithOnePathKeepTheirOwnRuns(t *testing.T) {
	t.Parallel()
	relay, directory := startRelayWithRunDirectory(t, ticktest.Behavior{})
	path := filepath.Join(t.TempDir(), "events.jsonl")
	l := startFollowing(t, relay, path)
	l.waitForLogRunCount(directory, 1)
	other := selectTestSlot(t, directory, path, "other")
	assert.RequireNoError(t, directory.SaveLogRun(other.getKey(), runfile.BuildPauseHello(other.getKey(), time.Now())))
	other.unlockSlot()
	_, err := l.stop()
	if runs, listErr := directory.ListAllLogRuns(); err != nil || listErr != nil || len(runs) != 2 {
		t.Errorf("the log runs are %+v with errors %v and %v, expected 2", runs, err, listErr)
	}
}

// selectTestSlot starts like the follower of a log whose file list is fileList.
func selectTestSlot(t *testing.T, directory runfile.Directory, path, fileList string) *logSlot {
	slot := &logSlot{directory: directory, logPath: path}
	assert.RequireNoError(t, slot.selectSlot(func(list []byte) (bool, error) { return string(list) == fileList, nil }))
	slot.saveFileList([]byte(fileList))
	t.Cleanup(slot.unlockSlot)
	return slot
}

func createRunDirectory(t *testing.T) runfile.Directory {
	directory := runfile.FindDirectory(filepath.Join(t.TempDir(), "events.sock"))
	assert.RequireNoError(t, directory.Create(-1))
	return directory
}

func TestFollowerFindsItsSlotInAnyOrderOfStarts(t *testing.T) {
	directory := createRunDirectory(t)
	expectSlot := func(fileList string, expectedIndex int, isAmbiguous bool) *logSlot {
		t.Helper()
		slot := selectTestSlot(t, directory, "log", fileList)
		if slot.index != expectedIndex || slot.isAmbiguous != isAmbiguous {
			t.Errorf("fileList %s: slot is %+v, expected index %d and isAmbiguous %t", fileList, slot, expectedIndex, isAmbiguous)
		}
		return slot
	}
	first, second := expectSlot("a", 0, false), expectSlot("b", 1, false)
	assert.RequireNoError(t, directory.SaveLogRun(first.getKey(), runfile.BuildPauseHello(first.getKey(), time.Now())))
	first.unlockSlot()
	second.unlockSlot()
	expectSlot("b", 1, false).unlockSlot()
	expectSlot("a", 0, false).unlockSlot()
	// A new file must not end the pause of slot 0.
	second = expectSlot("c", 1, true)
	assert.RequireNoError(t, directory.RemoveAllLogRuns())
	second.saveFileList([]byte("c"))
	second.unlockSlot()
	expectSlot("d", 1, false)
}

func TestFollowersThatPrecedeTheRunDirectoryGetDifferentSlots(t *testing.T) {
	directory := runfile.FindDirectory(filepath.Join(t.TempDir(), "events.sock"))
	first, second := selectTestSlot(t, directory, "log", "a"), selectTestSlot(t, directory, "log", "b")
	assert.RequireNoError(t, directory.Create(-1))
	first.saveFileList([]byte("a"))
	if second.saveFileList([]byte("b")); first.getKey() == second.getKey() {
		t.Errorf("both followers have the key %q", first.getKey())
	}
}

func TestFirstFollowerOfASecondLogLeavesThePauseOfTheFirst(t *testing.T) {
	directory := createRunDirectory(t)
	first := selectTestSlot(t, directory, "log", "a")
	assert.RequireNoError(t, directory.SaveLogRun(first.getKey(), runfile.BuildPauseHello(first.getKey(), time.Now())))
	first.unlockSlot()
	var violation error
	if selectTestSlot(t, directory, "log", "b").getKey() == first.getKey() {
		violation = errors.New("the follower of another log ends the pause")
	}
	knownissue.ExpectFailure(t, "followers-share-log-path", violation)
}

func TestFailedStartLeavesALogRunOnlyForALogWithoutARecord(t *testing.T) {
	for isOtherLog, expectedCount := range map[bool]int{false: 1, true: 2} {
		directory, logDirectory := createRunDirectory(t), filepath.Join(t.TempDir(), "log")
		assert.RequireNoError(t, os.Mkdir(logDirectory, 0o700))
		path := filepath.Join(logDirectory, "missing", "events.jsonl")
		running := selectTestSlot(t, directory, path, "a")
		assert.RequireNoError(t, directory.SaveLogRun(running.getKey(), runfile.BuildPauseHello(running.getKey(), time.Now())))
		if isOtherLog { // As in another container.
			assert.RequireNoError(t, errors.Join(os.Rename(logDirectory, logDirectory+".1"), os.Mkdir(logDirectory, 0o700)))
		}
		record := newLogRecord(&eventSender{inputName: path}, directory)
		startErr := record.recordFailedStart(os.ErrPermission)
		record.slot.unlockSlot()
		if runs, err := directory.ListAllLogRuns(); !errors.Is(startErr, os.ErrPermission) || err != nil || len(runs) != expectedCount {
			t.Errorf("isOtherLog %t: the log runs are %+v with errors %v and %v, expected %d", isOtherLog, runs, startErr, err, expectedCount)
		}
	}
}

// isPathOpen reports whether this process has a descriptor of path.
func isPathOpen(path string) bool {
	links, _ := filepath.Glob("/proc/self/fd/*") // The pattern is valid.
	return slices.ContainsFunc(links, func(link string) bool {
		destination, _ := os.Readlink(link) // A descriptor that has been closed has none.
		return destination == path
	})
}

func TestFollowerReleasesItsSlotBeforeItsLog(t *testing.T) {
	t.Parallel()
	l, directory := startFollowingWithRunDirectory(t)
	l.waitForLogRunCount(directory, 1)
	logDirectory, err := filepath.EvalSymlinks(filepath.Dir(l.path))
	assert.RequireNoError(t, err)
	slotFile, err := os.Open((&logSlot{directory: directory, logPath: l.path}).formatPath(0))
	assert.RequireNoError(t, err)
	defer slotFile.Close()
	result := make(chan error, 1)
	go func() {
		for isPathOpen(logDirectory) { // That descriptor holds the log's lock.
			time.Sleep(time.Millisecond)
		}
		result <- syscall.Flock(int(slotFile.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	}()
	_, err = l.stop()
	assert.RequireNoError(t, errors.Join(err, <-result))
}

func TestWriteToARotatedFileOfARequiredLogDuringAStopIsALoss(t *testing.T) {
	t.Parallel()
	l, _ := startFollowingWithRunDirectory(t)
	l.appendLines(heartbeatLine)
	_, err := l.stop()
	assert.RequireNoError(t, err)
	l.appendLines("{}")
	assert.RequireNoError(t, errors.Join(os.Rename(l.path, l.path+".1"), os.WriteFile(l.path, nil, 0o600)))
	if stderr, err := startFollowing(t, l.relay, l.path).stop(); !errors.Is(err, client.ErrDiscarded) || !strings.Contains(stderr, "previous run") {
		t.Errorf("error is %v and stderr is %q, expected a loss since the previous run", err, stderr)
	}
}
