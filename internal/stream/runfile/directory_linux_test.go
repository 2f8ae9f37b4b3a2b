package runfile

import (
	"errors"
	"os"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/internal/assert"
)

// A chmod by a user outside the group clears the bit, and one that keeps it fails under systemd's RestrictSUIDSGID.
func TestDirectoryKeepsAnInheritedSetGroupID(t *testing.T) {
	const relayID, daemonGroupID = 64001, 64002
	defer syscall.Umask(syscall.Umask(0o077))
	parent, err := os.MkdirTemp("", "relay")
	assert.RequireNoError(t, err)
	t.Cleanup(func() { os.RemoveAll(parent) })
	isRoot := os.Geteuid() == 0 && os.Chown(parent, relayID, daemonGroupID) == nil
	assert.RequireNoError(t, os.Chmod(parent, 0o750|os.ModeSetgid))
	result := make(chan error)
	go func() {
		// The thread ends with this goroutine.
		runtime.LockOSThread()
		var err error
		if isRoot {
			err = unix.Setfsuid(relayID)
		}
		result <- errors.Join(err, SyncDirectory(parent+"/events.sock", testKey, []string{"exit"}, -1))
	}()
	assert.RequireNoError(t, <-result)
	info, err := os.Stat(GetDirectory(parent + "/events.sock"))
	assert.RequireNoError(t, err)
	if expected := os.ModeDir | os.ModeSetgid | directoryMode; info.Mode() != expected || syscall.Umask(0o077) != 0o077 {
		t.Errorf("the mode is %v, expected %v and an unchanged umask", info.Mode(), expected)
	}
}
