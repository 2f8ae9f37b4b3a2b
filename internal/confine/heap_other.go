//go:build !linux || !(amd64 || arm64)

package confine

// CanEraseHeap reports false: the erasure of the heap is verified on Linux alone.
func CanEraseHeap() bool { return false }
