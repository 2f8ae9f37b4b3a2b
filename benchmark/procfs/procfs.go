// Package procfs reads the resource usage of a running process on Linux.
package procfs

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// ReadCPUTime returns the CPU time of a process without its children. /proc/PID/stat has a resolution of only 10 ms.
func ReadCPUTime(processID int) (time.Duration, error) {
	// This is the clock ID that clock_getcpuclockid(3) returns.
	const schedulerClock = 2
	var value unix.Timespec
	if err := unix.ClockGettime(int32(^processID<<3|schedulerClock), &value); err != nil {
		return 0, fmt.Errorf("read the CPU clock of process %d: %w", processID, err)
	}
	return time.Duration(value.Nano()), nil
}

// ReadTreeCPUTime is ReadCPUTime with the running children, and those that the process has waited for.
func ReadTreeCPUTime(processID int) (time.Duration, error) {
	const tickDuration, childTimeField = 10 * time.Millisecond, 13
	total, err := ReadCPUTime(processID)
	if err != nil {
		return 0, err
	}
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", processID))
	if err != nil {
		return 0, err
	}
	_, afterName, _ := strings.Cut(string(text), ") ")
	for _, field := range strings.Fields(afterName)[childTimeField:][:2] {
		tickCount, _ := strconv.Atoi(field)
		total += time.Duration(tickCount) * tickDuration
	}
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", processID))
	for _, path := range paths {
		// A thread or a child may end meanwhile. The next reading has its time.
		children, _ := os.ReadFile(path)
		for field := range strings.FieldsSeq(string(children)) {
			childID, _ := strconv.Atoi(field)
			childTime, _ := ReadTreeCPUTime(childID)
			total += childTime
		}
	}
	return total, nil
}

// ReadPeakResidentBytes returns the highest resident memory that a process has had.
func ReadPeakResidentBytes(processID int) (int64, error) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	if err != nil {
		return 0, err
	}
	_, text, _ := strings.Cut(string(status), "VmHWM:")
	var kibibytes int64
	_, err = fmt.Sscan(text, &kibibytes)
	return kibibytes << 10, err
}
