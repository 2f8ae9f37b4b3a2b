package wire

import (
	"math/bits"
	"sync"
)

// MaxPooledClass is the base-2 logarithm of the largest pooled buffer.
const MaxPooledClass = 20

// bufferPools holds buffers whose capacity is two to the power of the index.
var bufferPools [MaxPooledClass + 1]sync.Pool

func getSizeClass(size int) int { return bits.Len(uint(max(size, 1) - 1)) }

// AcquireBuffer returns a buffer of the given length with arbitrary contents.
func AcquireBuffer(size int) *[]byte {
	class := getSizeClass(size)
	if class > MaxPooledClass {
		return new(make([]byte, size))
	}
	if buffer, found := bufferPools[class].Get().(*[]byte); found {
		*buffer = (*buffer)[:size]
		return buffer
	}
	return new(make([]byte, size, 1<<class))
}

// ReleaseBuffer takes back a buffer that AcquireBuffer returned, and clears it: a pool can keep it, and a relay's report, for ever.
func ReleaseBuffer(buffer *[]byte) {
	clear(*buffer)
	if class := getSizeClass(cap(*buffer)); class <= MaxPooledClass {
		bufferPools[class].Put(buffer)
	}
}
