package daemon

import (
	"os"
	"runtime"
	"runtime/debug"

	"github.com/kalvane/kalcount/internal/config"
)

// TuneProcess sets the Go runtime's parallelism and heap growth for a process that runs one role. GOMAXPROCS and GOGC
// in the environment take precedence. See journal/relay-footprint.md and journal/collector-speed.md.
func TuneProcess(role config.Role) {
	settings := map[config.Role]struct{ maxThreadCount, heapGrowthPercent int }{
		config.Relay: {2, 25},
		// A keeper's heap is small, and its worker does most of the computing.
		config.Keeper: {8, 150},
		// Most of the tally's heap is idle connections, which a larger growth would double.
		config.Tally: {16, 35},
	}[role]
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), settings.maxThreadCount))
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(settings.heapGrowthPercent)
	}
}
