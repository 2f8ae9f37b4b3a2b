package logs_test

import (
	"bytes"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness"
)

// The follower is paused, so each rotation meets lines that it has not read.
func TestRotationThatDestroysUnreadLinesIsExactOrExcludes(t *testing.T) {
	requireTool(t, logrotatePath)
	setups := []struct {
		directives    string
		rotationCount int
		isIncluded    bool
	}{
		// The follower has the deleted file open.
		{"rotate 0", 1, true},
		{"rotate 1", 2, true},
		{"rotate 3\ncompress", 2, true},
		{"rotate 3\ncompress\nshred", 1, true},
		{"rotate 3\ncompress\ndelaycompress", 2, true},
		{"rotate 3", 2, true},
		// The second file is deleted before the follower opens it.
		{"rotate 0", 2, false},
		{"rotate 1\nshred", 2, false},
	}
	network := newNetwork(t, 14, true)
	logs := startLogs(t, network)
	round := startNetwork(t, network)
	time.Sleep(time.Until(round.Start.Add(1300 * time.Millisecond)))
	for index, setup := range setups {
		l := logs[index]
		l.waitForFollower()
		assert.RequireNoError(t, l.follower.Process.Signal(syscall.SIGSTOP))
		for range setup.rotationCount {
			l.writeEvents(3000)
			l.waitUntilWritten()
			l.runLogrotate("size 1\n" + setup.directives)
		}
		l.writeEvents(50)
		assert.RequireNoError(t, l.follower.Process.Signal(syscall.SIGCONT))
	}
	for index, setup := range setups {
		logs[index].expectOutcome(setup.directives, round, setup.isIncluded)
	}
}

// waitUntilWritten returns once the log is large enough for logrotate, which the writer's buffer delays.
func (l *followedLog) waitUntilWritten() {
	assert.RequireNoError(l.T, harness.WaitUntil(waitTimeout, "the events in the log", func() bool {
		content, _ := os.ReadFile(l.path) // The writer may not have created the file yet.
		return bytes.Contains(content, []byte(formatEvent(l.relayIndex)))
	}))
}
