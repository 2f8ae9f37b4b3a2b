package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// exemptingScanCount is the number of consecutive scans that must find a former writer without the output. One would not do, because
	// a program that fails can close its output just before it exits.
	exemptingScanCount = 2
	// descriptorPassCount is the number of consecutive readings that must find a process without the output in one scan. A reading is not
	// atomic, and misses an output that a shell moves between two descriptors about one time in eight.
	descriptorPassCount = 16
	// maxRepeatedDescriptors bounds the lowest descriptors that each reading after the first covers. Shells use those from 10 on.
	maxRepeatedDescriptors = 32
	// maxAncestryChecks bounds the processes outside the command's process group whose ancestry one scan reads, because other
	// programs can start any number of them.
	maxAncestryChecks = 64
)

// orphanScanner finds out which descendants can write to the command's output, which only a running process shows.
type orphanScanner struct {
	// outputName and errorName are the targets of the links in /proc to the output and to standard error.
	outputName, errorName string
	// isDescendant has the listed processes whose ancestry is known. It belongs to the goroutine of scanDescendants.
	isDescendant map[int]bool

	// mutex is not held during a system call, because each heartbeat waits for reapChild.
	mutex sync.Mutex
	// observations has each descendant that a scan has seen running, by its process ID.
	observations map[int]observation
}

type observation struct {
	// startTime tells the process from a later one with its ID.
	startTime string
	// remainingScans is 0 for a process that lacks the output.
	remainingScans int
}

// adoptOrphans makes the command's orphans children of this process, which so learns their exit statuses. It precedes the command's start.
func adoptOrphans() *orphanScanner {
	_ = unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) // It needs Linux 3.4, and no privilege.
	outputName, _ := os.Readlink("/proc/self/fd/1")         // Without /proc, every child may write.
	return newOrphanScanner(outputName)
}

// newOrphanScanner takes no existing process for a descendant.
func newOrphanScanner(outputName string) *orphanScanner {
	s := &orphanScanner{outputName: outputName, observations: map[int]observation{}, isDescendant: map[int]bool{}}
	s.errorName, _ = os.Readlink("/proc/self/fd/2") // Without it, every pipe may lead to the output.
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
	maps.DeleteFunc(s.observations, func(processID int, _ observation) bool { return !s.isDescendant[processID] })
	observations := maps.Clone(s.observations)
	s.mutex.Unlock()
	for processID, isDescendant := range s.isDescendant {
		previous, isKnown := observations[processID]
		if !isDescendant || processID == commandID || isKnown && previous.remainingScans == 0 {
			continue
		}
		current := observation{readStartTime(processID), max(previous.remainingScans-1, 0)}
		if hasOutput, isVisible := s.checkOutput(strconv.Itoa(processID)); isVisible {
			if hasOutput {
				current.remainingScans = exemptingScanCount
			}
			s.mutex.Lock()
			s.observations[processID] = current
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

// readStatusField returns "" for a process that has been reaped. index counts from the field of /proc/ID/stat after the command's
// name, which can have any characters.
func readStatusField(processID, index int) string {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", processID))
	if fields := bytes.Fields(text[bytes.LastIndexByte(text, ')')+1:]); index < len(fields) {
		return string(fields[index])
	}
	return ""
}

func readParentID(processID int) (int, error) { return strconv.Atoi(readStatusField(processID, 1)) }

func readStartTime(processID int) string { return readStatusField(processID, 19) }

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

// checkOutput repeats readDescriptors, unless that finds the output or cannot tell.
func (s *orphanScanner) checkOutput(processID string) (hasOutput, isVisible bool) {
	hasOutput, isVisible = s.readDescriptors(processID, 0)
	for passCount := 1; passCount < descriptorPassCount && isVisible && !hasOutput; passCount++ {
		hasOutput, isVisible = s.readDescriptors(processID, maxRepeatedDescriptors)
	}
	return hasOutput, isVisible
}

// readDescriptors also takes a pipe as standard output for the output, to which it can lead, unless it is the standard error of send.
// isVisible is false for a process that is exiting, or that hides its descriptors. A maxCount of 0 selects all descriptors.
func (s *orphanScanner) readDescriptors(processID string, maxCount int) (hasOutput, isVisible bool) {
	directory := "/proc/" + processID + "/"
	isOutput := func(descriptor string) bool {
		target, _ := os.Readlink(directory + "fd/" + descriptor) // The descriptor may be closed by now.
		mayLeadToOutput := descriptor == "1" && strings.HasPrefix(target, "pipe:") && target != s.errorName
		// A terminal is deleted with its reading end.
		return strings.TrimSuffix(target, " (deleted)") == s.outputName || mayLeadToOutput
	}
	// A worker can have thousands of descriptors.
	if isOutput("1") {
		return true, true
	}
	listing, err := os.Open(directory + "fd")
	if err != nil {
		return false, false
	}
	defer listing.Close()
	names, listErr := listing.Readdirnames(maxCount)
	hasOutput = slices.ContainsFunc(names, isOutput)
	// A process that exits loses this link before its descriptors.
	_, exitErr := os.Readlink(directory + "exe")
	return hasOutput, (listErr == nil || errors.Is(listErr, io.EOF)) && exitErr == nil
}

// reapChild returns the processID 0 if no child has exited, and an error if none is left. mayHaveOutput is about the child's end.
func (s *orphanScanner) reapChild() (processID int, status syscall.WaitStatus, mayHaveOutput bool, err error) {
	var info unix.Siginfo
	// WNOWAIT keeps the child's start time readable.
	if err := unix.Waitid(unix.P_ALL, 0, &info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil); err != nil || info.Signo == 0 {
		return 0, 0, false, err
	}
	// Siginfo does not export si_pid, which starts a union with the alignment of a pointer.
	processID = int((*struct {
		_         [3]int32
		_         [0]uintptr
		processID int32
	})(unsafe.Pointer(&info)).processID)
	mayHaveOutput = s.removeChild(processID)
	processID, err = syscall.Wait4(processID, &status, syscall.WNOHANG, nil)
	return processID, status, mayHaveOutput, err
}

// removeChild forgets a child that is about to be reaped, and reports whether it may have had the output until its end.
func (s *orphanScanner) removeChild(processID int) bool {
	s.mutex.Lock()
	latest, isKnown := s.observations[processID]
	delete(s.observations, processID)
	s.mutex.Unlock()
	return !isKnown || latest.remainingScans > 0 || latest.startTime != readStartTime(processID)
}

// hasWriter reports whether a descendant may still write to the output. It repeats its scan, during which a process can fork and exit, or
// move the output to another descriptor.
func (s *orphanScanner) hasWriter() bool {
	for range descriptorPassCount {
		if s.scanForWriter() {
			return true
		}
	}
	return false
}

// scanForWriter looks for a descendant that has the output, or whose standard output is a pipe that no descendant reads. That pipe may
// have led to the output, through a filter that has ended at a failed write. It is true in any doubt.
func (s *orphanScanner) scanForWriter() bool {
	isRead := map[string]bool{s.errorName: true}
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
