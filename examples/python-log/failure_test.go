package pythonlog_test

import (
	"errors"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/logfile"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// followScript runs script with the log's path in the variable path. It returns the script's output, and a follower's lines and loss.
func followScript(t *testing.T, script string) (output string, lines []string, loss error) {
	t.Helper()
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("python3 is not installed")
	}
	path := filepath.Join(t.TempDir(), "events.jsonl")
	follower, err := logfile.Open(path, func(line []byte) { lines = append(lines, string(line)) })
	assert.RequireNoError(t, err)
	defer follower.Close()
	follower.MaxLineDuration = time.Hour
	const prefix = "import os, resource, sys, threading\nfrom event_log import EventLog\npath = sys.argv[1]\n"
	data, err := exec.CommandContext(t.Context(), "python3", "-B", "-Wignore", "-c", prefix+script, path).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, data)
	}
	_, loss = follower.Poll(1)
	return string(data), lines, loss
}

func TestEventAfterCloseRaisesAndIsALoss(t *testing.T) {
	output, _, loss := followScript(t, `log = EventLog(path)
log.close()
for call in (log.reopen_file, lambda: log.write_event({"type": "a"})):
    try:
        call()
    except RuntimeError:
        print("raised")
log.close()`)
	if output != "raised\nraised\n" || !errors.Is(loss, logfile.ErrLinesLost) {
		t.Errorf("output is %q and loss is %v, expected two exceptions and a loss", output, loss)
	}
}

func TestRunDoesNotStartWithoutItsFirstHeartbeat(t *testing.T) {
	output, lines, loss := followScript(t, `resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))
try:
    EventLog(path)
except OSError:
    print("raised")`)
	if output != "raised\n" {
		t.Errorf("output is %q, expected an exception", output)
	}
	var violation error
	if len(lines) == 0 && loss == nil {
		violation = errors.New("the follower has no evidence of the failed run")
	}
	knownissue.ExpectFailure(t, "unwritable-log-hides-run", violation)
}

func TestFailedWriteWithinARunIsALossWithoutAnException(t *testing.T) {
	_, _, loss := followScript(t, `log, limits = EventLog(path), resource.getrlimit(resource.RLIMIT_FSIZE)
resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
log.write_event({"type": "a"})
resource.setrlimit(resource.RLIMIT_FSIZE, limits)
log.close()`)
	if !errors.Is(loss, logfile.ErrLinesLost) {
		t.Errorf("loss is %v, expected %v", loss, logfile.ErrLinesLost)
	}
}

func TestLogEncodesNonFiniteFloatsAsNull(t *testing.T) {
	_, lines, loss := followScript(t, `log = EventLog(path)
log.write_event({"type": "NaN", "a": [float("nan"), float("-inf")]})
log.close()`)
	if expected := `{"type": "NaN", "a": [null, null]}`; loss != nil || !slices.Contains(lines, expected) {
		t.Errorf("lines are %q and loss is %v, expected %s", lines, loss, expected)
	}
}

func TestHeartbeatsContinueAfterADaemonizingFork(t *testing.T) {
	output, _, _ := followScript(t, `log = EventLog(path)
if os.fork():
    os._exit(0)
print(threading.active_count())`)
	var violation error
	if output == "1\n" {
		violation = errors.New("the daemon has no heartbeat thread")
	}
	knownissue.ExpectFailure(t, "event-log-fork-stops-heartbeats", violation)
}
