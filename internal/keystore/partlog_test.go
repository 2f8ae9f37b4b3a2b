package keystore

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/storage"
)

func TestCorruptionRecordReplacesCorruptPartsButNoTornAppend(t *testing.T) {
	content := storage.AppendRecord(storage.AppendRecord(storage.AppendRecord(nil, []byte("first")), []byte("second")), []byte("third"))
	corrupt := slices.Clone(content)
	corrupt[2*storage.RecordHeaderSize+len("first")] ^= 1
	for stored, expected := range map[string][]string{
		string(corrupt):                  {"first", string(node.PartLogCorruptionRecord)},
		string(content[:len(content)-1]): {"first", "second"},
	} {
		directory := t.TempDir()
		assert.RequireNoError(t, os.WriteFile(filepath.Join(directory, formatPartLogName(testKeyID.Times)), []byte(stored), 0o600))
		for range 2 {
			keys, err := OpenRoundKeys(directory)
			assert.RequireNoError(t, err)
			var records []string
			log, err := keys.OpenPartLog(testKeyID.Times, func(_ int64, record []byte) { records = append(records, string(record)) })
			assert.RequireNoError(t, err)
			if !slices.Equal(records, expected) {
				t.Errorf("the log has the records %q, expected %q", records, expected)
			}
			assert.RequireNoError(t, log.Close())
			assert.RequireNoError(t, keys.Close())
		}
	}
}
