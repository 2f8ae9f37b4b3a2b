package storage

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

func TestOverwriteKeepsTheInodeAndTheSize(t *testing.T) {
	directory := t.TempDir()
	store, err := Open(directory)
	assert.RequireNoError(t, err)
	defer store.Close()
	if err := store.Overwrite("file", []byte("new")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the error for a missing file is %v, expected fs.ErrNotExist", err)
	}
	assert.RequireNoError(t, store.Write("file", []byte("old")))
	assert.RequireNoError(t, os.Link(filepath.Join(directory, "file"), filepath.Join(directory, "link")))
	assert.RequireNoError(t, store.Overwrite("file", []byte("new")))
	for _, data := range []string{"", "longer"} {
		if store.Overwrite("file", []byte(data)) == nil {
			t.Errorf("%d bytes have overwritten 3, expected an error", len(data))
		}
	}
	if data, err := store.Read("link"); string(data) != "new" {
		t.Errorf("the hard link has the data %q and the error %v, expected the overwritten data", data, err)
	}
}
