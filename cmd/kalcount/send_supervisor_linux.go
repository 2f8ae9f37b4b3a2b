package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// orphanScanner finds out which children can write to the command's output, which only a running process shows.
type orphanScanner struct {
	// outputName is the target of the output's links in /proc.
	outputName string
	// mayWrite has each child that a scan has seen, by its process ID.
	mayWrite map[int]bool
}

// adoptOrphans makes the command's orphans children of this process, which so learns their exit statuses.
func adoptOrphans() orphanScanner {
	_ = unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) // It needs Linux 3.4, and no privilege.
	outputName, _ := os.Readlink("/proc/self/fd/1")         // Without /proc, every child may write.
	return orphanScanner{outputName: outputName, mayWrite: map[int]bool{}}
}

func (s orphanScanner) scanChildren() {
	text, _ := os.ReadFile("/proc/thread-self/children") // An orphan goes to the main thread, on which this runs.
	for field := range strings.FieldsSeq(string(text)) {
		processID, err := strconv.Atoi(field)
		if _, isKnown := s.mayWrite[processID]; err == nil && !isKnown {
			s.mayWrite[processID] = s.hasOutput(processID)
		}
	}
}

// hasOutput is true in any doubt, and for a process whose standard output is a pipe, which can lead to a writer.
func (s orphanScanner) hasOutput(processID int) bool {
	directory := fmt.Sprintf("/proc/%d/", processID)
	entries, listErr := os.ReadDir(directory + "fd")
	isFound := slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		target, _ := os.Readlink(directory + "fd/" + entry.Name()) // The descriptor may be closed by now.
		// A terminal is deleted with its reading end.
		return strings.TrimSuffix(target, " (deleted)") == s.outputName || entry.Name() == "1" && strings.HasPrefix(target, "pipe:")
	})
	// A process that exits loses this link before its descriptors.
	_, exitErr := os.Readlink(directory + "exe")
	return isFound || listErr != nil || exitErr != nil
}

// removeChild forgets a child that has been reaped, and reports whether it may have written to the output.
func (s orphanScanner) removeChild(processID int) bool {
	mayWrite, isKnown := s.mayWrite[processID]
	delete(s.mayWrite, processID)
	return mayWrite || !isKnown
}

// hasWriter reports whether a child that may have the output has not been reaped.
func (s orphanScanner) hasWriter() bool {
	return slices.Contains(slices.Collect(maps.Values(s.mayWrite)), true)
}
