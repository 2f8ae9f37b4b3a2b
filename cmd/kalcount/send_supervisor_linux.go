package main

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// exemptingScanCount is the number of consecutive scans that must find a former writer without the output. One would not do, because
// a program that fails can close its output just before it exits.
const exemptingScanCount = 2

// orphanScanner finds out which descendants can write to the command's output, which only a running process shows.
type orphanScanner struct {
	// outputName is the target of the output's links in /proc.
	outputName string
	// remainingScans has each descendant that a scan has seen running, by its process ID. It is 0 for one that lacks the output.
	remainingScans map[int]int
	// isDescendant has each process that the latest scan has listed.
	isDescendant map[int]bool
}

// adoptOrphans makes the command's orphans children of this process, which so learns their exit statuses.
func adoptOrphans() orphanScanner {
	_ = unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) // It needs Linux 3.4, and no privilege.
	outputName, _ := os.Readlink("/proc/self/fd/1")         // Without /proc, every child may write.
	return orphanScanner{outputName: outputName, remainingScans: map[int]int{}, isDescendant: map[int]bool{}}
}

// scanDescendants also looks at those that still have their parent, because one may be dead when it is adopted. It lists the
// machine's processes, because a list of children would take one file for each thread of a daemon.
func (s orphanScanner) scanDescendants(commandID int) {
	directory, err := os.Open("/proc")
	if err != nil {
		return
	}
	defer directory.Close()
	names, _ := directory.Readdirnames(0) // A process that is missing counts as a writer.
	isListed := map[int]bool{}
	for _, name := range names {
		if processID, err := strconv.Atoi(name); err == nil {
			isListed[processID] = true
		}
	}
	maps.DeleteFunc(s.remainingScans, func(processID, _ int) bool { return !isListed[processID] })
	maps.DeleteFunc(s.isDescendant, func(processID int, _ bool) bool { return !isListed[processID] })
	for processID := range isListed {
		remaining, isKnown := s.remainingScans[processID]
		if !s.checkAncestry(processID) || processID == commandID || isKnown && remaining == 0 {
			continue
		}
		if hasOutput, isVisible := s.checkOutput(strconv.Itoa(processID)); isVisible && hasOutput {
			s.remainingScans[processID] = exemptingScanCount
		} else if isVisible {
			s.remainingScans[processID] = max(remaining-1, 0)
		}
	}
}

// checkAncestry reports whether the process is a descendant. That never changes, because this process adopts the orphans.
func (s orphanScanner) checkAncestry(processID int) bool {
	if isDescendant, isKnown := s.isDescendant[processID]; isKnown {
		return isDescendant
	}
	var state string
	var parentID int
	// The fields follow the command's name, which can have any characters.
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", processID)) // The process may have exited.
	if _, err := fmt.Sscan(string(text[bytes.LastIndexByte(text, ')')+1:]), &state, &parentID); err != nil {
		return false
	}
	isDescendant := parentID == os.Getpid() || s.checkAncestry(parentID)
	// If an ancestor has just exited, the next scan finds the new parent.
	if _, isParentKnown := s.isDescendant[parentID]; isDescendant || isParentKnown || parentID == 0 {
		s.isDescendant[processID] = isDescendant
	}
	return isDescendant
}

// checkOutput also takes a pipe as standard output for the output, to which it can lead. isVisible is false for a process that is
// exiting, or that hides its descriptors.
func (s orphanScanner) checkOutput(processID string) (hasOutput, isVisible bool) {
	directory := "/proc/" + processID + "/"
	isOutput := func(descriptor string) bool {
		target, _ := os.Readlink(directory + "fd/" + descriptor) // The descriptor may be closed by now.
		// A terminal is deleted with its reading end.
		return strings.TrimSuffix(target, " (deleted)") == s.outputName || descriptor == "1" && strings.HasPrefix(target, "pipe:")
	}
	// A worker can have thousands of descriptors.
	if isOutput("1") {
		return true, true
	}
	entries, listErr := os.ReadDir(directory + "fd")
	hasOutput = slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return isOutput(entry.Name()) })
	// A process that exits loses this link before its descriptors.
	_, exitErr := os.Readlink(directory + "exe")
	return hasOutput, listErr == nil && exitErr == nil
}

// removeChild forgets a child that has been reaped, and reports whether it may have had the output until its end.
func (s orphanScanner) removeChild(processID int) bool {
	remaining, isKnown := s.remainingScans[processID]
	delete(s.remainingScans, processID)
	return remaining > 0 || !isKnown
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
	for processID := range listDescendants {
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

// listDescendants yields the process IDs of this process's descendants.
func listDescendants(yield func(processID string) bool) {
	for processIDs := listChildren("self"); len(processIDs) > 0; {
		processID := processIDs[0]
		if processIDs = append(processIDs[1:], listChildren(processID)...); !yield(processID) {
			return
		}
	}
}

func listChildren(processID string) (childIDs []string) {
	paths, _ := filepath.Glob("/proc/" + processID + "/task/*/children") // The pattern is valid.
	for _, path := range paths {
		text, _ := os.ReadFile(path) // The thread may have exited.
		childIDs = append(childIDs, strings.Fields(string(text))...)
	}
	return childIDs
}
