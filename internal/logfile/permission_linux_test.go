package logfile

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/internal/assert"
)

func TestPollWaitsForAccessToANewDirectory(t *testing.T) {
	for delay, expectedErr := range map[time.Duration]error{maxDeniedDuration / 2: nil, 2 * maxDeniedDuration: os.ErrPermission} {
		synctest.Test(t, func(t *testing.T) {
			parent, err := os.MkdirTemp("/tmp", "logfile") // The parents of t.TempDir may be closed to other users.
			assert.RequireNoError(t, errors.Join(err, os.Chmod(parent, 0o755)))
			defer os.RemoveAll(parent)
			path := filepath.Join(parent, "new", "events.jsonl")
			l := openTestLogAt(t, path, path)
			assert.RequireNoError(t, os.Mkdir(filepath.Dir(path), 0))
			result := make(chan error, 1)
			go func() {
				runtime.LockOSThread()   // The thread ends with this goroutine.
				_ = unix.Setfsuid(65534) // Only root can, and needs to.
				result <- l.poll()
			}()
			time.Sleep(delay)
			assert.RequireNoError(t, os.Chmod(filepath.Dir(path), 0o755))
			if err := <-result; !errors.Is(err, expectedErr) {
				t.Errorf("delay %v: error is %v, expected %v", delay, err, expectedErr)
			}
		})
	}
}
