package transport

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxRetransmissionTimeoutMS needs Linux 6.15. Older kernels refuse the option, and keep their 120 s.
const maxRetransmissionTimeoutMS = 2000

// tuneSocket sets options that a listener passes on to the sockets that it accepts. The first acknowledgments travel
// with the answers, as later ones do anyway, which saves segments in each resumption. The backoff of retransmissions is
// bounded, so that a relay does not miss a deadline long after a burst has ended. See journal/suspended-connections.md.
func tuneSocket(raw syscall.RawConn) {
	_ = raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, maxRetransmissionTimeoutMS)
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
