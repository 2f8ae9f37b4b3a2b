package record

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
)

func TestJournalSkipsTornLinesAndOtherRuns(t *testing.T) {
	path := filepath.Join(t.TempDir(), "journal")
	appendAndTear := func(run codec.Digest, isResumed bool, expectedCount int) {
		t.Helper()
		journal, fragments, err := OpenJournal(path, run, isResumed)
		assert.RequireNoError(t, err)
		defer journal.Close()
		if len(fragments) != expectedCount {
			t.Errorf("journal has %d fragments, expected %d", len(fragments), expectedCount)
		}
		assert.RequireNoError(t, journal.Append(&Fragment{Time: time.Unix(1, 0)}))
		_, err = journal.file.WriteString("\n{\"Run\":")
		assert.RequireNoError(t, err)
	}
	appendAndTear(codec.Digest{1}, true, 0)
	appendAndTear(codec.Digest{1}, true, 1)
	appendAndTear(codec.Digest{2}, true, 0)
	appendAndTear(codec.Digest{1}, true, 2)
	appendAndTear(codec.Digest{1}, false, 0)
	appendAndTear(codec.Digest{1}, true, 1)
}
