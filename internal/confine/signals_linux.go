package confine

import "golang.org/x/sys/unix"

// blockSignals blocks the asynchronous signals of the calling thread, and returns its previous mask.
func blockSignals() (previous unix.Sigset_t) {
	var blocked unix.Sigset_t
	for index := range blocked.Val {
		blocked.Val[index]--
	}
	// The kernel kills a process that blocks the signal of a fault, which the runtime would turn into a panic.
	blocked.Val[0] &^= 1<<(unix.SIGSEGV-1) | 1<<(unix.SIGBUS-1) | 1<<(unix.SIGFPE-1)
	_ = unix.PthreadSigmask(unix.SIG_BLOCK, &blocked, &previous) // Only invalid arguments fail.
	return previous
}

func restoreSignals(previous unix.Sigset_t) {
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil)
}
