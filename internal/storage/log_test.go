package storage

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
)

const logName = "enrollments.log"

// openLog returns the log with its records, and checks that each can be read at its position.
func openLog(t testing.TB, store *Store) (log node.Log, records []string) {
	var positions []int64
	log, err := store.OpenLog(logName, func(position int64, record []byte) {
		positions = append(positions, position)
		records = append(records, string(record))
	})
	assert.RequireNoError(t, err)
	t.Cleanup(func() { log.Close() })
	for index, position := range positions {
		if record, err := log.Read(position, new([]byte)); err != nil || string(record) != records[index] {
			t.Errorf("position %d holds %q, expected %q; error %v", position, record, records[index], err)
		}
	}
	return log, records
}

func TestConcurrentAppendsAreReadable(t *testing.T) {
	store := openStore(t, t.TempDir())
	log, _ := openLog(t, store)
	var group sync.WaitGroup
	for index := range 10 {
		group.Go(func() {
			records := [][]byte{[]byte(strconv.Itoa(index)), {}, bytes.Repeat([]byte{byte(index)}, 7000)}
			positions, err := log.Append(records)
			expectError(t, err, nil)
			for recordIndex, position := range positions {
				if record, err := log.Read(position, new([]byte)); err != nil || !bytes.Equal(record, records[recordIndex]) {
					t.Errorf("record %d of batch %d differs; error %v", recordIndex, index, err)
				}
			}
		})
	}
	group.Wait()
	for _, position := range []int64{-1, 1, 1 << 40} {
		_, err := log.Read(position, new([]byte))
		expectError(t, err, node.ErrCorrupt)
	}
	assert.RequireNoError(t, log.Close())
	_, err := log.Append(nil)
	expectError(t, err, fs.ErrClosed)
	_, err = log.Read(0, new([]byte))
	expectError(t, err, fs.ErrClosed)
	if _, records := openLog(t, store); len(records) != 30 {
		t.Errorf("the log has %d records, expected 30", len(records))
	}
}

func TestCorruptRecordTruncatesLog(t *testing.T) {
	store := openStore(t, t.TempDir())
	first, second := AppendRecord(nil, []byte("a")), AppendRecord(nil, []byte("b"))
	for offset := range second {
		flipped := slices.Clone(second)
		flipped[offset] ^= 0x80
		for _, tail := range [][]byte{second[:offset], AppendRecord(flipped, []byte("stale"))} {
			assert.RequireNoError(t, os.WriteFile(filepath.Join(store.path, logName), slices.Concat(first, tail), 0o600))
			log, _ := openLog(t, store)
			_, err := log.Append([][]byte{[]byte("c")})
			assert.RequireNoError(t, err)
			if _, records := openLog(t, store); !slices.Equal(records, []string{"a", "c"}) {
				t.Errorf("after corruption at offset %d the log holds %q", offset, records)
			}
		}
	}
}

func TestFailedSyncIsPermanentAndHidesItsRecords(t *testing.T) {
	store := openStore(t, t.TempDir())
	log, _ := openLog(t, store)
	results := []error{nil, syscall.EIO, nil}
	log.(*appendLog).sync = func(*os.File) (err error) {
		err = results[0]
		results = results[1:]
		return err
	}
	for index, expected := range []error{nil, syscall.EIO, syscall.EIO} {
		_, err := log.Append([][]byte{[]byte(strconv.Itoa(index)), {}})
		expectError(t, err, expected)
	}
	if _, records := openLog(t, store); !slices.Equal(records, []string{"0", ""}) {
		t.Errorf("the log holds %q", records)
	}
}

// FuzzOpenLog checks that the records of any file encode to a prefix of it, and that only this prefix remains.
func FuzzOpenLog(f *testing.F) {
	f.Add(AppendRecord(AppendRecord(nil, []byte("first")), nil))
	f.Add(createFutureRecord())
	store := openStore(f, f.TempDir())
	path := filepath.Join(store.path, logName)
	f.Fuzz(func(t *testing.T, content []byte) {
		assert.RequireNoError(t, os.WriteFile(path, content, 0o600))
		var prefix []byte
		log, err := store.OpenLog(logName, func(_ int64, record []byte) { prefix = AppendRecord(prefix, record) })
		if errors.Is(err, ErrUnknownVersion) {
			return
		}
		assert.RequireNoError(t, err)
		assert.RequireNoError(t, log.Close())
		if remaining, _ := os.ReadFile(path); !bytes.HasPrefix(content, prefix) || !bytes.Equal(remaining, prefix) {
			t.Errorf("the records encode to %x and the file holds %x", prefix, remaining)
		}
	})
}

func TestAppendLargerThanOneWriteIsReplayedWhole(t *testing.T) {
	store := openStore(t, t.TempDir())
	log, _ := openLog(t, store)
	var records [][]byte
	var expected []string
	for index, size := range []int{1, writeChunkSize / 2, writeChunkSize / 2, 0, 2 * writeChunkSize, writeChunkSize - RecordHeaderSize, 1} {
		records = append(records, bytes.Repeat([]byte{byte(index)}, size))
		expected = append(expected, string(records[index]))
	}
	_, err := log.Append(records)
	assert.RequireNoError(t, errors.Join(err, log.Close()))
	if _, actual := openLog(t, store); !slices.Equal(actual, expected) {
		t.Errorf("the %d replayed records differ from the %d appended ones", len(actual), len(expected))
	}
}

func TestEveryFlippedBitIsReportedAndNoTornTailIs(t *testing.T) {
	store := openStore(t, t.TempDir())
	var reports []error
	store.OnCorruption = func(err error) { reports = append(reports, err) }
	countReports := func(content []byte) int {
		reports = nil
		assert.RequireNoError(t, os.WriteFile(filepath.Join(store.path, logName), content, 0o600))
		log, _ := openLog(t, store)
		assert.RequireNoError(t, log.Close())
		return len(reports)
	}
	content := AppendRecord(AppendRecord(AppendRecord(nil, []byte("first\x00")), []byte("second")), []byte("last"))
	for bitIndex := range 8 * len(content) {
		flipped := slices.Clone(content)
		flipped[bitIndex/8] ^= 1 << (bitIndex % 8)
		if count := countReports(flipped); count != 1 || !errors.Is(reports[0], node.ErrCorrupt) {
			t.Errorf("bit %d: the reports are %v, expected one of corruption", bitIndex, reports)
		}
	}
	for size := range len(content) + 1 {
		if count := countReports(content[:size]) + countReports(append(content[:size:size], make([]byte, 512)...)); count != 0 {
			t.Errorf("a log that is torn after %d bytes is reported as corrupt", size)
		}
	}
}
