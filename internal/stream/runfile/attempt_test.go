package runfile

import (
	"errors"
	"os"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

func TestOverlapJustBeforeTheLocksRemovalIsRecorded(t *testing.T) {
	socketPath, path := t.TempDir()+"/events.sock", t.TempDir()+"/events.jsonl"
	assert.RequireNoError(t, errors.Join(SyncDirectory(socketPath, "key", nil, -1), os.WriteFile(path, []byte("{}\n"), 0o600)))
	file, err := os.Open(path)
	assert.RequireNoError(t, err)
	defer file.Close()
	first, err := OpenAttempt(socketPath, file, 0)
	assert.RequireNoError(t, err)
	var overlapErr error
	removeLock = func(lockPath string) error {
		_, overlapErr = OpenAttempt(socketPath, file, 0)
		return os.Remove(lockPath)
	}
	defer func() { removeLock = os.Remove }()
	assert.RequireNoError(t, first.Finish(true))
	first.Close()
	if _, err := OpenAttempt(socketPath, file, 0); !errors.Is(overlapErr, ErrAttemptRunning) || !errors.Is(err, ErrCommitted) {
		t.Errorf("the overlapping command gets %v and its repeat %v, expected ErrAttemptRunning and ErrCommitted", overlapErr, err)
	}
}
