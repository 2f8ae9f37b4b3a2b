package installed_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
	"github.com/kalvane/kalcount/internal/storage"
)

func TestRootLeavesEveryFileToTheNodesUser(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can change a file's owner")
	}
	const userID = 65534
	cfg := configtest.NewNode(t, config.Keeper, 1)
	directory := filepath.Dir(cfg.Path)
	assert.RequireNoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error { return os.Chown(path, userID, userID) }))
	assert.RequireNoError(t, installed.Open(cfg).WithLock(func() error {
		return installed.Open(cfg).SaveGenerations(configtest.NewGenerations())
	}))
	installedtest.Approve(t, cfg, approval.Roster, configtest.FormatRoster(13), time.Now())
	assert.RequireNoError(t, storage.CreateDirectory(directory+"/nodes/new", func(path string) error { return storage.CreateFile(path+"/key", nil, 0o600) }))
	assert.RequireNoError(t, errors.Join(storage.CreateFile(directory+"/output.key", nil, 0o600), storage.ReplaceFile(directory+"/output.csv", nil)))
	assert.RequireNoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Sys().(*syscall.Stat_t).Uid != userID {
			t.Errorf("%s belongs to root, expected user ID %d", path, userID)
		}
		return err
	}))
}

func TestFailedWriteReplacesNoFile(t *testing.T) {
	directory := t.TempDir()
	path := configtest.WriteFile(t, directory+"/first", "old")
	assert.ExpectError(t, storage.ReplaceFiles(storage.File{Path: path, Data: []byte("new")}, storage.File{Path: directory + "/missing/second"}), "no such file")
	if entries, _ := os.ReadDir(directory); len(entries) != 1 || configtest.ReadFile(t, path) != "old" {
		t.Errorf("the directory has %v and the text %q, expected only the old file", entries, configtest.ReadFile(t, path))
	}
}

func TestOnlyAChangeCreatesTheApprovedDirectoryAndTheNodeCanReadIt(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	defer syscall.Umask(syscall.Umask(0o077))
	assert.RequireNoError(t, installed.Open(cfg).WithReadLock(func() error { return nil }))
	_, err := os.Stat(cfg.ApprovedDirectory)
	assert.ExpectError(t, err, "no such file")
	assert.RequireNoError(t, installed.Open(cfg).WithLock(func() error { return nil }))
	if info, err := os.Stat(cfg.ApprovedDirectory); err != nil || info.Mode().Perm() != 0o755 {
		t.Errorf("the directory is %v (error %v), expected mode 0755", info, err)
	}
}
