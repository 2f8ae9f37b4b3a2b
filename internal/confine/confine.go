// Package confine runs code that handles secrets or raw events, and then erases the copies that the compiler, the
// runtime and the kernel have made of its values. See journal/erasure.md.
package confine

import (
	"runtime"
	"unsafe"
)

// A stack has a padding frame and, above it, the frame that is erased. The padding is more than a quarter of the
// stack, because the garbage collector shrinks, and thereby copies, only a stack of which less is in use. A stack
// that has grown beyond that needs heapSetting.
type (
	smallPadding [17 << 10]byte
	smallFrame   [20 << 10]byte
	largePadding [34 << 10]byte
	largeFrame   [80 << 10]byte
)

// Run calls process and erases registers and stack. process must erase its own heap memory, and use at most 20 KiB
// of stack. Signal frames are prevented only on Linux and FreeBSD, and registers are erased only on amd64 and arm64.
//
// It is not inlined, because the compiler would then move the variables that process captures to the heap.
//
//go:noinline
func Run(process func()) { runOnStack[smallPadding, smallFrame](process) }

// runOnStack reports whether the stack stayed in place. If not, its old copy has not been erased.
func runOnStack[Padding, Frame any](process func()) (isErased bool) {
	// A signal, such as the runtime's preemption, would save the registers where nothing overwrites them.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer restoreSignals(blockSignals())
	return runAbovePadding[Padding, Frame](process)
}

//go:noinline
func runAbovePadding[Padding, Frame any](process func()) bool {
	var padding [1]Padding
	Erase(padding[:])
	// The first call grows the stack while it holds no secret. Growth leaves the old stack in freed memory.
	eraseStack[Frame]()
	address := getAddress(&padding)
	process()
	eraseRegisters()
	eraseStack[Frame]()
	return address == getAddress(&padding)
}

//go:noinline
func getAddress[Value any](pointer *Value) uintptr { return uintptr(unsafe.Pointer(pointer)) }

//go:noinline
func eraseStack[Frame any]() {
	var frame [1]Frame
	Erase(frame[:])
}

// Erase clears scratch memory. It is not inlined, so that the compiler cannot remove its stores as dead.
//
//go:noinline
func Erase[Element any](scratch []Element) { clear(scratch) }
