package storage

import (
	"os"
	"path/filepath"
	"syscall"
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

func TestUnreadableRecordEndsItsLog(t *testing.T) {
	for _, cause := range []error{syscall.EIO, syscall.EUCLEAN} {
		store := openStore(t, t.TempDir())
		corruptionCount := 0
		store.OnCorruption = func(error) { corruptionCount++ }
		opened, err := store.OpenLog("log", nil)
		assert.RequireNoError(t, err)
		positions, err := opened.Append([][]byte{[]byte("first"), []byte("second")})
		assert.RequireNoError(t, err)
		log := opened.(*appendLog)
		log.size.Store(0)
		log.readAt = func(buffer []byte, offset int64) (int, error) {
			if offset >= positions[1] {
				return 0, cause
			}
			return log.file.ReadAt(buffer, offset)
		}
		recordCount := 0
		if err := log.replay(func(int64, []byte) { recordCount++ }); err != nil || recordCount != 1 || corruptionCount != 1 {
			t.Errorf("%v: %d records, %d reports of corruption and error %v, expected 1, 1 and none", cause, recordCount, corruptionCount, err)
		}
		assert.RequireNoError(t, log.Close())
	}
}
