package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
)

func expectError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Errorf("error is %v, expected %v", err, expected)
	}
}

func openStore(t testing.TB, directory string) *Store {
	store, err := Open(directory)
	assert.RequireNoError(t, err)
	t.Cleanup(func() { assert.RequireNoError(t, store.Close()) })
	return store
}

func createFutureRecord() []byte {
	record := AppendRecord(nil, []byte("future"))
	record[versionOffset]++
	binary.LittleEndian.PutUint32(record, crc32.Checksum(record[lengthOffset:], getChecksumTable()))
	return record
}

func TestFilesSurviveReopening(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "missing", "state")
	store := openStore(t, directory)
	var group sync.WaitGroup
	for _, name := range []string{"top", "rounds/c", "rounds/a", "rounds/b"} {
		group.Go(func() { expectError(t, errors.Join(store.Write(name, nil), store.Write(name, []byte(name))), nil) })
	}
	group.Wait()
	assert.RequireNoError(t, errors.Join(store.Remove("rounds/b"), store.Remove("rounds/b"), store.Remove("missing/file"), store.Close()))
	expectError(t, store.Write("top", nil), fs.ErrClosed)
	temporaryPath := filepath.Join(directory, "rounds", temporaryPrefix+"1")
	assert.RequireNoError(t, os.WriteFile(temporaryPath, nil, 0o600))

	store = openStore(t, directory)
	if names, err := store.List("rounds"); err != nil || !slices.Equal(names, []string{"a", "c"}) {
		t.Errorf("List returned %v, %v", names, err)
	}
	if names, err := store.List("missing"); err != nil || names != nil {
		t.Errorf("List of a missing directory returned %v, %v", names, err)
	}
	if data, err := store.Read("rounds/a"); err != nil || string(data) != "rounds/a" {
		t.Errorf("Read returned %q, %v", data, err)
	}
	_, err := store.Read("rounds/b")
	expectError(t, err, fs.ErrNotExist)
	_, err = os.Stat(temporaryPath)
	expectError(t, err, fs.ErrNotExist)
	for name, expectedMode := range map[string]fs.FileMode{".": 0o700, "rounds": 0o700, "top": 0o600} {
		if info, err := os.Stat(filepath.Join(directory, name)); err != nil || info.Mode().Perm() != expectedMode {
			t.Errorf("%s does not have mode %v; error %v", name, expectedMode, err)
		}
	}
}

func TestDirectoryIsExclusive(t *testing.T) {
	_, err := Open(openStore(t, t.TempDir()).path)
	expectError(t, err, ErrLocked)
}

func TestInvalidNamesAreRefused(t *testing.T) {
	store := openStore(t, filepath.Join(t.TempDir(), "state"))
	for _, name := range []string{"", ".", "../a", "a/b/c", "a/", "a/..", temporaryPrefix + "a"} {
		if store.Write(name, nil) == nil {
			t.Errorf("name %q was accepted", name)
		}
	}
}

func TestFailedWriteLeavesNoTemporaryFile(t *testing.T) {
	store := openStore(t, t.TempDir())
	assert.RequireNoError(t, store.Write("rounds/a", nil))
	if store.Write("rounds", nil) == nil {
		t.Error("a file replaced a directory")
	}
	if entries, _ := os.ReadDir(store.path); len(entries) != 1 {
		t.Errorf("the directory holds %v", entries)
	}
}

func TestEveryBitFlipAndTruncationIsCorruption(t *testing.T) {
	record := AppendRecord(nil, []byte("payload"))
	for bit := range 8 * len(record) {
		flipped := slices.Clone(record)
		flipped[bit/8] ^= 1 << (bit % 8)
		for _, corrupt := range [][]byte{flipped, record[:bit/8], make([]byte, bit/8)} {
			_, err := ParseRecord(corrupt)
			expectError(t, err, node.ErrCorrupt)
		}
	}
}

func TestUnknownVersionIsNotCorruption(t *testing.T) {
	store := openStore(t, t.TempDir())
	path := filepath.Join(store.path, "file")
	assert.RequireNoError(t, os.WriteFile(path, createFutureRecord(), 0o600))
	_, readErr := store.Read("file")
	_, logErr := store.OpenLog("file", nil)
	for _, err := range []error{readErr, logErr} {
		if !errors.Is(err, ErrUnknownVersion) || errors.Is(err, node.ErrCorrupt) {
			t.Errorf("error is %v, expected only ErrUnknownVersion", err)
		}
	}
	if content, _ := os.ReadFile(path); !bytes.Equal(content, createFutureRecord()) {
		t.Error("OpenLog changed a file of an unknown version")
	}
}

// BenchmarkAppend stores 6,500 enrollments of 7,000 bytes per operation.
func BenchmarkAppend(b *testing.B) {
	records := slices.Repeat([][]byte{make([]byte, 7000)}, 6500)
	for _, batchSize := range []int{10, 100, 500} {
		b.Run(fmt.Sprintf("batch_%d", batchSize), func(b *testing.B) {
			for b.Loop() {
				log, _ := openLog(b, openStore(b, b.TempDir()))
				for batch := range slices.Chunk(records, batchSize) {
					_, err := log.Append(batch)
					assert.RequireNoError(b, err)
				}
			}
		})
	}
}
