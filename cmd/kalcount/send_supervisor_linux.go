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
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// exemptingScanCount is the number of consecutive scans that must find a former writer without the output. One would not do, because
	// a program that fails can close its output just before it exits.
	exemptingScanCount = 2
	// maxAncestryChecks bounds the processes outside the command's process group whose ancestry one scan reads, because other
	// programs can start any number of them.
	maxAncestryChecks = 64
)

// orphanScanner finds out which descendants can write to the command's output, which only a running process shows.
type orphanScanner struct {
	// outputName is the target of the output's links in /proc.
	outputName string
	// isDescendant has the listed processes whose ancestry is known. It belongs to the goroutine of scanDescendants.
	isDescendant map[int]bool

	// mutex is not held during a system call, because each heartbeat waits for removeChild.
	mutex sync.Mutex
	// remainingScans has each descendant that a scan has seen running, by its process ID. It is 0 for one that lacks the output.
	remainingScans map[int]int
}

// adoptOrphans makes the command's orphans children of this process, which so learns their exit statuses. It precedes the command's start.
func adoptOrphans() *orphanScanner {
	_ = unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) // It needs Linux 3.4, and no privilege.
	outputName, _ := os.Readlink("/proc/self/fd/1")         // Without /proc, every child may write.
	return newOrphanScanner(outputName)
}

// newOrphanScanner takes no existing process for a descendant.
func newOrphanScanner(outputName string) *orphanScanner {
	s := &orphanScanner{outputName: outputName, remainingScans: map[int]int{}, isDescendant: map[int]bool{}}
	for processID := range listProcesses() {
		s.isDescendant[processID] = false
	}
	return s
}

// listProcesses returns the set of the machine's process IDs. A descendant that is missing counts as a writer.
func listProcesses() (isListed map[int]bool) {
	directory, err := os.Open("/proc")
	if err != nil {
		return nil
	}
	defer directory.Close()
	names, _ := directory.Readdirnames(0)
	isListed = make(map[int]bool, len(names))
	for _, name := range names {
		if processID, err := strconv.Atoi(name); err == nil {
			isListed[processID] = true
		}
	}
	return isListed
}

// scanDescendants can take any time, so it must not run on the goroutine that reaps.
func (s *orphanScanner) scanDescendants(commandID int) {
	s.findDescendants(commandID)
	s.mutex.Lock()
	maps.DeleteFunc(s.remainingScans, func(processID, _ int) bool { return !s.isDescendant[processID] })
	previousCounts := maps.Clone(s.remainingScans)
	s.mutex.Unlock()
	for processID, isDescendant := range s.isDescendant {
		remaining, isKnown := previousCounts[processID]
		if !isDescendant || processID == commandID || isKnown && remaining == 0 {
			continue
		}
		if hasOutput, isVisible := s.checkOutput(strconv.Itoa(processID)); isVisible {
			if remaining = max(remaining-1, 0); hasOutput {
				remaining = exemptingScanCount
			}
			s.mutex.Lock()
			s.remainingScans[processID] = remaining
			s.mutex.Unlock()
		}
	}
}

// findDescendants always finds the orphans. It also looks for those that still have their parent, because one may be dead when it is
// adopted. For them it lists the machine's processes, because a list of children would take one file for each thread of a daemon.
func (s *orphanScanner) findDescendants(commandID int) {
	isListed := listProcesses()
	maps.DeleteFunc(s.isDescendant, func(processID int, _ bool) bool { return !isListed[processID] })
	// Linux gives each orphan to the main thread. Without this file, an orphan is found like another descendant.
	children, _ := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/children", os.Getpid()))
	for name := range strings.FieldsSeq(string(children)) {
		if processID, err := strconv.Atoi(name); err == nil {
			s.isDescendant[processID] = true
		}
	}
	commandGroupID, _ := syscall.Getpgid(commandID) // No process is in the group of one that has been reaped.
	checkCount := 0
	for processID := range isListed {
		isDescendant, isKnown := s.isDescendant[processID]
		if groupID, err := syscall.Getpgid(processID); err == nil && groupID == commandGroupID && !isDescendant {
			// It may have got the ID of another process since the last listing.
			delete(s.isDescendant, processID)
			s.checkAncestry(processID, readParentID)
		} else if !isKnown && checkCount < maxAncestryChecks {
			s.checkAncestry(processID, readParentID)
			checkCount++
		}
	}
}

// readParentID fails for a process that has been reaped.
func readParentID(processID int) (parentID int, err error) {
	var state string
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", processID))
	// The fields follow the command's name, which can have any characters.
	_, err = fmt.Sscan(string(text[bytes.LastIndexByte(text, ')')+1:]), &state, &parentID)
	return parentID, err
}

// checkAncestry reports whether the process is a descendant. That never changes, because this process adopts the orphans.
func (s *orphanScanner) checkAncestry(processID int, readParentID func(processID int) (int, error)) bool {
	if isDescendant, isKnown := s.isDescendant[processID]; isKnown {
		return isDescendant
	}
	parentID, err := readParentID(processID)
	if err != nil {
		return false
	}
	isDescendant := parentID == os.Getpid() || s.checkAncestry(parentID, readParentID)
	// If an ancestor has just exited, the next scan finds the new parent.
	if _, isParentKnown := s.isDescendant[parentID]; isDescendant || isParentKnown || parentID == 0 {
		s.isDescendant[processID] = isDescendant
	}
	return isDescendant
}

// checkOutput also takes a pipe as standard output for the output, to which it can lead. isVisible is false for a process that is
// exiting, or that hides its descriptors.
func (s *orphanScanner) checkOutput(processID string) (hasOutput, isVisible bool) {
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
func (s *orphanScanner) removeChild(processID int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	remaining, isKnown := s.remainingScans[processID]
	delete(s.remainingScans, processID)
	return remaining > 0 || !isKnown
}

// hasWriter reports whether a descendant may still write to the output. It scans twice, because a process can fork and exit during one scan.
func (s *orphanScanner) hasWriter() bool {
	if s.scanForWriter() {
		return true
	}
	return s.scanForWriter()
}

// scanForWriter looks for a descendant that has the output, or whose standard output is a pipe that no descendant reads. That pipe may
// have led to the output, through a filter that has ended at a failed write. It is true in any doubt.
func (s *orphanScanner) scanForWriter() bool {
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
