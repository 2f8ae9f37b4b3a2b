package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// delayAcknowledgments lets a socket's first acknowledgments travel with its answers, as later ones do anyway. A
// listener passes that on to the sockets that it accepts. That saves segments in each resumption: see
// journal/suspended-connections.md.
func delayAcknowledgments(raw syscall.RawConn) {
	_ = raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
	})
}
