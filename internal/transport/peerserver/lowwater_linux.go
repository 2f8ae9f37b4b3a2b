package peerserver

import (
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// countUnreadBytes returns the number of bytes that the kernel holds for socket, or 0 after an error.
func countUnreadBytes(socket net.Conn) int { return readQueueSize(socket, unix.SIOCINQ) }

// countUnacknowledgedBytes returns the number of bytes written to socket that its peer has not acknowledged, or 0 after an error.
func countUnacknowledgedBytes(socket net.Conn) int { return readQueueSize(socket, unix.SIOCOUTQ) }

func readQueueSize(socket net.Conn, request uintptr) int {
	var count uint32
	if raw := getRawConnection(socket); raw != nil {
		_ = raw.Control(func(descriptor uintptr) {
			_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, descriptor, request, uintptr(unsafe.Pointer(&count)))
		})
	}
	return int(count)
}

// waitForBytes blocks until the kernel holds byteCount unread bytes of socket, the socket has ended, or its read
// deadline has passed. It ignores errors, which the next read repeats.
func waitForBytes(socket net.Conn, byteCount int) {
	raw := getRawConnection(socket)
	if raw == nil {
		return
	}
	setLowWaterMark := func(value int) {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, value)
		})
	}
	setLowWaterMark(byteCount)
	defer setLowWaterMark(1)
	_ = raw.Read(func(descriptor uintptr) bool {
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
		return readyCount > 0 || err != nil
	})
}

// getRawConnection returns nil if socket has no file descriptor.
func getRawConnection(socket net.Conn) syscall.RawConn {
	if systemSocket, isSupported := socket.(syscall.Conn); isSupported {
		if raw, err := systemSocket.SyscallConn(); err == nil {
			return raw
		}
	}
	return nil
}
