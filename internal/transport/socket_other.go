//go:build !linux

package transport

import "syscall"

func tuneSocket(syscall.RawConn) {}
