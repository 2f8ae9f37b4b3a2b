//go:build !linux

package wire

import (
	"net"
	"syscall"
	"time"
)

// TuneSocket does nothing: only Linux has the options.
func TuneSocket(syscall.RawConn) {}

// setUserTimeout does nothing: only Linux has TCP_USER_TIMEOUT.
func setUserTimeout(syscall.RawConn, time.Duration) {}

func setMaxRetransmissionTimeout(syscall.RawConn, time.Duration) {}

// restartCongestionControl does nothing: only Linux has the options.
func restartCongestionControl(syscall.Conn, int) {}

// ReadSocket is socket.Read.
func ReadSocket(socket net.Conn, target []byte) (int, error) { return socket.Read(target) }

// WriteSocket is socket.Write.
func WriteSocket(socket net.Conn, data []byte) (int, error) { return socket.Write(data) }
