package erasure

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness"
)

var (
	idleStateLine   = regexp.MustCompile(`(?m)^State:\s+[ST] `)
	switchCountLine = regexp.MustCompile(`ctxt_switches:.*`)
)

// region is a contiguous part of a process's memory, or a file, or other output.
type region struct {
	name string
	data []byte
}

// snapshot is what an observer obtains at one moment.
type snapshot []region

func TestMain(m *testing.M) {
	if socketPath := os.Getenv(sourceSocketVariable); socketPath != "" {
		if err := runClientSource(socketPath); err != nil {
			log.Fatal(err)
		}
		return
	}
	os.Exit(harness.RunMain(m))
}

func requirePtraceCapability(t *testing.T) {
	t.Helper()
	var capabilities [2]unix.CapUserData
	assert.RequireNoError(t, unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0]))
	if capabilities[0].Effective&(1<<unix.CAP_SYS_PTRACE) != 0 {
		return
	}
	const message = "reading /proc/PID/mem of a daemon needs CAP_SYS_PTRACE: run these tests as root"
	if os.Getenv("CI") == "true" {
		t.Fatal(message)
	}
	t.Skip(message)
}

// readProcess returns the pages of the writable mappings of a process that are not all zero.
func readProcess(processID int) (snapshot, error) {
	mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", processID))
	if err != nil {
		return nil, err
	}
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", processID))
	if err != nil {
		return nil, err
	}
	defer memory.Close()
	pageTable, err := os.Open(fmt.Sprintf("/proc/%d/pagemap", processID))
	if err != nil {
		return nil, err
	}
	defer pageTable.Close()

	var result snapshot
	pageSize := int64(os.Getpagesize())
	page, zeroPage := make([]byte, pageSize), make([]byte, pageSize)
	for line := range strings.Lines(string(mappings)) {
		var start, end int64
		var permissions string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &start, &end, &permissions); err != nil || !strings.HasPrefix(permissions, "rw") {
			continue
		}
		entries := make([]byte, (end-start)/pageSize*8)
		if _, err := pageTable.ReadAt(entries, start/pageSize*8); err != nil {
			return nil, err
		}
		previousEnd := int64(0)
		for address := start; address < end; address += pageSize {
			// Bits 62 and 63 of an entry mark a swapped and a resident page. The process has written no other.
			if entries[(address-start)/pageSize*8+7]>>6 == 0 {
				continue
			}
			if _, err := memory.ReadAt(page, address); errors.Is(err, unix.EIO) {
				continue // The process has unmapped the page meanwhile, as for a thread that has ended.
			} else if err != nil {
				return nil, err
			}
			if bytes.Equal(page, zeroPage) {
				continue
			}
			if address != previousEnd {
				result = append(result, region{name: fmt.Sprintf("process %d at %#x", processID, address)})
			}
			last := &result[len(result)-1]
			last.data = append(last.data, page...)
			previousEnd = address + pageSize
		}
	}
	return result, nil
}

// captureProcess reads the memory of a process twice. In between it sends each thread SIGURG, which the Go runtime
// ignores: the kernel then saves the thread's registers on its signal stack, where the second reading finds them.
func captureProcess(t *testing.T, processID int) snapshot {
	t.Helper()
	before, err := readProcess(processID)
	assert.RequireNoError(t, err)
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", processID))
	assert.RequireNoError(t, err)
	for _, thread := range threads {
		threadID, err := strconv.Atoi(thread.Name())
		assert.RequireNoError(t, err)
		_ = unix.Tgkill(processID, threadID, unix.SIGURG) // The thread may have ended.
	}
	time.Sleep(20 * time.Millisecond)
	after, err := readProcess(processID)
	assert.RequireNoError(t, err)
	for _, part := range after {
		before = append(before, region{"after SIGURG, " + part.name, part.data})
	}
	return before
}

func listChildren(t *testing.T, processID int) (childIDs []int) {
	t.Helper()
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", processID))
	assert.RequireNoError(t, err)
	for _, path := range paths {
		list, _ := os.ReadFile(path) // The thread may have ended.
		for field := range strings.FieldsSeq(string(list)) {
			childID, err := strconv.Atoi(field)
			assert.RequireNoError(t, err)
			childIDs = append(childIDs, childID)
		}
	}
	return childIDs
}

// captureChildren reads the memory of the child processes of a process. It omits those that end meanwhile.
func captureChildren(t *testing.T, processID int) (result snapshot) {
	t.Helper()
	for _, childID := range listChildren(t, processID) {
		memory, err := readProcess(childID)
		if errors.Is(err, fs.ErrPermission) {
			t.Fatal(err)
		}
		result = append(result, memory...)
	}
	return result
}

// readThreadStates returns the context switch counts of the threads of a process and its children, and whether each is sleeping or
// stopped. A thread that waits for a core or for the disk is neither.
func readThreadStates(t *testing.T, processID int) (switchCounts string, isIdle bool) {
	for _, id := range append(listChildren(t, processID), processID) {
		paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", id))
		assert.RequireNoError(t, err)
		for _, path := range paths {
			status, _ := os.ReadFile(path) // The thread may have ended, which is activity too.
			if !idleStateLine.Match(status) {
				return "", false
			}
			switchCounts += fmt.Sprintf("%s %s\n", path, switchCountLine.FindAll(status, -1))
		}
	}
	return switchCounts, true
}

// waitUntilIdle returns once a process and its children have finished the work that they have begun. Two equal readings show that all
// threads were idle at one moment. An overloaded machine may have no such moment, and the search then follows idleTimeout.
func waitUntilIdle(t *testing.T, processID int) {
	const idleTimeout = 3 * time.Second
	_ = harness.WaitUntil(idleTimeout, "the process is idle", func() bool {
		first, wasIdle := readThreadStates(t, processID)
		second, isIdle := readThreadStates(t, processID)
		return wasIdle && isIdle && first == second
	})
}

// captureMemory reads the memory of a node and of its child processes. What a test observes, such as a reply or an unlinked file, can
// precede the erasure by a few instructions, between which the kernel may suspend the thread. So it first waits until the node is idle.
// That does not wait for an erasure by a timer.
func captureMemory(t *testing.T, node *harness.Node) snapshot {
	t.Helper()
	waitUntilIdle(t, node.GetProcessID())
	return append(captureProcess(t, node.GetProcessID()), captureChildren(t, node.GetProcessID())...)
}

// captureDisk reads the log of a node and every file in its directory.
func captureDisk(t *testing.T, node *harness.Node) snapshot {
	t.Helper()
	output, err := os.ReadFile(node.GetLogFile())
	assert.RequireNoError(t, err)
	result := snapshot{{"log", output}}
	files := os.DirFS(node.Directory)
	assert.RequireNoError(t, fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var content []byte
			content, err = fs.ReadFile(files, path)
			if err == nil {
				result = append(result, region{path, content})
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
	return result
}

func (s snapshot) findRegion(name string) []byte {
	for _, part := range s {
		if part.name == name {
			return part.data
		}
	}
	return nil
}
