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

func readRawClock() time.Duration { return readKernelClock(unix.CLOCK_MONOTONIC_RAW) }

func readMonotonicClock() time.Duration { return readKernelClock(unix.CLOCK_MONOTONIC) }

func readKernelClock(clockID int32) time.Duration {
	var reading unix.Timespec
	if err := unix.ClockGettime(clockID, &reading); err != nil {
		panic(err) // Unreachable: every kernel that Go supports has both clocks.
	}
	return time.Duration(reading.Nano())
}
