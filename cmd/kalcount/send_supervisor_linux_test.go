package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/internal/assert"
)

// startSleep starts a child in the process group groupID, or in a new one for 0.
func startSleep(t *testing.T, groupID int) (processID int) {
	child := exec.CommandContext(t.Context(), "sleep", "600")
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: groupID}
	assert.RequireNoError(t, child.Start())
	t.Cleanup(func() { _ = child.Wait() }) // The test's context has killed it.
	return child.Process.Pid
}

// The test process has the role of the supervisor, and its threads that of a daemon's.
func TestScanOpensNoFilePerThread(t *testing.T) {
	const threadCount = 2000
	for range threadCount {
		isLocked := make(chan struct{})
		go func() {
			runtime.LockOSThread()
			close(isLocked)
			<-t.Context().Done()
		}()
		<-isLocked
	}
	scanner := newOrphanScanner("none")
	commandID := startSleep(t, 0)
	childID := startSleep(t, commandID)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	countReads := func() (callCount int) {
		text, err := os.ReadFile("/proc/thread-self/io")
		if err != nil {
			t.Skip("it needs a kernel with I/O accounting")
		}
		_, err = fmt.Sscanf(string(text), "rchar: %d\nwchar: %d\nsyscr: %d", new(int), new(int), &callCount)
		assert.RequireNoError(t, err)
		return callCount
	}
	scanner.scanDescendants(commandID)
	initialCount := countReads()
	scanner.scanDescendants(commandID)
	if callCount := countReads() - initialCount; callCount >= threadCount {
		t.Errorf("a scan makes %d reads, expected fewer than the %d threads", callCount, threadCount)
	}
	if scanner.removeChild(childID) {
		t.Error("a child without the output is taken for a writer")
	}
}

func TestAncestryThatAnExitedParentHasHiddenIsReadAgain(t *testing.T) {
	t.Parallel()
	const helperID, exitedParentID = -2, -3
	parentIDs := map[int]int{helperID: exitedParentID}
	getParentID := func(processID int) (int, error) {
		if parentID, isRunning := parentIDs[processID]; isRunning {
			return parentID, nil
		}
		return 0, os.ErrNotExist
	}
	scanner := newOrphanScanner("none")
	scanner.checkAncestry(helperID, getParentID)
	parentIDs[helperID] = os.Getpid()
	if !scanner.checkAncestry(helperID, getParentID) {
		t.Error("an adopted helper is taken for no descendant")
	}
}

func TestScanReadsALimitedNumberOfParentsOutsideTheCommandsGroup(t *testing.T) {
	const processCount = 3 * maxAncestryChecks
	scanner := newOrphanScanner("none")
	shell := exec.Command("sh", "-c", fmt.Sprintf("for _ in $(seq %d); do sleep 600 >/dev/null & echo $!; done; exec sleep 600 >&-", processCount))
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	output, err := shell.StdoutPipe()
	assert.RequireNoError(t, errors.Join(err, shell.Start()))
	t.Cleanup(func() {
		assert.RequireNoError(t, syscall.Kill(-shell.Process.Pid, syscall.SIGKILL))
		_ = shell.Wait() // It reports the kill.
	})
	text, err := io.ReadAll(output)
	assert.RequireNoError(t, err)
	countFound := func(commandID int) (foundCount int) {
		scanner.findDescendants(commandID)
		for name := range strings.FieldsSeq(string(text)) {
			if processID, _ := strconv.Atoi(name); scanner.isDescendant[processID] {
				foundCount++
			}
		}
		return foundCount
	}
	if foundCount := countFound(startSleep(t, 0)); foundCount > maxAncestryChecks {
		t.Errorf("a scan has found %d processes of another group, expected at most %d", foundCount, maxAncestryChecks)
	}
	// The second scan finds them also if the shell has got the ID of another process.
	if countFound(shell.Process.Pid); countFound(shell.Process.Pid) != processCount {
		t.Errorf("the scans have not found all %d processes of the command's group", processCount)
	}
}

// The orphan precedes the scanner, which therefore does not read its parent.
func TestScanFindsAnOrphanWithoutItsAncestry(t *testing.T) {
	assert.RequireNoError(t, unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
	text, err := exec.Command("sh", "-c", "sleep 600 >/dev/null 2>&1 & printf %d $!").Output()
	assert.RequireNoError(t, errors.Join(err, unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 0, 0, 0, 0)))
	orphanID, err := strconv.Atoi(string(text))
	assert.RequireNoError(t, err)
	scanner := newOrphanScanner("none")
	if scanner.findDescendants(startSleep(t, 0)); !scanner.isDescendant[orphanID] {
		t.Error("the scan has not found the orphan")
	}
	assert.RequireNoError(t, syscall.Kill(orphanID, syscall.SIGKILL))
	_, err = syscall.Wait4(orphanID, nil, 0, nil)
	assert.RequireNoError(t, err)
}

// For each redirection, the shell moves its output to another descriptor and back.
func TestShellThatRedirectsInALoopIsAlwaysSeenWithTheOutput(t *testing.T) {
	const checkCount = 1000
	shell := exec.CommandContext(t.Context(), "sh", "-c", "echo; while :; do echo >/dev/null; done")
	output, err := os.Create(t.TempDir() + "/output")
	assert.RequireNoError(t, err)
	defer output.Close()
	shell.Stdout = output
	assert.RequireNoError(t, shell.Start())
	t.Cleanup(func() { _ = shell.Wait() }) // The test's context has killed it.
	outputName, err := os.Readlink(fmt.Sprint("/proc/self/fd/", output.Fd()))
	assert.RequireNoError(t, err)
	for size := int64(0); size == 0; time.Sleep(time.Millisecond) {
		size, err = output.Seek(0, io.SeekCurrent)
		assert.RequireNoError(t, err)
	}
	scanner := newOrphanScanner(outputName)
	for index := range checkCount {
		if hasOutput, isVisible := scanner.checkOutput(strconv.Itoa(shell.Process.Pid)); isVisible && !hasOutput || !scanner.hasWriter() {
			t.Fatalf("check %d has found the shell without the output", index)
		}
	}
}

// Each descriptor that is read costs allocations.
func TestRepeatedReadingsSkipHighDescriptors(t *testing.T) {
	null, err := os.Open(os.DevNull)
	assert.RequireNoError(t, err)
	defer null.Close()
	helper := exec.CommandContext(t.Context(), "sleep", "600")
	helper.ExtraFiles = slices.Repeat([]*os.File{null}, 400)
	assert.RequireNoError(t, helper.Start())
	t.Cleanup(func() { _ = helper.Wait() }) // The test's context has killed it.
	scanner, processID := newOrphanScanner("none"), strconv.Itoa(helper.Process.Pid)
	singleCount := testing.AllocsPerRun(3, func() { scanner.readDescriptors(processID, 0) })
	if totalCount := testing.AllocsPerRun(3, func() { scanner.checkOutput(processID) }); totalCount > 5*singleCount {
		t.Errorf("a check makes %v allocations, expected at most 5 times the %v of one reading", totalCount, singleCount)
	}
}
