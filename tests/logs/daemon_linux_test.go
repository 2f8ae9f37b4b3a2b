package logs_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
	"github.com/kalvane/kalcount/tests/harness"
)

func expectWholeChain(t *testing.T, record streamtest.Record, eventCount int) {
	t.Helper()
	if record.BreakCount > 0 || !record.HasEnded() || len(record.Events) != eventCount {
		t.Errorf("the chain has %d breaks and %d events, expected none and %d", record.BreakCount, len(record.Events), eventCount)
	}
}

func TestExampleInCKeepsItsChainAndReopensLaterAtItsLimitOfDescriptors(t *testing.T) {
	t.Parallel()
	path := t.TempDir() + "/log"
	daemon := startDaemon(t, compileDaemon(t), streamtest.NewRelay(t).SocketPath, path, 100)
	waitForNewEvents(t, path)
	var limit unix.Rlimit
	assert.RequireNoError(t, unix.Prlimit(daemon.Process.Pid, unix.RLIMIT_NOFILE, nil, &limit))
	assert.RequireNoError(t, unix.Prlimit(daemon.Process.Pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}, nil))
	assert.RequireNoError(t, errors.Join(os.Rename(path, path+".1"), daemon.Process.Signal(syscall.SIGHUP)))
	waitForNewEvents(t, path+".1")
	waitForNewEvents(t, path+".1")
	assert.RequireNoError(t, unix.Prlimit(daemon.Process.Pid, unix.RLIMIT_NOFILE, &limit, nil))
	waitForNewEvents(t, path)
	eventCount := daemon.stopProcess(t)
	expectWholeChain(t, verifyLogs(path+".1", path), eventCount)
}

func TestExampleInCContinuesAWriteThatASignalHasInterrupted(t *testing.T) {
	t.Parallel()
	path := t.TempDir() + "/fifo"
	assert.RequireNoError(t, syscall.Mkfifo(path, 0o600))
	daemon := startDaemon(t, compileDaemon(t), streamtest.NewRelay(t).SocketPath, path, 100_000)
	fifo, err := os.Open(path)
	assert.RequireNoError(t, err)
	defer fifo.Close()
	waitForState := func(state string) {
		assert.RequireNoError(t, harness.WaitUntil(waitTimeout, "the daemon's state "+state, func() bool {
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", daemon.Process.Pid))
			size, _ := unix.IoctlGetInt(int(fifo.Fd()), unix.TIOCINQ)
			return strings.Contains(string(status), ") "+state) && size > 32<<10
		}))
	}
	// The first block does not fit behind heartbeat 0.
	waitForState("S")
	assert.RequireNoError(t, daemon.Process.Signal(syscall.SIGSTOP))
	waitForState("T")
	assert.RequireNoError(t, daemon.Process.Signal(syscall.SIGCONT))
	output := make(chan []byte)
	go func() {
		data, _ := io.ReadAll(fifo) // The chain shows a failure.
		output <- data
	}()
	eventCount := daemon.stopProcess(t)
	expectWholeChain(t, streamtest.VerifyStream(<-output), eventCount)
}
