package system

import (
	"fmt"
	"syscall"
)

// IdentifyLock returns relay.Options.LockID for a locked directory, or "" if it is unknown. The kernel reuses neither number
// while a process holds the directory open, so a copy never has the value of a running relay.
func IdentifyLock(directory, bootID string) string {
	var stat syscall.Stat_t
	if err := syscall.Stat(directory, &stat); err != nil || bootID == "" {
		return ""
	}
	return fmt.Sprintf("%s/%016x/%016x", bootID, stat.Dev, stat.Ino)
}
