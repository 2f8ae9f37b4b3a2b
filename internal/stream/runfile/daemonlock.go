package runfile

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
)

// DaemonLock shows that a daemon has outlived the producer that started it. It is a shared lock on a run file, which the daemon's
// processes inherit, and a record of their IDs, for those that close unknown descriptors. It is independent of a producer's flock,
// and needs Linux.
type DaemonLock struct {
	// File has the run file's path as its name. RunID is the run that it had at the daemon's start.
	File  *os.File
	RunID string
}

// LockDaemon takes the DaemonLock of the source name.
func LockDaemon(socketPath, name string) (DaemonLock, error) {
	file, err := os.Open(joinPath(GetDirectory(socketPath), name))
	if err != nil {
		return DaemonLock{}, err
	}
	lock := DaemonLock{File: file}
	lock.RunID, _, err = readFile(file)
	return lock, errors.Join(err, lock.acquire())
}

// HasOtherDaemon reports whether another DaemonLock of the source is held.
func (l DaemonLock) HasOtherDaemon() bool {
	_, isRunning := findOrphanedRun(filepath.Split(l.File.Name()))
	return isRunning || l.hasOtherLock()
}

// RestoreRun makes the run file name the daemon's run again. Any later producer of the source then sees a second daemon, and breaks
// its chain at its next heartbeat.
func (l DaemonLock) RestoreRun() { restoreRun(l.File.Name(), l.RunID) }

// restoreRun ignores errors, because a producer cannot use such a file either.
func restoreRun(path, runID string) {
	file, err := os.OpenFile(path, os.O_RDWR|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return
	}
	defer file.Close()
	if storedID, _, err := readFile(file); err == nil && storedID != runID {
		_, _ = file.WriteAt([]byte(runID), 0)
	}
}
