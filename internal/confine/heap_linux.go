//go:build amd64 || arm64

package confine

import (
	"bytes"
	"runtime"
	"sync"
	"syscall"
)

// CanEraseHeap reports whether RunWithHeap works in this process. It looks at a freed object rather than trusting
// the environment, so that a Go release without the setting cannot turn erasure off unnoticed.
var CanEraseHeap = sync.OnceValue(func() bool {
	var pipe [2]int
	if syscall.Pipe2(pipe[:], syscall.O_CLOEXEC) != nil {
		return false
	}
	defer syscall.Close(pipe[0])
	defer syscall.Close(pipe[1])
	// The neighbors keep the object's span in use, so that nothing but the setting overwrites it.
	objects := make([]*[canarySize]byte, 3)
	for index := range objects {
		objects[index] = new([canarySize]byte)
	}
	address := getAddress(objects[1])
	objects[1] = nil
	runtime.GC()
	// The kernel reads the object, because Go code may not hold a pointer to freed memory.
	written, _, _ := syscall.Syscall(syscall.SYS_WRITE, uintptr(pipe[1]), address, canarySize)
	runtime.KeepAlive(objects)
	if written != canarySize {
		return false
	}
	var contents [canarySize]byte
	_, err := syscall.Read(pipe[0], contents[:])
	return err == nil && bytes.Equal(contents[:], bytes.Repeat([]byte{0xef, 0xbe, 0xad, 0xde}, canarySize/4))
})

// canarySize is in a size class that little else uses, so the object is not allocated again before it is read.
const canarySize = 1400
