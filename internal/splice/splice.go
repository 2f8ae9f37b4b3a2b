// Package splice reads files, pipes and terminals without the system call read. Linux keeps a process's totals of those calls and
// their bytes, and adds them to its parent's at its exit, so they would be the volume of a relay's events.
//
// It uses read for a descriptor that cannot be spliced, and on other systems, which keep no such total.
package splice

import (
	"cmp"
	"errors"
	"io"
	"os"
	"syscall"
)

// Read is syscall.Read.
func Read(descriptor int, buffer []byte) (int, error) {
	if size, err := spliceToBuffer(descriptor, buffer, nil); !errors.Is(err, errors.ErrUnsupported) {
		return size, err
	}
	return syscall.Read(descriptor, buffer)
}

// Reader implements io.Reader and io.ReaderAt for File.
type Reader struct{ File *os.File }

// Read implements io.Reader.
func (r Reader) Read(buffer []byte) (int, error) {
	if size, err := r.spliceOnce(buffer, nil); err == nil || errors.Is(err, io.EOF) {
		return size, err
	}
	return r.File.Read(buffer)
}

// ReadAt implements io.ReaderAt.
func (r Reader) ReadAt(buffer []byte, offset int64) (size int, err error) {
	for size < len(buffer) && err == nil {
		var partSize int
		position := offset + int64(size)
		if partSize, err = r.spliceOnce(buffer[size:], &position); err != nil && !errors.Is(err, io.EOF) {
			partSize, err = r.File.ReadAt(buffer[size:], offset+int64(size))
		}
		size += partSize
	}
	return size, err
}

// spliceOnce waits for data. After an error it has consumed nothing, so that the caller can get the usual error from File.
func (r Reader) spliceOnce(buffer []byte, offset *int64) (size int, err error) {
	file, controlErr := r.File.SyscallConn()
	if controlErr == nil {
		controlErr = file.Read(func(descriptor uintptr) (isDone bool) {
			for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
				size, err = spliceToBuffer(int(descriptor), buffer, offset)
			}
			return !errors.Is(err, syscall.EAGAIN)
		})
	}
	if err = cmp.Or(controlErr, err); err == nil && size == 0 {
		return 0, io.EOF
	}
	return size, err
}
