package main

import (
	"os"

	"golang.org/x/sys/unix"
)

// configureChild precedes the start of the command that writes to pipe.
func configureChild(pipe *os.File) {
	// A larger pipe needs fewer context switches, and blocks the child later in a stall.
	_, _ = unix.FcntlInt(pipe.Fd(), unix.F_SETPIPE_SZ, maxPipeBytes/2) // Any size works.
	// The command's orphans become children of this process, which so learns their exit statuses.
	_ = unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) // It needs Linux 3.4, and no privilege.
}
