package main

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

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
	child := exec.CommandContext(t.Context(), "sleep", "600")
	assert.RequireNoError(t, child.Start())
	t.Cleanup(func() { _ = child.Wait() }) // The test's context has killed it.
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
	scanner := orphanScanner{outputName: "none", remainingScans: map[int]int{}, isDescendant: map[int]bool{}}
	scanner.scanDescendants(0)
	initialCount := countReads()
	scanner.scanDescendants(0)
	if callCount := countReads() - initialCount; callCount >= threadCount {
		t.Errorf("a scan makes %d reads, expected fewer than the %d threads", callCount, threadCount)
	}
	if scanner.removeChild(child.Process.Pid) {
		t.Error("a child without the output is taken for a writer")
	}
}
