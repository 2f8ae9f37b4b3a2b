//go:build !linux

package storage

import "syscall"

var corruptionErrors = []error{syscall.EIO, syscall.EBADMSG}
