package storage

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
)

// slotFixture is a store with one file of Update.
type slotFixture struct {
	t     *testing.T
	store *Store
	path  string
}

func newSlotFixture(t *testing.T) slotFixture {
	directory := t.TempDir()
	return slotFixture{t, openStore(t, directory), filepath.Join(directory, "file")}
}

// updateFile returns the bytes of the file after the update.
func (f slotFixture) updateFile(data []byte, capacity int) []byte {
	f.t.Helper()
	assert.RequireNoError(f.t, f.store.Update("file", data, capacity))
	if actual, err := f.store.Read("file"); err != nil || !bytes.Equal(actual, data) {
		f.t.Fatalf("Read returned %d bytes and the error %v, expected the %d bytes of Update", len(actual), err, len(data))
	}
	content, err := os.ReadFile(f.path)
	assert.RequireNoError(f.t, err)
	return content
}

// reopenWithContent returns the fixture of a later process, which finds content in the file.
func (f slotFixture) reopenWithContent(content []byte) slotFixture {
	assert.RequireNoError(f.t, errors.Join(f.store.Close(), os.WriteFile(f.path, content, 0o600)))
	f.store = openStore(f.t, filepath.Dir(f.path))
	return f
}

func (f slotFixture) statFile() os.FileInfo {
	info, err := os.Stat(f.path)
	assert.RequireNoError(f.t, err)
	return info
}

func TestUpdateWithinTheCapacityKeepsTheInodeAndTheSize(t *testing.T) {
	const capacity = 20_000
	f := newSlotFixture(t)
	assert.RequireNoError(t, f.store.Write("file", []byte("the format of Write")))
	f.updateFile(nil, capacity)
	reserved := f.statFile()
	for _, size := range []int{capacity, 1, 0, sectorDataSize, capacity - 1, blockSize} {
		f.updateFile(bytes.Repeat([]byte{byte(size)}, size), 0)
		if info := f.statFile(); !os.SameFile(info, reserved) || info.Size() != reserved.Size() {
			t.Fatalf("an update with %d bytes has replaced or resized the file", size)
		}
	}
	f.updateFile(make([]byte, 3*capacity), capacity)
}

func TestUpdateErasesThePreviousData(t *testing.T) {
	f := newSlotFixture(t)
	for range 3 {
		f.updateFile(bytes.Repeat([]byte("secret"), 2000), 0)
		if bytes.Contains(f.updateFile(nil, 0), []byte("secret")) {
			t.Fatal("the file still has the previous data")
		}
	}
}

func TestChangedByteOfAnUpdatedFileLeavesTheLatestVersion(t *testing.T) {
	f := newSlotFixture(t)
	f.updateFile([]byte("earlier"), 0)
	content := f.updateFile([]byte("later"), 0)
	for offset := range content {
		flipped := bytes.Clone(content)
		flipped[offset] ^= 1 << (offset % 8)
		if data, err := parseFile(flipped); string(data) != "later" {
			t.Fatalf("corruption at offset %d gives the data %q and the error %v, expected the later version", offset, data, err)
		}
		flipped[(offset+blockSize)%len(content)]++
		for _, corrupt := range [][]byte{flipped, content[:offset]} {
			if data, err := parseFile(corrupt); !errors.Is(err, node.ErrCorrupt) {
				t.Fatalf("corruption of both slots at offset %d gives the data %q and the error %v, expected node.ErrCorrupt", offset, data, err)
			}
		}
	}
}

// In a file of v0.4.0, the earlier version can still be in its slot, and must not take the place of a corrupt later one.
func TestChangedByteOfAnUnmirroredFileIsCorruption(t *testing.T) {
	f := newSlotFixture(t)
	content, layout := make([]byte, 2*blockSize), slotFile{slotSize: blockSize}
	layout.encodeSlot(content[:blockSize], 1, []byte("earlier"))
	layout.encodeSlot(content[blockSize:], 2, []byte("later"))
	if data, err := parseFile(content); string(data) != "later" {
		t.Fatalf("the intact file has the data %q and the error %v, expected the later version", data, err)
	}
	for offset := range content {
		flipped, zeroed := bytes.Clone(content), bytes.Clone(content)
		flipped[offset] ^= 1 << (offset % 8)
		clear(zeroed[offset/sectorSize*sectorSize:][:sectorSize])
		for _, corrupt := range [][]byte{flipped, zeroed, content[:offset]} {
			if data, err := parseFile(corrupt); !errors.Is(err, node.ErrCorrupt) {
				t.Fatalf("corruption at offset %d gives the data %q and the error %v, expected node.ErrCorrupt", offset, data, err)
			}
		}
	}
	f.reopenWithContent(make([]byte, len(content))).updateFile([]byte("repaired"), 0)
}

// The first half of a file of four blocks has the size of a file of two.
func TestTruncationToOneSlotIsCorruption(t *testing.T) {
	f := newSlotFixture(t)
	earlier, later := f.updateFile([]byte("earlier"), blockSize), f.updateFile([]byte("later"), 0)
	if data, err := parseFile(earlier[:len(later)/2]); !errors.Is(err, node.ErrCorrupt) {
		t.Errorf("the first slot alone gives the data %q and the error %v, expected node.ErrCorrupt", data, err)
	}
}

func TestUpdateAfterAnUnsyncedRenameSyncsTheDirectory(t *testing.T) {
	f := newSlotFixture(t)
	defer func(original func(string) error) { SyncDirectory = original }(SyncDirectory)
	SyncDirectory = func(string) error { return errors.New("injected") }
	for range 2 {
		assert.ExpectError(t, f.store.Update("file", []byte("data"), 0), "injected")
	}
	SyncDirectory = syncFile
	f.updateFile([]byte("later"), 0)
}

func TestFullDiskReusesAnIntactOrCorruptFile(t *testing.T) {
	for _, corruptOffset := range []int{-1, 0, blockSize, 2*blockSize - 1} {
		for updateCount := 1; updateCount <= 3; updateCount++ {
			f := newSlotFixture(t)
			var content []byte
			for range updateCount {
				content = f.updateFile([]byte("earlier"), 0)
			}
			if corruptOffset >= 0 {
				content[corruptOffset]++
			}
			assert.RequireNoError(t, os.WriteFile(f.path, content, 0o600))
			_, err := reuseSlotFile(f.path, make([]byte, blockSize), syscall.ENOSPC)
			expectError(t, err, syscall.ENOSPC)
			_, err = reuseSlotFile(f.path, []byte("later"), syscall.ENOSPC)
			assert.RequireNoError(t, err)
			if data, err := f.store.Read("file"); string(data) != "later" {
				t.Errorf("after %d updates and corruption at %d the data is %q with the error %v, expected the later one", updateCount, corruptOffset, data, err)
			}
		}
	}
}

func TestUpdateCreatesARemovedFileAgain(t *testing.T) {
	f := newSlotFixture(t)
	f.updateFile([]byte("earlier"), 0)
	assert.RequireNoError(t, f.store.Remove("file"))
	f.updateFile([]byte("later"), 0)
}
