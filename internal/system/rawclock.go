package system

import (
	"log/slog"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/stream/bootclock"
)

// OpenRawClock returns the uptime of the machine.
func OpenRawClock(logger *slog.Logger) node.RawClock {
	bootID, err := bootclock.ReadBootID()
	if err != nil {
		logger.Warn("cannot read the boot ID, so a restart cannot be told from a reboot", "error", err)
	}
	return node.RawClock{BootID: bootID, Read: bootclock.ReadUptime}
}
