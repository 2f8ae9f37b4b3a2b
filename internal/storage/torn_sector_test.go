package storage

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// A power loss stores only the first half of the bytes that an update changes, all of which are in one sector.
func TestUpdateThatTearsASectorLeavesThePreviousVersion(t *testing.T) {
	directory := t.TempDir()
	store, err := Open(directory)
	assert.RequireNoError(t, err)
	defer store.Close()
	path := filepath.Join(directory, "file")
	var versions [2][]byte
	for index := range versions {
		assert.RequireNoError(t, store.Update("file", bytes.Repeat([]byte{byte('a' + index)}, 200), 200))
		versions[index], err = os.ReadFile(path)
		assert.RequireNoError(t, err)
	}
	tornOffset := bytes.Index(versions[1], []byte("bbbb")) + 100
	assert.RequireNoError(t, os.WriteFile(path, append(versions[1][:tornOffset], versions[0][tornOffset:]...), 0o600))
	data, err := store.Read("file")
	if err == nil && data[0] != 'a' {
		t.Fatalf("the file has %q, expected the previous version", data)
	}
	knownissue.ExpectFailure(t, "torn-sector-corrupts-state-file", err, "corrupt")
}
