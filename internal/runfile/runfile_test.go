package runfile

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/tick"
)

func TestListRunsReturnsOnlySavedRuns(t *testing.T) {
	socketPath, linkPath := filepath.Join(t.TempDir(), "events.sock"), filepath.Join(t.TempDir(), "link.sock")
	directory := FindDirectory(socketPath)
	assert.RequireNoError(t, errors.Join(directory.Create(-1), os.Symlink(socketPath, linkPath)))
	expected := tick.Hello{Version: tick.Version, Source: "a-1 b", Start: 100, StartMilliseconds: 100_250, Acknowledged: 99, Batch: true}
	assert.RequireNoError(t, FindDirectory(linkPath).SaveRun(expected))
	for _, name := range []string{"notes", "run-", "run-0-false-a", "run--5000-false-a", "run-99999999999999999-false-a", string(GetReadMark("log"))} {
		assert.RequireNoError(t, os.WriteFile(filepath.Join(string(directory), name), nil, 0o600))
	}
	if actual, err := directory.ListRuns(); err != nil || !slices.Equal(actual, []tick.Hello{expected}) {
		t.Errorf("runs are %+v with error %v, expected %+v", actual, err, expected)
	}
}

func TestCreateFollowsNoLink(t *testing.T) {
	directory, otherPath := FindDirectory(filepath.Join(t.TempDir(), "events.sock")), filepath.Join(t.TempDir(), "state")
	assert.RequireNoError(t, errors.Join(os.Mkdir(otherPath, 0o700), os.Symlink(otherPath, string(directory))))
	createErr := directory.Create(-1)
	if info, err := os.Stat(otherPath); createErr == nil || err != nil || info.Mode().Perm() != 0o700 {
		t.Errorf("Create returned %v, and the link's target is %v with error %v", createErr, info, err)
	}
}

func TestTwoPausesInOneSecondAreTwoSources(t *testing.T) {
	first, second := BuildPauseHello("log", time.Unix(1_800_000_000, 1e8)), BuildPauseHello("log", time.Unix(1_800_000_000, 2e8))
	if first.Source == second.Source || len(first.Source) > tick.MaxSourceBytes {
		t.Errorf("sources are %q and %q, expected two valid IDs", first.Source, second.Source)
	}
}

func TestFindDirectoryResolvesLinksAsTheKernelDoes(t *testing.T) {
	root := t.TempDir()
	for _, name := range []string{"relay", "run", "var"} {
		assert.RequireNoError(t, os.Mkdir(filepath.Join(root, name), 0o700))
	}
	for name, destination := range map[string]string{"var/run": "../run", "run/relative": "../relay/events.sock", "chain": "run/relative", "cycle": "cycle"} {
		assert.RequireNoError(t, os.Symlink(destination, filepath.Join(root, name)))
	}
	directory, hello := FindDirectory(root+"/relay/events.sock"), BuildPauseHello("log", time.Unix(100, 0))
	assert.RequireNoError(t, directory.Create(-1))
	for _, name := range []string{"var/run/relative", "chain", "var/run/../relay/events.sock"} {
		if err := errors.Join(FindDirectory(root+"/"+name).SaveRun(hello), directory.RemoveRun(hello)); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	assert.ExpectError(t, FindDirectory(root+"/cycle").SaveRun(hello), "no such file")
}
