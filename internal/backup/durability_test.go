package backup

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/storage"
)

// observeSyncs calls observe before each sync of a directory, until the test ends.
func observeSyncs(t *testing.T, observe func(path string)) {
	original := storage.SyncDirectory
	t.Cleanup(func() { storage.SyncDirectory = original })
	storage.SyncDirectory = func(path string) error {
		observe(path)
		return original(path)
	}
}

func TestCommandsSyncEveryDirectoryThatTheyChange(t *testing.T) {
	cfg := configtest.NewNode(t, config.Tally, 0)
	directory := t.TempDir()
	writePublishedRound(t, cfg)
	var syncedNames []string
	observeSyncs(t, func(path string) {
		entries, _ := os.ReadDir(path)
		for _, entry := range entries {
			syncedNames = append(syncedNames, entry.Name())
		}
	})
	requireSynced := func(names ...string) {
		for _, name := range names {
			if !slices.Contains(syncedNames, name) {
				t.Errorf("no sync covers the entry %q", name)
			}
		}
	}
	assert.RequireNoError(t, Create(cfg, directory+"/backup.tar.gz"))
	requireSynced("backup.tar.gz")
	_, err := Restore(directory+"/backup.tar.gz", directory+"/new/deep/restored")
	assert.RequireNoError(t, err)
	requireSynced("new", "deep", "restored", "state", "results", roundName)
}

func TestRestoredDirectoryAppearsOnlyWhenComplete(t *testing.T) {
	path, _ := createArchive(t, configtest.NewNode(t, config.Tally, 0))
	directory := filepath.Join(t.TempDir(), "restored")
	observeSyncs(t, func(string) {
		_, directoryErr := os.Stat(directory)
		if _, err := os.Stat(filepath.Join(directory, string(approval.Roster))); directoryErr == nil && err != nil {
			t.Error("the directory exists without its last file")
		}
	})
	_, err := Restore(path, directory)
	assert.RequireNoError(t, err)
}

func TestOptionalFileThatCannotBeInspectedIsAnError(t *testing.T) {
	directory := t.TempDir()
	assert.RequireNoError(t, archiveWriter{}.addOptionalFile("missing", directory+"/missing"))
	assert.ExpectError(t, archiveWriter{}.addOptionalFile("invalid", directory+"/\x00"), "invalid argument")
}
