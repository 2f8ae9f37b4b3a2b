package keystore

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/worker"
)

// startParent runs runParent in the given executable.
func startParent(t *testing.T, executable string) (parent *exec.Cmd, input io.Closer, workerPID int) {
	parent = exec.Command(executable, parentArgument, t.TempDir())
	parent.Stderr = os.Stderr
	input, err := parent.StdinPipe()
	assert.RequireNoError(t, err)
	output, err := parent.StdoutPipe()
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, parent.Start())
	_, err = fmt.Fscan(output, &workerPID)
	assert.RequireNoError(t, err)
	return parent, input, workerPID
}

func TestStoppedWorkerEndsWithKilledParent(t *testing.T) {
	parent, _, workerPID := startParent(t, os.Args[0])
	assert.RequireNoError(t, syscall.Kill(workerPID, syscall.SIGSTOP))
	assert.RequireNoError(t, parent.Process.Kill())
	_ = parent.Wait()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", workerPID))
		if err != nil || bytes.Contains(status, []byte("(zombie)")) {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("worker %d outlived its parent", workerPID)
		}
	}
}

func TestWorkersStartAfterExecutableIsReplaced(t *testing.T) {
	executable := filepath.Join(t.TempDir(), "kalcount")
	content, err := os.ReadFile(os.Args[0])
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, os.WriteFile(executable, content, 0o700))
	parent, input, _ := startParent(t, executable)
	assert.RequireNoError(t, os.Remove(executable))
	assert.RequireNoError(t, os.WriteFile(executable, []byte("another release"), 0o700))
	assert.RequireNoError(t, input.Close())
	assert.RequireNoError(t, parent.Wait())
}

func TestWorkerCannotDumpCore(t *testing.T) {
	keys, _ := createKey(t)
	limits, err := os.ReadFile(fmt.Sprintf("/proc/%d/limits", getWorkerPID(keys)))
	assert.RequireNoError(t, err)
	if !regexp.MustCompile(`Max core file size +0 +0 `).Match(limits) {
		t.Errorf("the worker's core file size is not limited to 0:\n%s", limits)
	}
}

func TestWorkerLocksItsMemory(t *testing.T) {
	if err := worker.LockMemory(); err != nil {
		t.Skipf("this process may not lock its memory: %v", err)
	}
	assert.RequireNoError(t, syscall.Munlockall())
	keys, _ := createKey(t)
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", getWorkerPID(keys)))
	assert.RequireNoError(t, err)
	if !regexp.MustCompile(`VmLck:\s+[1-9]`).Match(status) {
		t.Errorf("the worker has no locked memory:\n%s", status)
	}
}
