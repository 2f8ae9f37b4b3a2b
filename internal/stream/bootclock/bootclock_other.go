//go:build !linux

package bootclock

import (
	"encoding/hex"
	"fmt"

	"golang.org/x/sys/unix"
)

const uptimeClockID = unix.CLOCK_MONOTONIC

// ReadBootID returns the kernel's random ID of this boot.
func ReadBootID() (string, error) {
	content, err := unix.SysctlRaw("kern.boot_id")
	if err != nil {
		return "", fmt.Errorf("reading the sysctl kern.boot_id: %w", err)
	}
	return hex.EncodeToString(content), nil
}
