//go:build !linux

package runfile

import (
	"os"

	"golang.org/x/sys/unix"
)

// ReadBirthTime returns Unix nanoseconds, or 0 after an error. They tell a file from an earlier one with its inode.
func ReadBirthTime(file *os.File) int64 {
	var status unix.Stat_t
	if unix.Fstat(int(file.Fd()), &status) != nil {
		return 0
	}
	return status.Btim.Nano()
}
