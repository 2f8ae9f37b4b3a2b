package logs_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
	"github.com/kalvane/kalcount/tests/harness"
)

const exampleDirectory = "../../examples/c-log/"

func compileDaemon(t *testing.T) (binaryPath string) {
	_, err := os.ReadDir(exampleDirectory) // The test cache tracks only what this process reads.
	assert.RequireNoError(t, err)
	binaryPath = t.TempDir() + "/daemon"
	compiler := exec.Command(requireTool(t, "cc"), "-std=c11", "-O2", "-Wall", "-Wextra", "-Wconversion", "-Werror", "-o", binaryPath,
		exampleDirectory+"daemon.c", exampleDirectory+"kalcount_log.c")
	if output, err := compiler.CombinedOutput(); err != nil {
		t.Fatalf("cc: %v: %s", err, output)
	}
	return binaryPath
}

// requireTool skips the test if name is not installed, except among the long tests, for which .ci/run installs it.
func requireTool(t *testing.T, name string) string {
	path, err := exec.LookPath(name)
	if err != nil {
		harness.RequireLongTests(t)
		t.Fatal(err)
	}
	return path
}

// exampleDaemon is a process of examples/c-log.
type exampleDaemon struct {
	*exec.Cmd
	output bytes.Buffer
}

func startDaemon(t *testing.T, binaryPath, socketPath, logPath string, eventRate int) *exampleDaemon {
	d := &exampleDaemon{Cmd: exec.CommandContext(t.Context(), binaryPath, socketPath+".sources/daemon-1", logPath, strconv.Itoa(eventRate))}
	d.Stdout = &d.output
	assert.RequireNoError(t, d.Start())
	t.Cleanup(func() { _ = d.Wait() }) // The test's context has killed it.
	return d
}

func (d *exampleDaemon) stopProcess(t *testing.T) (eventCount int) {
	assert.RequireNoError(t, d.Process.Signal(syscall.SIGTERM))
	assert.RequireNoError(t, d.Wait())
	eventCount, err := strconv.Atoi(strings.TrimSpace(d.output.String()))
	assert.RequireNoError(t, err)
	return eventCount
}

func verifyLogs(paths ...string) streamtest.Record {
	var data []byte
	for _, path := range paths {
		content, _ := os.ReadFile(path) // A missing log is an empty one.
		data = append(data, content...)
	}
	return streamtest.VerifyStream(data)
}

func waitForEventCount(t *testing.T, path string, minCount int) {
	assert.RequireNoError(t, harness.WaitUntil(waitTimeout, "a frame", func() bool { return len(verifyLogs(path).Events) >= minCount }))
}

func waitForNewEvents(t *testing.T, path string) {
	waitForEventCount(t, path, len(verifyLogs(path).Events)+1)
}

func TestExampleInCWritesOneChainAcrossRotationsAndRuns(t *testing.T) {
	t.Parallel()
	binaryPath := compileDaemon(t)
	socketPath := streamtest.NewRelay(t).SocketPath
	path := t.TempDir() + "/log"
	var expected []string
	for _, rotatedPath := range []string{path + ".2", path + ".1"} {
		daemon := startDaemon(t, binaryPath, socketPath, path, 5000)
		waitForNewEvents(t, path)
		assert.RequireNoError(t, os.Rename(path, rotatedPath))
		assert.RequireNoError(t, daemon.Process.Signal(syscall.SIGHUP))
		waitForNewEvents(t, path)
		for index := range daemon.stopProcess(t) {
			expected = append(expected, fmt.Sprintf(`{"type":"exit_stream","port":443,"bytes_read":%d,"bytes_written":0}`, index))
		}
	}
	verifyLogs(path+".2", path+".1", path).ExpectComplete(t, expected...)
}

func TestExampleInCBreaksItsChainAfterEachLossAndGoesOn(t *testing.T) {
	t.Parallel()
	binaryPath := compileDaemon(t)
	// The daemon is paused during each script, so that no event is lost.
	for name, script := range map[string]string{
		"copytruncate":              `cp "$1" "$1.1" && : > "$1"`,
		"the same with a reopening": `cp "$1" "$1.1" && : > "$1" && kill -HUP "$3"`,
		"second daemon":             `printf 0123456789abcdef 1<> "$2"`,
	} {
		t.Run(name, func(t *testing.T) {
			socketPath, path := streamtest.NewRelay(t).SocketPath, t.TempDir()+"/log"
			daemon := startDaemon(t, binaryPath, socketPath, path, 100)
			waitForNewEvents(t, path)
			assert.RequireNoError(t, daemon.Process.Signal(syscall.SIGSTOP))
			assert.RequireNoError(t, exec.Command("sh", "-c", script, "sh", path, socketPath+".sources/daemon-1", strconv.Itoa(daemon.Process.Pid)).Run())
			before := verifyLogs(path+".1", path)
			assert.RequireNoError(t, daemon.Process.Signal(syscall.SIGCONT))
			waitForNewEvents(t, path)
			daemon.stopProcess(t)
			if record := verifyLogs(path+".1", path); record.BreakCount != 1 || slices.Equal(record.Events, before.Events) {
				t.Errorf("the heartbeats are %+v, expected one break and further frames", record.Heartbeats)
			}
		})
	}
}
