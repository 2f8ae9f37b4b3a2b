package transport

import (
	"math/bits"
	"sync"
)

// maxPooledClass is the base-2 logarithm of the largest pooled buffer.
const maxPooledClass = 20

// bufferPools holds buffers whose capacity is two to the power of the index.
var bufferPools [maxPooledClass + 1]sync.Pool

func getSizeClass(size int) int { return bits.Len(uint(max(size, 1) - 1)) }

// acquireBuffer returns a buffer of the given length with arbitrary contents.
func acquireBuffer(size int) *[]byte {
	class := getSizeClass(size)
	if class > maxPooledClass {
		return new(make([]byte, size))
	}
	if buffer, found := bufferPools[class].Get().(*[]byte); found {
		*buffer = (*buffer)[:size]
		return buffer
	}
	return new(make([]byte, size, 1<<class))
}

// releaseBuffer takes back a buffer that acquireBuffer returned.
func releaseBuffer(buffer *[]byte) {
	if class := getSizeClass(cap(*buffer)); class <= maxPooledClass {
		bufferPools[class].Put(buffer)
	}
}
