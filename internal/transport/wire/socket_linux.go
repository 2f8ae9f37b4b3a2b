package wire

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxRetransmissionTimeoutMS needs Linux 6.15. Older kernels refuse the option, and keep their 120 s.
const maxRetransmissionTimeoutMS = 2000

// TuneSocket sets options that a listener passes on to the sockets that it accepts. The first acknowledgments travel
// with the answers, as later ones do anyway, which saves segments in each resumption. The backoff of retransmissions is
// bounded, so that a relay does not miss a deadline long after a burst has ended. See journal/suspended-connections.md.
func TuneSocket(raw syscall.RawConn) {
	_ = raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, maxRetransmissionTimeoutMS)
	})
}

// setUserTimeout bounds the wait for the acknowledgment of sent data, during which TCP sends no keepalive probes.
func setUserTimeout(socket syscall.Conn, timeout time.Duration) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
		})
	}
}
