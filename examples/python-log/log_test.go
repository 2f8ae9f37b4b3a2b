package pythonlog_test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/logfile"
)

func TestRunsOfTheExampleAreAnUnbrokenChain(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("python3 is not installed")
	}
	path, eventCount, exitCount := filepath.Join(t.TempDir(), "events.jsonl"), 0, 0
	follower, err := logfile.Open(path, func(line []byte) { eventCount += strings.Count(string(line), "exit_circuit") })
	assert.RequireNoError(t, err)
	defer follower.Close()
	follower.MaxLineDuration, follower.HandleWriterExit = time.Hour, func() { exitCount++ }
	for range 2 {
		if output, err := exec.CommandContext(t.Context(), "python3", "event_log.py", path).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
	_, err = follower.Poll(1)
	assert.RequireNoError(t, err)
	if err := follower.CheckLastLine(); err != nil || eventCount != 2 || exitCount != 2 {
		t.Errorf("eventCount is %d and exitCount is %d with error %v, expected 2 and 2", eventCount, exitCount, err)
	}
}
