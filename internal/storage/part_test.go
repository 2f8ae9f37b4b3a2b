package storage_test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/storage"
)

func TestPartsGiveTheFileAndEachShowsAnyCorruption(t *testing.T) {
	const partSize = 7
	directory := t.TempDir()
	store, err := storage.Open(directory)
	assert.RequireNoError(t, err)
	defer store.Close()
	if _, _, err := store.ReadPart("file", 0, partSize); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a missing file gives the error %v", err)
	}
	expected := []byte("a file of several parts")
	assert.RequireNoError(t, store.Write("file", expected))
	var joined []byte
	for len(joined) < len(expected) {
		part, totalSize, err := store.ReadPart("file", len(joined), partSize)
		if joined = append(joined, part...); err != nil || totalSize != len(expected) || len(part) == 0 || len(part) > partSize || !bytes.HasPrefix(expected, joined) {
			t.Fatalf("the parts give %q of %d bytes with the error %v, expected %q", joined, totalSize, err, expected)
		}
	}
	intact := storage.AppendRecord(nil, expected)
	for index := range intact {
		flipped := bytes.Clone(intact)
		flipped[index] ^= 1
		for _, content := range [][]byte{flipped, intact[:index]} {
			assert.RequireNoError(t, os.WriteFile(filepath.Join(directory, "file"), content, 0o600))
			for offset := 0; offset < len(expected); offset += partSize {
				if _, _, err := store.ReadPart("file", offset, partSize); !errors.Is(err, node.ErrCorrupt) {
					t.Fatalf("the content %q gives the error %v at offset %d, expected ErrCorrupt", content, err, offset)
				}
			}
		}
	}
}
