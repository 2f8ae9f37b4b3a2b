//go:build !linux

package runfile

func (DaemonLock) acquire() error { return nil }

// Release does nothing on this system.
func (DaemonLock) Release() error { return nil }

// HasOtherDaemon is always false on this system.
func (DaemonLock) HasOtherDaemon() bool { return false }
