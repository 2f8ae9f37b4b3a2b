package system

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// setTimerSlack lets the kernel delay the timeouts of every thread by up to slack. Threads that start later inherit
// it. In a build with cgo the call fails, which costs only CPU time.
func setTimerSlack(slack time.Duration) {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
}
