package harness

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

const (
	memoryDirectory    = "/dev/shm"
	minFreeMemoryBytes = 2 << 30
)

// parentDirectory holds the directories of networks and deployments. The empty string selects os.TempDir.
var parentDirectory string

// StoreNodesInMemory places networks and deployments in memoryDirectory, because a disk that other programs stall for over
// max_source_gap costs a round. It has no effect if TMPDIR is set, or memoryDirectory is too small or forbids writing or
// executing. Call it from TestMain.
func StoreNodesInMemory() {
	var status unix.Statfs_t
	if os.Getenv("TMPDIR") != "" || unix.Statfs(memoryDirectory, &status) != nil || unix.Access(memoryDirectory, unix.W_OK) != nil {
		return
	}
	if status.Flags&unix.ST_NOEXEC == 0 && status.Bavail*uint64(status.Bsize) >= minFreeMemoryBytes {
		parentDirectory = memoryDirectory
	}
}

// createTestDirectory returns a directory that is removed at the end of the test, unless that has failed. The path of
// t.TempDir contains the test's name, and can exceed the length limit of a Unix socket's.
func createTestDirectory(t testing.TB) string {
	t.Helper()
	directory, err := os.MkdirTemp(parentDirectory, "kalcount-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("files and logs are kept in %s", directory)
		} else if err := os.RemoveAll(directory); err != nil {
			t.Error(err)
		}
	})
	return directory
}
