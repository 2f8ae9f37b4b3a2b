package runfile

import "os"

// DaemonLock is a shared lock on a run file, which the processes of a daemon inherit from the producer that has started it. It shows
// the source's next producer that the daemon has outlived its own. It is independent of a producer's flock, and needs Linux.
type DaemonLock struct{ File *os.File }

// LockDaemon takes the DaemonLock of the source name.
func LockDaemon(socketPath, name string) (DaemonLock, error) {
	file, err := os.Open(joinPath(GetDirectory(socketPath), name))
	if err != nil {
		return DaemonLock{}, err
	}
	lock := DaemonLock{File: file}
	return lock, lock.acquire()
}
