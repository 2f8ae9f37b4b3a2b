package control

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/internal/testnet/record"
)

// MeasureUsage returns the CPU time and peak memory of this process. Peak memory is 0 without /proc: ru_maxrss
// is no substitute, because a process inherits that value from the supervisor.
func MeasureUsage() *record.Usage {
	usage := new(record.Usage)
	for _, who := range []int{syscall.RUSAGE_SELF, syscall.RUSAGE_CHILDREN} {
		var resources syscall.Rusage
		if syscall.Getrusage(who, &resources) == nil {
			usage.CPU += time.Duration(resources.Utime.Nano() + resources.Stime.Nano())
		}
	}
	status, _ := os.ReadFile("/proc/self/status")
	_, kibibytes, _ := strings.Cut(string(status), "VmHWM:")
	_, _ = fmt.Sscan(kibibytes, &usage.PeakResidentBytes)
	usage.PeakResidentBytes <<= 10
	return usage
}
