package daemon

import (
	"log/slog"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/internal/relay"
)

const bootIDPath = "/proc/sys/kernel/random/boot_id"

func openRawClock(logger *slog.Logger) relay.RawClock {
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		logger.Warn("cannot read the boot ID, so every restart counts as a reboot", "error", err)
	}
	return relay.RawClock{BootID: strings.TrimSpace(string(bootID)), Read: readRawClock}
}

func readRawClock() time.Duration {
	var reading unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &reading); err != nil {
		panic(err) // Unreachable: every kernel that Go supports has this clock.
	}
	return time.Duration(reading.Nano())
}
