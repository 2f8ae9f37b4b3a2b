package confine

import (
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
)

// tests/erasure searches real processes for what this package erases.

func TestCanEraseHeapFollowsTheRuntime(t *testing.T) {
	hasSetting := strings.HasSuffix(os.Getenv("GODEBUG"), heapSetting)
	isSupported := runtime.GOOS == "linux" && (runtime.GOARCH == "amd64" || runtime.GOARCH == "arm64")
	if actual := CanEraseHeap(); actual != (hasSetting && isSupported) {
		t.Fatalf("CanEraseHeap is %t with GODEBUG=%q", actual, os.Getenv("GODEBUG"))
	}
	if hasSetting {
		return
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), GetHeapVariable())
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("with %s: %v\n%s", GetHeapVariable(), err, output)
	}
}

//go:noinline
func useStack(kibibytes int) {
	var frame [1024]byte
	if Erase(frame[:]); kibibytes > 1 {
		useStack(kibibytes - 1)
	}
}

func TestRunWithHeapReportsAMovedStack(t *testing.T) {
	if err := RunWithHeap(func() { useStack(60); runtime.GC() }); err != nil {
		t.Errorf("60 KiB of stack and a collection: %v", err)
	}
	if err := RunWithHeap(func() { useStack(1000) }); err == nil {
		t.Error("1,000 KiB of stack gave no error")
	}
}

// BenchmarkRun measures the cost that each read of the event socket adds.
func BenchmarkRun(b *testing.B) {
	for b.Loop() {
		Run(func() {})
	}
}
