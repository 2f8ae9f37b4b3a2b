package transport

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// waitForBytes blocks until the kernel holds byteCount unread bytes of socket, the socket has ended, or its read
// deadline has passed. It ignores errors, which the next read repeats.
func waitForBytes(socket net.Conn, byteCount int) {
	systemSocket, isSupported := socket.(syscall.Conn)
	if !isSupported {
		return
	}
	raw, err := systemSocket.SyscallConn()
	if err != nil {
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
