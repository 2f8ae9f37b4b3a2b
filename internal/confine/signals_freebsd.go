package confine

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// The operations of sigprocmask(2), which package unix does not define for FreeBSD.
const sigBlock, sigSetMask = 1, 3

// signalSet is sigset_t. Signal n has bit n-1.
type signalSet [4]uint32

// blockSignals blocks the asynchronous signals of the calling thread, and returns its previous mask.
func blockSignals() (previous signalSet) {
	var blocked signalSet
	for index := range blocked {
		blocked[index]--
	}
	// The kernel kills a process that blocks the signal of a fault, which the runtime would turn into a panic.
	blocked[0] &^= 1<<(unix.SIGSEGV-1) | 1<<(unix.SIGBUS-1) | 1<<(unix.SIGFPE-1)
	changeSignalMask(sigBlock, &blocked, &previous)
	return previous
}

func restoreSignals(previous signalSet) { changeSignalMask(sigSetMask, &previous, nil) }

// changeSignalMask makes the system call with which the Go runtime sets a thread's mask. Only invalid arguments fail.
func changeSignalMask(operation uintptr, set, previous *signalSet) {
	_, _, _ = unix.RawSyscall(unix.SYS_SIGPROCMASK, operation, uintptr(unsafe.Pointer(set)), uintptr(unsafe.Pointer(previous)))
}
