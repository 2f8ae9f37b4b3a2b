package wire

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// Package net announces each read and write to the scheduler as a call that may block. That wakes the runtime's monitor thread,
// which then polls every 20 microseconds, and gives the processor of a slow call to another thread. A socket's calls never
// block, so these functions announce none. See journal/tally-cpu.md.

// readNonblocking is socket.Read.
func readNonblocking(socket net.Conn, target []byte) (int, error) {
	tcp, isTCP := socket.(*net.TCPConn)
	if !isTCP || len(target) == 0 {
		return socket.Read(target)
	}
	count, err := transferOnce(tcp, syscall.SYS_READ, target)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

// writeNonblocking is socket.Write.
func writeNonblocking(socket net.Conn, data []byte) (err error) {
	tcp, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		_, err = socket.Write(data)
		return err
	}
	for count := 0; len(data) > 0 && err == nil; data = data[count:] {
		count, err = transferOnce(tcp, syscall.SYS_WRITE, data)
	}
	return err
}

// transferOnce waits until the system call SYS_READ or SYS_WRITE moves a part of data, which is not empty, or fails.
func transferOnce(socket *net.TCPConn, trap uintptr, data []byte) (int, error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	var outcome struct {
		count uintptr
		errno syscall.Errno
	}
	attempt := func(descriptor uintptr) (isDone bool) {
		outcome.count, _, outcome.errno = syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
		return outcome.errno != syscall.EAGAIN
	}
	name := "read"
	if trap == syscall.SYS_READ {
		err = raw.Read(attempt)
	} else {
		name = "write"
		err = raw.Write(attempt)
	}
	if err == nil && outcome.errno != 0 {
		err = &net.OpError{Op: name, Net: "tcp", Source: socket.LocalAddr(), Addr: socket.RemoteAddr(), Err: os.NewSyscallError(name, outcome.errno)}
	}
	if err != nil {
		return 0, err
	}
	return int(outcome.count), nil
}
