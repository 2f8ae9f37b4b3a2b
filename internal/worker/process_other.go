//go:build !linux

package worker

import (
	"os"
	"syscall"
)

// The path is resolved at start, because the kernel cannot resolve it after an upgrade has replaced the file.
// Children then run the new release, which serves the same version of the pipe protocol or refuses.
var executablePath, errExecutablePath = os.Executable()

func findExecutable() (string, error) { return executablePath, errExecutablePath }

// newProcessAttributes sets none: a child ends when its pipes close.
func newProcessAttributes() *syscall.SysProcAttr { return nil }

// clearDumpable does nothing: RLIMIT_CORE suffices.
func clearDumpable() error { return nil }
