//go:build !linux

package runfile

func (DaemonLock) acquire() error { return nil }

// Release does nothing on this system.
func (DaemonLock) Release() error { return nil }

func (DaemonLock) hasOtherLock() bool { return false }

// RecordProcesses does nothing on this system.
func (DaemonLock) RecordProcesses(int, int) error { return nil }

func findOrphanedRun(string, string) (runID string, isRunning bool) { return "", false }
