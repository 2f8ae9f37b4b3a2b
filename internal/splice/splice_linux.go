package splice

import (
	"errors"

	"golang.org/x/sys/unix"
)

// spliceToBuffer moves data from descriptor, at offset unless that is nil, through a new pipe into buffer. It returns EAGAIN and EINTR
// as read does, and errors.ErrUnsupported for any other failure, after which it has consumed nothing.
func spliceToBuffer(descriptor int, buffer []byte, offset *int64) (int, error) {
	var pipe [2]int
	if len(buffer) == 0 || unix.Pipe2(pipe[:], unix.O_CLOEXEC) != nil {
		return 0, errors.ErrUnsupported
	}
	defer unix.Close(pipe[0])
	defer unix.Close(pipe[1])
	size, err := unix.Splice(descriptor, offset, pipe[1], nil, len(buffer), 0)
	switch {
	case errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR):
		return 0, err
	case err != nil:
		return 0, errors.ErrUnsupported
	case size == 0:
		return 0, nil
	}
	vector := unix.Iovec{Base: &buffer[0]}
	vector.SetLen(int(size))
	// The pipe has the data, so neither call waits or returns a part. Some containers forbid vmsplice.
	if copiedSize, err := unix.Vmsplice(pipe[0], []unix.Iovec{vector}, 0); err == nil {
		return copiedSize, nil
	}
	return unix.Read(pipe[0], buffer)
}
