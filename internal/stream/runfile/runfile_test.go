package runfile

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream"
)

const testKey = "3b6a27bcceb6a42d"

func createDirectory(t *testing.T, names ...string) (socketPath string) {
	socketPath = t.TempDir() + "/events.sock"
	assert.RequireNoError(t, SyncDirectory(socketPath, testKey, names, -1))
	return socketPath
}

func startRun(t *testing.T, recorder *Recorder, expectedSource string) stream.Run {
	t.Helper()
	t.Cleanup(recorder.Close)
	run, err := recorder.StartRun(time.Minute)
	if err != nil || run.Source != expectedSource || !recorder.IsRunCurrent() {
		t.Fatalf("the run is %+v with the error %v, expected a current one of %s", run, err, expectedSource)
	}
	return run
}

func TestEachRunNamesItsPredecessor(t *testing.T) {
	socketPath := createDirectory(t, "exit")
	recorder := NewRecorder(socketPath, "")
	first := startRun(t, recorder, "exit@"+testKey)
	assert.RequireNoError(t, SyncDirectory(socketPath, testKey, []string{"exit"}, os.Getgid()))
	second := startRun(t, NewRecorder(socketPath, ""), "exit@"+testKey)
	if !stream.IsRunID(first.Previous) || second.Previous != first.ID || recorder.IsRunCurrent() {
		t.Errorf("the runs are %+v and %+v, and the first is current: %t", first, second, recorder.IsRunCurrent())
	}
}

func TestUnnamedProducersSelectUnlockedFiles(t *testing.T) {
	socketPath := createDirectory(t, "a", "b")
	first := NewRecorder(socketPath, "")
	second := NewRecorder(socketPath, "")
	third := NewRecorder(socketPath, "")
	startRun(t, first, "a@"+testKey)
	startRun(t, second, "b@"+testKey)
	startRun(t, third, "a@"+testKey)
	// The third has replaced the second in an overlapping reload, so the first must move to the free file.
	second.Close()
	first.Close()
	third.IsRunCurrent()
	startRun(t, first, "b@"+testKey)
	third.Close()
	startRun(t, first, "b@"+testKey)
}

func TestProducerNeverCreatesItsRunFile(t *testing.T) {
	for name, expected := range map[string]string{"": "declare the source", "exit": "no such file"} {
		socketPath := createDirectory(t)
		recorder := NewRecorder(socketPath, name)
		run, err := recorder.StartRun(time.Minute)
		assert.ExpectError(t, err, expected)
		entries, _ := os.ReadDir(GetDirectory(socketPath))
		if run.Source != "" || !stream.IsRunID(run.ID) || recorder.IsRunCurrent() || len(entries) > 0 {
			t.Errorf("the run is %+v, and the directory has %v", run, entries)
		}
	}
}

func TestSyncDirectoryReplacesInvalidFilesAndRemovesUndeclaredOnes(t *testing.T) {
	socketPath := createDirectory(t, "other-key", "undeclared")
	directory := GetDirectory(socketPath)
	recorder := NewRecorder(socketPath, "other-key")
	oldRun := startRun(t, recorder, "other-key@"+testKey)
	assert.RequireNoError(t, errors.Join(
		os.WriteFile(directory+"/empty", nil, 0o600), syscall.Mkfifo(directory+"/fifo", 0o600), os.Symlink("empty", directory+"/link")))

	const newKey = "0123456789abcdef"
	names := []string{"empty", "fifo", "link", "missing", "other-key"}
	assert.RequireNoError(t, SyncDirectory(socketPath, newKey, names, -1))
	if entries, _ := os.ReadDir(directory); len(entries) != len(names) || recorder.IsRunCurrent() {
		t.Errorf("the directory has %v, and the old run is current: %t", entries, recorder.IsRunCurrent())
	}
	for _, name := range names {
		run := startRun(t, NewRecorder(socketPath, name), name+"@"+newKey)
		if info, _ := os.Lstat(directory + "/" + name); info.Mode() != fileMode || run.Previous == oldRun.ID {
			t.Errorf("%s has the mode %v and the run %s", name, info.Mode(), run.Previous)
		}
	}
}

func TestSyncDirectoryFollowsNoLink(t *testing.T) {
	socketPath, target := t.TempDir()+"/events.sock", t.TempDir()
	assert.RequireNoError(t, errors.Join(os.Symlink(target, GetDirectory(socketPath)), os.WriteFile(target+"/file", nil, 0o600)))
	assert.ExpectError(t, SyncDirectory(socketPath, testKey, nil, -1), "events.sock.sources")
	_, err := os.Stat(target + "/file")
	assert.RequireNoError(t, err)
}

func TestLinksToTheSocketResolveAsInTheKernel(t *testing.T) {
	root := t.TempDir()
	assert.RequireNoError(t, errors.Join(os.MkdirAll(root+"/relay/links", 0o700), os.Symlink("relay/links", root+"/links"),
		os.Symlink("../events.sock", root+"/links/daemon.sock"), SyncDirectory(root+"/relay/events.sock", testKey, []string{"a"}, -1)))
	startRun(t, NewRecorder(root+"/links/daemon.sock", ""), "a@"+testKey)
}

func TestStalledSyncDelaysOnlyUntilTheTimeoutAndItsFailureEndsTheRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socketPath := t.TempDir() + "/events.sock"
		assert.RequireNoError(t, SyncDirectory(socketPath, testKey, []string{"exit"}, -1))
		recorder := NewRecorder(socketPath, "")
		recorder.syncFile = func(*os.File) error {
			time.Sleep(time.Minute)
			return syscall.EIO
		}
		_, err := recorder.StartRun(time.Second)
		wasCurrent := recorder.IsRunCurrent()
		time.Sleep(time.Minute)
		if isCurrent := recorder.IsRunCurrent(); err != nil || !wasCurrent || isCurrent {
			t.Errorf("StartRun returned %v; the run is current during the fsync: %t, and after its failure: %t", err, wasCurrent, isCurrent)
		}
	})
}
