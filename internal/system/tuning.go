package system

import (
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/kalvane/kalcount/internal/config"
)

// relayTimerSlack exceeds a relay's longest computation. While a goroutine runs, the runtime's monitor thread otherwise
// wakes every 70 microseconds. See journal/relay-cpu.md.
const relayTimerSlack = 4 * time.Millisecond

// collectorBallast holds buffers of 1 MiB that are never touched, so they take no physical memory. The garbage collector
// counts them as live, which adds a constant to the heap growth: 17 MiB for a tally and 48 MiB for a keeper. A larger
// percentage would scale with the number of relays. The runtime would clear one large buffer whole if it began on a used
// page. See journal/tally-cpu.md and journal/scale.md.
var collectorBallast [][]byte

// TuneProcess sets the Go runtime's parallelism and heap growth for a process that runs one role. GOMAXPROCS and GOGC
// in the environment take precedence. See journal/relay-footprint.md and journal/collector-speed.md.
func TuneProcess(role config.Role) {
	settings := map[config.Role]struct{ maxThreadCount, heapGrowthPercent, ballastLength int }{
		// A second thread would be woken for every goroutine. With less growth, a round would need a second collection.
		config.Relay: {1, 75, 0},
		// A keeper's live heap is about 4 KB per relay, and its worker does most of the computing.
		config.Keeper: {8, 50, 96},
		// Most of the tally's heap is idle connections, which a larger growth would double.
		config.Tally: {8, 35, 48},
	}[role]
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), settings.maxThreadCount))
	}
	// With more threads, the slack would also extend the scheduler's short sleeps while goroutines are runnable.
	if role == config.Relay && runtime.GOMAXPROCS(0) == 1 {
		setTimerSlack(relayTimerSlack)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(settings.heapGrowthPercent)
		collectorBallast = make([][]byte, settings.ballastLength)
		for index := range collectorBallast {
			collectorBallast[index] = make([]byte, 1<<20)
		}
	}
}
