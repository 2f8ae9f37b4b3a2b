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
func setUserTimeout(syscall.Conn, time.Duration) {}

// restartCongestionControl does nothing: only Linux has the options.
func restartCongestionControl(syscall.Conn, int) {}

func readNonblocking(socket net.Conn, target []byte) (int, error) { return socket.Read(target) }

func writeNonblocking(socket net.Conn, data []byte) error {
	_, err := socket.Write(data)
	return err
}
