package runfile

import "golang.org/x/sys/unix"

func (l DaemonLock) acquire() error {
	return unix.FcntlFlock(l.File.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK})
}

// Release also ends the lock of each process that has inherited it.
func (l DaemonLock) Release() error {
	return unix.FcntlFlock(l.File.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK})
}

// HasOtherDaemon reports whether another DaemonLock of the source is held.
func (l DaemonLock) HasOtherDaemon() bool {
	other := unix.Flock_t{Type: unix.F_WRLCK}
	return unix.FcntlFlock(l.File.Fd(), unix.F_OFD_GETLK, &other) == nil && other.Type == unix.F_RDLCK
}
