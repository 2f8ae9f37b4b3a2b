package storage

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
)

func TestUnreadableFileIsCorruptAndCanBeReplaced(t *testing.T) {
	directory := t.TempDir()
	store := openStore(t, directory)
	// Address 0 is not mapped, so reading this file fails with EIO.
	assert.RequireNoError(t, os.Symlink("/proc/self/mem", filepath.Join(directory, "result")))
	_, err := store.Read("result")
	expectError(t, err, node.ErrCorrupt)
	assert.RequireNoError(t, store.Write("result", []byte("fetched")))
	if data, err := store.Read("result"); err != nil || string(data) != "fetched" {
		t.Errorf("file holds %q with error %v, expected the new contents", data, err)
	}
}
