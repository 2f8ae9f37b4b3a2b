package wire

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// Package net announces each read and write to the scheduler as a call that may block. That wakes the runtime's monitor thread,
// which then polls every 20 microseconds, and gives the processor of a slow call to another thread. A socket's calls never
// block, so these functions announce none. See journal/tally-cpu.md.

// ReadSocket is socket.Read.
func ReadSocket(socket net.Conn, target []byte) (int, error) {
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

// WriteSocket is socket.Write, for a socket that has one writer at a time.
func WriteSocket(socket net.Conn, data []byte) (writtenCount int, err error) {
	tcp, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return socket.Write(data)
	}
	for count := 0; writtenCount < len(data) && err == nil; writtenCount += count {
		count, err = transferOnce(tcp, syscall.SYS_WRITE, data[writtenCount:])
	}
	return writtenCount, err
}

// systemCall is SYS_READ or SYS_WRITE with its outcome. attempt makes the call, and reports whether it has not ended with EAGAIN.
type systemCall struct {
	trap, count uintptr
	data        []byte
	errno       syscall.Errno
	attempt     func(descriptor uintptr) (isDone bool)
}

var systemCalls = sync.Pool{New: func() any {
	call := new(systemCall)
	call.attempt = func(descriptor uintptr) bool {
		call.count, _, call.errno = syscall.RawSyscall(call.trap, descriptor, uintptr(unsafe.Pointer(&call.data[0])), uintptr(len(call.data)))
		return call.errno != syscall.EAGAIN
	}
	return call
}}

// transferOnce waits until the system call trap moves a part of data, which is not empty, or fails.
func transferOnce(socket *net.TCPConn, trap uintptr, data []byte) (int, error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	call := systemCalls.Get().(*systemCall)
	defer systemCalls.Put(call)
	call.trap = trap
	call.data = data
	name := "read"
	if trap == syscall.SYS_READ {
		err = raw.Read(call.attempt)
	} else {
		name = "write"
		err = raw.Write(call.attempt)
	}
	call.data = nil
	if failure, isNetError := errors.AsType[*net.OpError](err); isNetError {
		failure.Op = name
	} else if err == nil && call.errno != 0 {
		err = &net.OpError{Op: name, Net: "tcp", Source: socket.LocalAddr(), Addr: socket.RemoteAddr(), Err: os.NewSyscallError(name, call.errno)}
	}
	if err != nil {
		return 0, err
	}
	return int(call.count), nil
}
