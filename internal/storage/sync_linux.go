package storage

import (
	"os"
	"syscall"
)

// syncFileData makes the contents and size of file durable. The caller must not close file concurrently.
func syncFileData(file *os.File) error {
	for {
		if err := syscall.Fdatasync(int(file.Fd())); err != syscall.EINTR {
			return os.NewSyscallError("fdatasync", err)
		}
	}
}
