//go:build !linux

package supervisor

import "syscall"

// newProcessAttributes sets no parent-death signal. If the supervisor dies, a child stops at the end of its input.
func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
