//go:build !linux || !(amd64 || arm64)

package confine

// CanEraseHeap reports false: here Run cannot prevent signal frames or erase registers.
func CanEraseHeap() bool { return false }
