package event

import "runtime"

// Both frames fit in a stack of 32 KiB, of which the ballast is more than a quarter. The garbage collector
// shrinks, and thereby copies, only a stack of which less than a quarter is in use.
const (
	ballastBytes     = 9 << 10
	erasedStackBytes = 20 << 10
)

// RunConfined calls process, which handles raw events, and erases the copies that the compiler, the runtime and
// the kernel make of its values: registers, their spills on the stack, and signal frames. process must erase
// its own heap memory, and use at most 20 KiB of stack. See journal/erasure.md.
func RunConfined(process func()) {
	// A signal, such as the runtime's preemption, would save the registers where nothing overwrites them.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer restoreSignals(blockSignals())
	runAboveBallast(process)
}

//go:noinline
func runAboveBallast(process func()) {
	var ballast [ballastBytes]byte
	erase(ballast[:])
	// The first call grows the stack while it holds no event. Growth leaves the old stack in freed memory.
	eraseStack()
	process()
	eraseRegisters()
	eraseStack()
}

//go:noinline
func eraseStack() {
	var frame [erasedStackBytes]byte
	erase(frame[:])
}
