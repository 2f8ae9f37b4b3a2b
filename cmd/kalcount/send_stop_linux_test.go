package main

import (
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/internal/assert"
)

// A thread that blocks every signal while one is pending for it alone is in the state of a thread that is suspended within a handler.
func TestPendingSignalOfASuspendedThreadIsNoticed(t *testing.T) {
	hasSignal := watchPendingSignals([]os.Signal{syscall.SIGUSR2})
	isPending, isChecked := make(chan error), make(chan struct{})
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		var blocked, previous unix.Sigset_t
		blocked.Val[0] = 1<<(syscall.SIGUSR2-1) | 1<<(syscall.SIGCHLD-1)
		_ = unix.PthreadSigmask(unix.SIG_BLOCK, &blocked, &previous) // The arguments are valid.
		isPending <- syscall.Tgkill(os.Getpid(), syscall.Gettid(), syscall.SIGUSR2)
		select {
		case <-isChecked:
		case <-time.After(100 * time.Millisecond):
		}
		_ = unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil)
	}()
	assert.RequireNoError(t, <-isPending)
	defer close(isChecked)
	if !hasSignal() {
		t.Error("the signal that a thread has taken is not reported")
	}
}
