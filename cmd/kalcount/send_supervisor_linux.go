package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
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

// hasWriter reports whether a descendant may still write to the output. It scans twice, because a process can fork and exit during one scan.
func (s orphanScanner) hasWriter() bool {
	if s.scanForWriter() {
		return true
	}
	return s.scanForWriter()
}

// scanForWriter looks for a descendant that has the output, or whose standard output is a pipe that no descendant reads. That pipe may
// have led to the output, through a filter that has ended at a failed write. It is true in any doubt.
func (s orphanScanner) scanForWriter() bool {
	errorName, _ := os.Readlink("/proc/self/fd/2")
	isRead := map[string]bool{errorName: true}
	var outputPipes []string
	for processIDs := listChildren("self"); len(processIDs) > 0; {
		processID := processIDs[0]
		processIDs = append(processIDs[1:], listChildren(processID)...)
		directory := "/proc/" + processID + "/fd/"
		entries, err := os.ReadDir(directory)
		// The descriptors of a process that has exited belong to root, like those of one that has changed its user.
		if _, exitErr := os.Readlink("/proc/" + processID + "/exe"); err != nil && !errors.Is(exitErr, fs.ErrNotExist) {
			return true
		}
		for _, entry := range entries {
			target, err := os.Readlink(directory + entry.Name())
			if errors.Is(err, fs.ErrPermission) || strings.TrimSuffix(target, " (deleted)") == s.outputName && err == nil {
				return true
			}
			if info, err := entry.Info(); err != nil || !strings.HasPrefix(target, "pipe:") {
				continue
			} else if info.Mode()&0o400 != 0 {
				isRead[target] = true
			} else if entry.Name() == "1" {
				outputPipes = append(outputPipes, target)
			}
		}
	}
	return slices.ContainsFunc(outputPipes, func(name string) bool { return !isRead[name] })
}

func listChildren(processID string) (childIDs []string) {
	paths, _ := filepath.Glob("/proc/" + processID + "/task/*/children") // The pattern is valid.
	for _, path := range paths {
		text, _ := os.ReadFile(path) // The thread may have exited.
		childIDs = append(childIDs, strings.Fields(string(text))...)
	}
	return childIDs
}
