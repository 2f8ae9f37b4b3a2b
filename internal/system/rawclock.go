package system

import (
	"fmt"
	"log/slog"
	"os"
	"strings"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/stream/bootclock"
)

// OpenRawClock returns the uptime of the machine.
func OpenRawClock(logger *slog.Logger) node.RawClock {
	bootID, err := bootclock.ReadBootID()
	if err != nil {
		logger.Warn("cannot read the boot ID, so a restart cannot be told from a reboot", "error", err)
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // A kernel without the file has no time namespaces.
	return node.RawClock{BootID: formatClockID(bootID, string(offsets)), Read: bootclock.ReadUptime}
}

// formatClockID appends "#" and the monotonic offset of a time namespace, which shifts the raw clock and leaves the boot ID.
func formatClockID(bootID, offsets string) string {
	for line := range strings.Lines(offsets) {
		var seconds, nanoseconds int64
		if _, err := fmt.Sscanf(line, "monotonic %d %d", &seconds, &nanoseconds); err == nil && bootID != "" && (seconds != 0 || nanoseconds != 0) {
			return fmt.Sprintf("%s#%d,%d", bootID, seconds, nanoseconds)
		}
	}
	return bootID
}
