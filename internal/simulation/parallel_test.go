package simulation

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const (
	// seedsPerProcess is small, so that all processes finish at about the same time.
	seedsPerProcess = 10
	// processTimeout ends an endless loop. It allows for a process that runs at idle priority on a busy machine.
	processTimeout = 20 * time.Minute
)

var (
	// Repeatable cryptography is global to a process, so schedules run in parallel only in separate processes.
	processCount = flag.Int("processes", 1, "number of processes that run the seeds")

	statisticPattern = regexp.MustCompile(`(?m)^ +\w+\.go:\d+: (.+) = (\d+)$`)
	violationPattern = regexp.MustCompile(`(?m)^ +\w+\.go:\d+: (seed \d+: .*)$`)
)

// runInParallel runs the seeds from first to end in processes of the test binary at path, and returns their statistics and
// violations. It starts no process after a violation for which isFinal holds.
func runInParallel(t *testing.T, path string, first, end uint64, isFinal func(violation string) bool, arguments ...string) (total statistics, violations []string) {
	var mutex sync.Mutex
	var group sync.WaitGroup
	var next atomic.Uint64
	total = statistics{}
	next.Store(first)
	runBatch := func() (isDone bool) {
		batchEnd := next.Add(seedsPerProcess)
		if batchEnd-seedsPerProcess >= end {
			return true
		}
		seeds := fmt.Sprint(batchEnd-seedsPerProcess, ":", min(batchEnd, end))
		command := exec.CommandContext(t.Context(), path, "-test.run=^TestSchedules$", "-test.v", "-test.timeout="+processTimeout.String(), "-seeds="+seeds)
		command.Args = append(command.Args, arguments...)
		command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=800")
		output, err := command.CombinedOutput()
		mutex.Lock()
		defer mutex.Unlock()
		for _, match := range violationPattern.FindAllSubmatch(output, -1) {
			violations = append(violations, string(match[1]))
		}
		matches := statisticPattern.FindAllSubmatch(output, -1)
		for _, match := range matches {
			count, _ := strconv.Atoi(string(match[2]))
			total[string(match[1])] += count
		}
		if len(matches) == 0 {
			total["violations"]++
			violations = append(violations, fmt.Sprintf("seeds %s: process ends with %v:\n%.4000s", seeds, err, output))
		}
		return slices.ContainsFunc(violations, isFinal)
	}
	for range *processCount {
		group.Go(func() {
			for isDone := false; !isDone; {
				isDone = runBatch()
			}
		})
	}
	group.Wait()
	return total, violations
}

// listScheduleFlags returns the flags that change the schedule of a seed.
func listScheduleFlags() (arguments []string) {
	for _, name := range []string{"profile", "faults", "tally-nodes", "keeper-nodes"} {
		arguments = append(arguments, "-"+name+"="+flag.Lookup(name).Value.String())
	}
	return arguments
}
