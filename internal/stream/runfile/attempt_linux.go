package runfile

import (
	"os"

	"golang.org/x/sys/unix"
)

// ReadBirthTime returns Unix nanoseconds, or 0 if the file system has none. They tell a file from an earlier one with its inode.
func ReadBirthTime(file *os.File) int64 {
	var status unix.Statx_t
	if unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return status.Btime.Sec*1e9 + int64(status.Btime.Nsec)
}
