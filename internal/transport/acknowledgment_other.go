//go:build !linux

package transport

import "syscall"

func delayAcknowledgments(syscall.RawConn) {}
