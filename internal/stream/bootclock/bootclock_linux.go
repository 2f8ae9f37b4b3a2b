package bootclock

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

const uptimeClockID = unix.CLOCK_MONOTONIC_RAW

// ReadBootID returns the kernel's random ID of this boot.
func ReadBootID() (string, error) {
	content, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", fmt.Errorf("reading the boot ID: %w", err)
	}
	return strings.TrimSpace(string(content)), nil
}
