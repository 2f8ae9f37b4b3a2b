package storage

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

// crashDisk records the contents that a power loss can leave of one file, at each of its syncs.
type crashDisk struct {
	t    *testing.T
	path string
	// durable is the content at the latest sync.
	durable []byte
	// destroysSectors adds images in which a sector that is being written has neither its old nor its new bytes.
	destroysSectors bool
	images          [][]byte
}

func recordCrashImages(t *testing.T, path string) *crashDisk {
	disk := &crashDisk{t: t, path: path}
	syncData = func(*os.File) error {
		disk.durable = disk.addImages()
		return nil
	}
	t.Cleanup(func() { syncData = syncFileData })
	return disk
}

// addImages returns the file's content. In an image, each changed sector is written or not, and one may be torn at either end.
func (d *crashDisk) addImages() []byte {
	current, err := os.ReadFile(d.path)
	assert.RequireNoError(d.t, err)
	old := append(bytes.Clone(d.durable), make([]byte, len(current)-len(d.durable))...)
	getSector := func(content []byte, offset int) []byte { return content[offset:min(offset+sectorSize, len(content))] }
	var offsets []int
	for offset := 0; offset < len(current); offset += sectorSize {
		if !bytes.Equal(getSector(old, offset), getSector(current, offset)) {
			offsets = append(offsets, offset)
		}
	}
	for subset := range 1 << len(offsets) {
		image := bytes.Clone(old)
		for index, offset := range offsets {
			if subset>>index&1 == 1 {
				copy(image[offset:], getSector(current, offset))
			}
		}
		d.images = append(d.images, image)
		for index, offset := range offsets {
			if subset>>index&1 == 1 {
				continue
			}
			sector := getSector(current, offset)
			start, end, destroyed := bytes.Clone(image), bytes.Clone(image), bytes.Clone(image)
			copy(start[offset:], sector[:len(sector)/2])
			copy(end[offset+len(sector)/2:], sector[len(sector)/2:])
			if d.images = append(d.images, start, end); d.destroysSectors {
				clear(getSector(destroyed, offset))
				d.images = append(d.images, destroyed)
			}
		}
	}
	// The file's size can be the old one, or end within the append.
	for size := len(d.durable); size < len(current); size += sectorSize / 3 {
		d.images = append(d.images, current[:size])
	}
	return current
}

// takeImages returns those from the previous call until now.
func (d *crashDisk) takeImages() (images [][]byte) {
	d.addImages()
	images, d.images = d.images, nil
	return images
}

func generateRecord(seed byte, size int) []byte {
	record := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(record) // It never fails.
	return record
}

// expectDurableVersion returns the data of image, which must be one of expected. No corruption may then lead to an earlier one.
func expectDurableVersion(t *testing.T, image []byte, expected ...[]byte) []byte {
	t.Helper()
	findVersion := func(data []byte) int {
		return slices.IndexFunc(expected, func(version []byte) bool { return bytes.Equal(data, version) })
	}
	data, err := parseFile(image)
	if err != nil || findVersion(data) < 0 {
		t.Fatalf("an image has %d bytes of data and the error %v, expected one of %d versions", len(data), err, len(expected))
	}
	for _, offset := range []int{0, len(image) / 2} {
		corrupt := bytes.Clone(image)
		corrupt[offset]++
		if other, err := parseFile(corrupt); err == nil && findVersion(other) < findVersion(data) {
			t.Fatalf("corruption at offset %d turns version %d into %d", offset, findVersion(data), findVersion(other))
		}
	}
	return data
}

func TestUpdateThatTearsASectorLeavesThePreviousVersion(t *testing.T) {
	f := newSlotFixture(t)
	previous := generateRecord(0, 200)
	content := f.updateFile(previous, 0)
	disk := recordCrashImages(t, f.path)
	disk.durable, disk.destroysSectors = content, true
	var images [][]byte
	for index, size := range []int{200, 3 * sectorSize, 1} {
		next := generateRecord(byte(index+1), size)
		f.updateFile(next, 0)
		images = disk.takeImages()
		for _, image := range images {
			expectDurableVersion(t, image, previous, next)
		}
		for _, image := range disk.takeImages() {
			expectDurableVersion(t, image, next)
		}
		previous = next
	}
	// On a full disk, the next process updates such an image in place, and can lose power again.
	for _, image := range images {
		present, err := parseFile(image)
		assert.RequireNoError(t, errors.Join(err, os.WriteFile(f.path, image, 0o600)))
		disk.durable = image
		_, err = reuseSlotFile(f.path, []byte("later"), syscall.ENOSPC)
		assert.RequireNoError(t, err)
		for _, second := range disk.takeImages() {
			expectDurableVersion(t, second, present, previous, []byte("later"))
		}
	}
}

func TestFailedSyncOfEitherSlotLeavesADurableVersion(t *testing.T) {
	for failingIndex, expected := range []string{"earlier", "later"} {
		f := newSlotFixture(t)
		f.updateFile([]byte("earlier"), 0)
		results := append(make([]error, failingIndex), syscall.EIO)
		syncData = func(*os.File) (err error) {
			err, results = results[0], results[1:]
			return err
		}
		err := f.store.Update("file", []byte("later"), 0)
		syncData = syncFileData
		expectError(t, err, syscall.EIO)
		if data, err := f.store.Read("file"); string(data) != expected {
			t.Errorf("after a failure of sync %d the data is %q with the error %v, expected %q", failingIndex, data, err, expected)
		}
	}
}

func TestPowerLossInAnAppendKeepsEachEarlierRecordAndIsNoCorruption(t *testing.T) {
	for _, corruptionRecord := range [][]byte{nil, []byte("corrupt")} {
		store, reader := openStore(t, t.TempDir()), openStore(t, t.TempDir())
		store.CorruptionRecord, reader.CorruptionRecord = corruptionRecord, corruptionRecord
		disk := recordCrashImages(t, filepath.Join(store.path, logName))
		log, _ := openLog(t, store)
		disk.durable, disk.images = disk.addImages(), nil
		var appended []string
		for index := range 3 {
			batch := [][]byte{generateRecord(byte(index), sectorSize+300), generateRecord(byte(index+10), 200)}
			_, err := log.Append(batch)
			assert.RequireNoError(t, err)
			confirmedCount := len(appended)
			appended = append(appended, string(batch[0]), string(batch[1]))
			for imageIndex, image := range disk.takeImages() {
				assert.RequireNoError(t, os.WriteFile(filepath.Join(reader.path, logName), image, 0o600))
				var records []string
				reopened, err := reader.OpenLog(logName, func(_ int64, record []byte) { records = append(records, string(record)) })
				assert.RequireNoError(t, errors.Join(err, reopened.Close()))
				if len(records) < confirmedCount || len(records) > len(appended) || !slices.Equal(records, appended[:len(records)]) {
					t.Fatalf("image %d of batch %d has the records %s, expected the first %d or more of the log",
						imageIndex, index, fmt.Sprintf("%.7q", records), confirmedCount)
				}
			}
		}
	}
}

func TestTornCommitRecordIsNoCorruption(t *testing.T) {
	store := openStore(t, t.TempDir())
	store.CorruptionRecord = []byte("corrupt")
	for _, nextBatch := range [][]byte{nil, AppendRecord(nil, generateRecord(0, sectorSize))} {
		for offset := 1; offset < len(commitRecord); offset++ {
			start, end := bytes.Clone(commitRecord), bytes.Clone(commitRecord)
			clear(start[offset:])
			clear(end[:offset])
			for _, torn := range [][]byte{start, end} {
				content := slices.Concat(commitRecord, AppendRecord(nil, []byte("first")), torn, nextBatch)
				assert.RequireNoError(t, os.WriteFile(filepath.Join(store.path, logName), content, 0o600))
				if _, records := openLog(t, store); !slices.Equal(records, []string{"first"}) {
					t.Errorf("the commit record %x gives the records %.7q, expected only the first", torn, records)
				}
			}
		}
	}
}
