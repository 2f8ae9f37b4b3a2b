//go:build !linux

package worker

import "golang.org/x/sys/unix"

const (
	lockFlags  = unix.MCL_CURRENT | unix.MCL_FUTURE
	swapAdvice = "raise the limit on locked memory (ulimit -l unlimited), or turn swap off"
)

// findUnencryptedSwap takes all swap for unencrypted.
func findUnencryptedSwap() string {
	if byteCount, err := unix.SysctlUint64("vm.swap_total"); err == nil && byteCount > 0 {
		return "that swapinfo lists"
	}
	return ""
}
