package storage

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

// One sector of the last batch reads as zeros. That is a loss only if the batch's sync had returned.
func TestUnwrittenSectorOfAnInterruptedAppendIsNoCorruption(t *testing.T) {
	for _, isSynced := range []bool{false, true} {
		for sectorIndex := range 2 {
			directory := t.TempDir()
			store, err := OpenForLogs(directory)
			assert.RequireNoError(t, err)
			store.CorruptionRecord = []byte("corrupt")
			log, err := store.OpenLog("log", nil)
			assert.RequireNoError(t, err)
			_, firstErr := log.Append([][]byte{[]byte("first")})
			positions, err := log.Append([][]byte{bytes.Repeat([]byte{1}, 3*sectorSize), []byte("last")})
			assert.RequireNoError(t, errors.Join(firstErr, err, log.Close()))
			path := filepath.Join(directory, "log")
			content, err := os.ReadFile(path)
			assert.RequireNoError(t, err)
			if !isSynced {
				content = bytes.TrimSuffix(content, commitRecord)
			}
			clear(content[max(int(positions[0]), sectorIndex*sectorSize) : (sectorIndex+1)*sectorSize])
			assert.RequireNoError(t, os.WriteFile(path, content, 0o600))
			expected := map[bool][]string{false: {"first"}, true: {"first", "corrupt"}}[isSynced]
			for range 2 {
				var records []string
				log, err = store.OpenLog("log", func(_ int64, record []byte) { records = append(records, string(record)) })
				assert.RequireNoError(t, err)
				assert.RequireNoError(t, log.Close())
				if !slices.Equal(records, expected) {
					t.Errorf("isSynced is %t, sector %d: the records are %q, expected %q", isSynced, sectorIndex, records, expected)
				}
			}
			assert.RequireNoError(t, store.Close())
		}
	}
}
