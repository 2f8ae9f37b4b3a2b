package system

import (
	"encoding/binary"
	"fmt"
	"sync"
	"syscall"
)

// restoreDetector notices that the memory of its process has been restored from a snapshot while the kernel has run on. It keeps a
// serial number both in that memory and in a pipe. A restore in place leaves a later number in the pipe, and one into a new process,
// as of a container, gives the pipe another inode.
type restoreDetector struct {
	mutex          sync.Mutex
	reader, writer int
	inode, serial  uint64
	restoreCount   uint64
}

func newRestoreDetector() (*restoreDetector, error) {
	var pipe [2]int
	if err := syscall.Pipe2(pipe[:], syscall.O_NONBLOCK|syscall.O_CLOEXEC); err != nil {
		return nil, fmt.Errorf("create the pipe that shows a restore of the process: %w", err)
	}
	d := &restoreDetector{reader: pipe[0], writer: pipe[1]}
	d.countRestores()
	d.restoreCount = 0
	return d, nil
}

// countRestores takes a failed call for a restore.
func (d *restoreDetector) countRestores() uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// The buffer also takes the surplus number that a snapshot between the read and the write leaves.
	var buffer [64]byte
	var status syscall.Stat_t
	size, _ := syscall.Read(d.reader, buffer[:])
	err := syscall.Fstat(d.reader, &status)
	if err != nil || size != 8 || binary.BigEndian.Uint64(buffer[:]) != d.serial || status.Ino != d.inode {
		d.restoreCount++
	}
	d.inode = status.Ino
	d.serial++
	_, _ = syscall.Write(d.writer, binary.BigEndian.AppendUint64(buffer[:0], d.serial)) // The next call notices a failure.
	return d.restoreCount
}

var openRestoreDetector = sync.OnceValues(newRestoreDetector)

// OpenRestoreCounter returns a function whose result rises after each restore of this process from a snapshot. It never blocks. A
// restore in place shows only if the lost execution has called the function.
func OpenRestoreCounter() (countRestores func() uint64, err error) {
	detector, err := openRestoreDetector()
	if err != nil {
		return nil, err
	}
	return detector.countRestores, nil
}
