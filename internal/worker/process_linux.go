package worker

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// findExecutable returns a path that names the running image even after an upgrade has replaced its file.
func findExecutable() (string, error) { return "/proc/self/exe", nil }

// newProcessAttributes also ends a child that is stopped, and hence cannot notice that its pipes have closed.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}

// clearDumpable is needed because Linux ignores RLIMIT_CORE when core_pattern names a pipe.
func clearDumpable() error { return unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0) }
