package supervisor

import "syscall"

// newProcessAttributes makes the kernel kill a child, a paused one included, if the supervisor dies.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
