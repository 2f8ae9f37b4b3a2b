package logfile

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// A deployment tool creates the log's directory again, and sets its mode only later.
func TestFollowerWaitsForAccessToANewDirectory(t *testing.T) {
	const unprivilegedUserID = 65534
	s := startScenario(t)
	var reportedErr error
	s.follower.mutex.Lock()
	s.follower.reportError = func(err error) { reportedErr = err }
	s.follower.mutex.Unlock()

	s.writeFrame()
	directory := filepath.Dir(s.path)
	s.requireNoError(os.RemoveAll(directory), os.Mkdir(directory, 0))
	pollErrors := make(chan error)
	go func() {
		runtime.LockOSThread()                // The thread ends with this goroutine.
		_ = unix.Setfsuid(unprivilegedUserID) // Only root can, and needs to.
		pollErrors <- s.follower.copyNewBytes(&s.output, make([]byte, 300))
	}()
	s.requireNoError(<-pollErrors, os.Chmod(directory, 0o700))
	s.restartDaemon()
	record := s.finishStream()
	record.ExpectComplete(t, s.events...)

	s.follower.mutex.Lock()
	defer s.follower.mutex.Unlock()
	if !errors.Is(reportedErr, os.ErrPermission) {
		t.Errorf("the reported error is %v, expected %v", reportedErr, os.ErrPermission)
	}
}
