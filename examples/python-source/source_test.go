package pythonsource_test

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/tick/ticktest"
)

func newSourceCommand(t *testing.T, relay *ticktest.Relay) (*exec.Cmd, *strings.Builder) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("python3 is not installed")
	}
	var stderr strings.Builder
	command := exec.CommandContext(t.Context(), "python3", "kalcount_source.py", relay.SocketPath)
	command.Stderr = &stderr
	return command, &stderr
}

func TestSourceResendsAfterRelayRestart(t *testing.T) {
	t.Parallel()
	relay := ticktest.StartRelay(t, ticktest.Behavior{OmitAcks: true})
	command, stderr := newSourceCommand(t, relay)
	stdin, err := command.StdinPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	_, _ = io.WriteString(stdin, "{\"a\": 1}\n") // A failure shows in the record.
	relay.WaitUntil(func(r ticktest.Record) bool { return len(r.Events) == 1 })
	relay.Stop()
	_, _ = io.WriteString(stdin, "{\"a\": 2}\n")
	relay.Start()
	relay.WaitUntil(func(r ticktest.Record) bool { return len(r.Events) >= 2 })
	relay.SetBehavior(ticktest.Behavior{})
	stdin.Close()
	if err := command.Wait(); err != nil {
		t.Errorf("%v: %s", err, stderr)
	}
	if r := relay.GetRecord(); !slices.Equal(r.Events, []string{`{"a":1}`, `{"a":2}`}) || r.GapCount != 0 || r.GoodbyeCount != 1 {
		t.Errorf("record is %+v", r)
	}
}

func TestSourceReportsInvalidAndUncountedEvents(t *testing.T) {
	t.Parallel()
	command, stderr := newSourceCommand(t, ticktest.StartRelay(t, ticktest.Behavior{UncountedReason: "no round"}))
	command.Stdin = strings.NewReader("{}\n\n[\"goodbye\"]\n[]\n")
	err := command.Run()
	if output := stderr.String(); err == nil || strings.Count(output, "stdin: first invalid line: not a JSON object") != 1 || !strings.Contains(output, "not counted: no round") {
		t.Errorf("error is %v, stderr is %q", err, output)
	}
}

func TestSourceLogsEachWarningOnceAndSucceeds(t *testing.T) {
	t.Parallel()
	command, stderr := newSourceCommand(t, ticktest.StartRelay(t, ticktest.Behavior{WarningCauses: map[string]string{"{}": "a field is missing"}}))
	command.Stdin = strings.NewReader("{}\n{}\n")
	if err := command.Run(); err != nil || stderr.String() != "a field is missing\n" {
		t.Errorf("error is %v, stderr is %q, expected one warning", err, stderr)
	}
}

// The clocks that the arguments name advance by RETENTION_SECONDS before the first connection.
const advancedClockScript = `import asyncio, sys, time
from kalcount_source import RETENTION_SECONDS, Source
async def run_source() -> None:
    source = Source(sys.argv[1])
    for name in sys.argv[2].split():
        setattr(time, name, lambda read_clock=getattr(time, name): read_clock() + RETENTION_SECONDS)
    await asyncio.sleep(0)
    await source.close()
asyncio.run(run_source())`

func TestEmptyTicksExpireButNotByClockStep(t *testing.T) {
	t.Parallel()
	for clockNames, expectedGapCount := range map[string]int{"time monotonic": 1, "time": 0} {
		relay := ticktest.StartRelay(t, ticktest.Behavior{})
		command, stderr := newSourceCommand(t, relay)
		command.Args = []string{"python3", "-B", "-c", advancedClockScript, relay.SocketPath, clockNames}
		if err := command.Run(); err != nil || relay.GetRecord().GapCount != expectedGapCount {
			t.Errorf("%s: error is %v, stderr is %q and record is %+v, expected GapCount %d", clockNames, err, stderr, relay.GetRecord(), expectedGapCount)
		}
	}
}

func TestSourceLogsOutageOnce(t *testing.T) {
	t.Parallel()
	relay := ticktest.StartRelay(t, ticktest.Behavior{})
	relay.Stop()
	command, _ := newSourceCommand(t, relay)
	reader, writer, err := os.Pipe()
	assert.RequireNoError(t, err)
	defer reader.Close()
	command.Stderr = writer
	assert.RequireNoError(t, command.Start())
	writer.Close()
	assert.RequireNoError(t, reader.SetReadDeadline(time.Now().Add(30*time.Second)))
	stderr := bufio.NewScanner(reader)
	if !stderr.Scan() || !strings.HasPrefix(stderr.Text(), "cannot connect to the relay: ") {
		t.Errorf("first entry is %q, expected the outage", stderr.Text())
	}
	time.Sleep(time.Second) // Further attempts fail.
	relay.Start()
	if stderr.Scan() {
		t.Errorf("second entry is %q, expected none", stderr.Text())
	}
	assert.RequireNoError(t, command.Wait())
}
