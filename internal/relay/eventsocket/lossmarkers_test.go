package eventsocket

import (
	"errors"
	"syscall"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/storage"
)

func TestLossMarkerIsAddedOnlyOnceItsDirectoryIsDurable(t *testing.T) {
	directory := t.TempDir()
	markers := LossMarkers(directory + "/events.sock")
	original := storage.SyncDirectory
	defer func() { storage.SyncDirectory = original }()
	storage.SyncDirectory = func(path string) error {
		if path != directory {
			t.Errorf("the synced directory is %s, expected %s", path, directory)
		}
		return syscall.EIO
	}
	if err := markers.AddRound(60); !errors.Is(err, syscall.EIO) {
		t.Errorf("AddRound returned %v, expected the error of the directory's fsync", err)
	}
	storage.SyncDirectory = original
	assert.RequireNoError(t, markers.AddRound(60))
	if ids := markers.ListRounds(); len(ids) != 1 || ids[0] != 60 {
		t.Error("expected a marker of round 60 alone")
	}
}
