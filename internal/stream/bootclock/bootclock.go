// Package bootclock reads the boot ID and the uptime, by which a relay and its producers share a clock that no
// setting of the time changes.
package bootclock

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadUptime returns the time for which the machine has run since its boot. It stops during a suspension.
func ReadUptime() time.Duration {
	var reading unix.Timespec
	if err := unix.ClockGettime(uptimeClockID, &reading); err != nil {
		panic(err) // Unreachable: every kernel that Go supports has this clock.
	}
	return time.Duration(reading.Nano())
}
