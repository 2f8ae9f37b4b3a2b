package confine

import "runtime"

// EraseGarbage overwrites every unreachable object of the heap, if CanEraseHeap holds.
func EraseGarbage() {
	if CanEraseHeap() {
		// A sync.Pool releases an idle object at the second collection.
		runtime.GC()
		runtime.GC()
	}
}
