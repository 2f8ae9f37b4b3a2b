//go:build !linux

package wire

import (
	"syscall"
	"time"
)

// TuneSocket does nothing: only Linux has the options.
func TuneSocket(syscall.RawConn) {}

// setUserTimeout does nothing: only Linux has TCP_USER_TIMEOUT.
func setUserTimeout(syscall.Conn, time.Duration) {}

// restartCongestionControl does nothing: only Linux has the options.
func restartCongestionControl(syscall.Conn, int) {}
