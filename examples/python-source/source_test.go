// Package source_test runs kalcount_source.py against a relay without rounds.
package source_test

import (
	"bytes"
	"context"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
)

const firstEvent, secondEvent = `{"n":1}`, `{"n":2}`

// scriptPrelude stops the wall clock at the value of the variable now.
const scriptPrelude = `
import contextlib, os, sys, threading, time
import kalcount_source
from kalcount_source import Source
socket_path, log_path = sys.argv[1], sys.argv[1] + ".log"
now = 1_800_000_000
time.time = lambda: now
`

// startScript returns the script's standard input, and a function that waits for its success and returns its output.
func startScript(t *testing.T, relay *streamtest.Relay, script string) (stdin io.Closer, waitForOutput func() string) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, "python3", "-B", "-c", scriptPrelude+script, relay.SocketPath)
	var output bytes.Buffer
	command.Stderr = &output
	stdin, err := command.StdinPipe()
	assert.RequireNoError(t, err)
	_, err = os.Stat("kalcount_source.py") // The test cache tracks only what this process reads.
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, command.Start())
	return stdin, func() string {
		t.Helper()
		if err := command.Wait(); err != nil || strings.Contains(output.String(), "Traceback") {
			t.Errorf("the script has ended with %v: %s", err, &output)
		}
		return output.String()
	}
}

func runScript(t *testing.T, relay *streamtest.Relay, script string) string {
	t.Helper()
	_, waitForOutput := startScript(t, relay, script)
	return waitForOutput()
}

// runLogScript returns the record of the script's log and of its rotated file.
func runLogScript(t *testing.T, script string) streamtest.Record {
	t.Helper()
	relay := streamtest.NewRelay(t)
	runScript(t, relay, "source = Source(socket_path, log_path=log_path)\n"+script)
	rotated, _ := os.ReadFile(relay.SocketPath + ".log.1") // Most scripts do not rotate.
	log, err := os.ReadFile(relay.SocketPath + ".log")
	assert.RequireNoError(t, err)
	return streamtest.VerifyStream(append(rotated, log...))
}

func TestEventsOfSeveralThreadsCountOnceAcrossRelayRestarts(t *testing.T) {
	t.Parallel()
	relay := streamtest.NewRelay(t)
	stdin, waitForOutput := startScript(t, relay, `
def send_events():
    global now
    for index in range(2000):
        source.send_event({"n": 1})
        now += 0.01
        time.sleep(0.001)
source = Source(socket_path, "daemon-1", event_types=["a"])
threads = [threading.Thread(target=send_events) for _ in range(3)]
[thread.start() for thread in threads]
[thread.join() for thread in threads]
sys.stdin.read()
assert source.close()
assert Source(socket_path).close()`)
	for range 4 {
		time.Sleep(400 * time.Millisecond)
		relay.Start(streamtest.Behavior{})
	}
	stdin.Close()
	waitForOutput()
	record := relay.GetRecord()
	record.ExpectComplete(t, slices.Repeat([]string{firstEvent}, 6000)...)
	if types := record.Heartbeats[1].EventTypes; !slices.Equal(types, []string{"a"}) {
		t.Errorf("event_types is %q", types)
	}
}

func TestEachLineIsOneEventAndEachCauseIsLoggedOnce(t *testing.T) {
	t.Parallel()
	relay := streamtest.StartRelay(t, streamtest.Behavior{})
	output := runScript(t, relay, `
with Source(socket_path) as source:
    for _ in range(2):
        source.send_event({"misspelled": [float("nan"), float("inf")]})
        source.send_line(b'["commit"]\n{}')`)
	relay.GetRecord().ExpectComplete(t, slices.Repeat([]string{`{"misspelled":[null,null]}`, " [\"commit\"]\t{}"}, 2)...)
	if strings.Count(output, streamtest.RejectionCause) != 1 || strings.Count(output, streamtest.WarningCause) != 1 {
		t.Errorf("the output is %s, expected each cause once", output)
	}
}

func TestCloseFailsUnlessTheRelayCountsTheLastFrame(t *testing.T) {
	t.Parallel()
	for expected, behavior := range map[string]streamtest.Behavior{
		"no round": {UncountedReason: "no round"}, "": {WithholdsReplies: true}, "version": {Refusal: stream.Refused{Cause: "version"}},
	} {
		assert.ExpectText(t, runScript(t, streamtest.StartRelay(t, behavior), "assert not Source(socket_path).close(2)"), expected)
	}
	output := runScript(t, streamtest.NewRelay(t), "assert not Source(socket_path).close(1)")
	if strings.Count(output, "cannot connect") != 1 {
		t.Errorf("the output is %s, expected one outage", output)
	}
}

func TestOverflowInAnOutageLosesOnlyTheOldestFrames(t *testing.T) {
	t.Parallel()
	relay := streamtest.StartRelay(t, streamtest.Behavior{})
	runScript(t, relay, `
assert Source(socket_path).close()
kalcount_source.BUFFER_BYTES = 2000
os.rename(socket_path, socket_path + ".hidden")
source = Source(socket_path)
for _ in range(30):
    source.send_event({"n": 1})
    now += 1
os.rename(socket_path + ".hidden", socket_path)
assert not source.close()`)
	if record := relay.GetRecord(); record.BreakCount != 1 || len(record.Events) == 0 || !record.HasEnded() {
		t.Errorf("the record is %+v, expected one break and the last frames", record)
	}
}

func TestLogIsOneChainAcrossClockStepsRotationsForksAndRuns(t *testing.T) {
	t.Parallel()
	record := runLogScript(t, `
assert source.send_event({"n": 1}) == now
os.rename(log_path, log_path + ".1")
source.reopen_log()
with contextlib.suppress(KeyboardInterrupt), source:
    if os.fork() == 0:
        sys.exit()
    os.wait()
    now -= 60
    assert source.send_event({"n": 2}) == now
    raise KeyboardInterrupt
assert Source(socket_path, log_path=log_path).close()`)
	record.ExpectComplete(t, firstEvent, secondEvent)
	if expected := []int64{1_800_000_000, 1_799_999_940}; !slices.Equal(record.EventSeconds, expected) {
		t.Errorf("the events are dated %v, expected %v", record.EventSeconds, expected)
	}
}

func TestLogContinuesInTheRotatedFileUntilItCanBeReopened(t *testing.T) {
	t.Parallel()
	runLogScript(t, `
os.rename(log_path, log_path + ".1")
os.mkdir(log_path)
source.reopen_log()
source.send_event({"n": 1})
now += 1
source.send_event({"n": 2})
os.rmdir(log_path)
assert source.close()`).ExpectComplete(t, firstEvent, secondEvent)
}

func TestEachLossBreaksTheChain(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{
		"report_loss":               "source.report_loss()\nassert not source.close()",
		"unencodable event":         "with contextlib.suppress(TypeError): source.send_event({'n': object()})",
		"exception":                 "with contextlib.suppress(KeyError), source: raise KeyError",
		"copytruncate":              "__import__('shutil').copy(log_path, log_path + '.1')\nos.truncate(log_path, 0)",
		"the same with a reopening": "__import__('shutil').copy(log_path, log_path + '.1')\nos.truncate(log_path, 0)\nsource.reopen_log()",
		"unwritable log":            "source.close()\nassert not Source(socket_path, log_path=log_path + '/log').close()",
		"second daemon":             "Source(socket_path, log_path=log_path + '.other').close()",
		"event of a child":          "if os.fork() == 0:\n    with contextlib.suppress(RuntimeError): os._exit(source.send_event({'n': 1}) or 1)\n    os._exit(0)\nassert os.wait()[1] == 0",
		"event after close":         "source.close()\nwith contextlib.suppress(RuntimeError): sys.exit(str(source.send_event({'n': 1})))",
	} {
		t.Run(name, func(t *testing.T) {
			record := runLogScript(t, script+"\nsource.close()\nwith Source(socket_path, log_path=log_path) as last: last.send_event({'n': 2})")
			if record.BreakCount == 0 || !slices.Equal(record.Events, []string{secondEvent}) {
				t.Errorf("the record is %+v, expected a break and the last run's event", record)
			}
		})
	}
}

func TestHeartbeatsContinueAfterADaemonizingFork(t *testing.T) {
	t.Parallel()
	record := runLogScript(t, `
source.send_event({"n": 1})
with source.hand_over():
    if os.fork(): sys.exit()
    if os.fork(): os._exit(0)
size = os.path.getsize(log_path)
now += 1
while os.path.getsize(log_path) == size: time.sleep(0.05)
source.send_event({"n": 2})
assert source.close()`)
	record.ExpectComplete(t, firstEvent, secondEvent)
}

// The signal arrives while send_event reads the clock, and so holds the lock.
func TestCloseInASignalHandlerEndsTheRunCleanly(t *testing.T) {
	t.Parallel()
	for ending, expected := range map[string][]string{"None": {firstEvent, secondEvent}, "sys.exit()": {firstEvent}} {
		runLogScript(t, `
import signal
signal.signal(signal.SIGTERM, lambda *_: (source.close(), `+ending+`))
def interrupt():
    time.time = lambda: now
    signal.raise_signal(signal.SIGTERM)
    return now
source.send_event({"n": 1})
time.time = lambda: interrupt() if threading.current_thread() is threading.main_thread() else now
source.send_event({"n": 2})`).ExpectComplete(t, expected...)
	}
}

func TestRelativeSocketPathOutlivesAChangeOfDirectory(t *testing.T) {
	t.Parallel()
	relay := streamtest.StartRelay(t, streamtest.Behavior{})
	runScript(t, relay, `
directory = os.path.dirname(socket_path) + "/" + "d" * 120
os.mkdir(directory)
os.chdir(directory)
os.symlink(socket_path + ".sources", "link.sock.sources")
source = Source("link.sock")
os.chdir("/")
os.symlink(socket_path, directory + "/link.sock")
source.send_event({"n": 1})
assert source.close(20)`)
	relay.GetRecord().ExpectComplete(t, firstEvent)
}

func TestLogPathCanBeAPipe(t *testing.T) {
	t.Parallel()
	runLogScript(t, `
source.close()
reader, writer = os.pipe()
source = Source(socket_path, log_path=f"/dev/fd/{writer}")
source.send_event({"n": 1})
now += 1
source.send_event({"n": 2})
assert source.close()
with open(log_path, "ab") as log: log.write(os.read(reader, 65536))`).ExpectComplete(t, firstEvent, secondEvent)
}

func TestShreddingOfTheRotatedLogIsNoLoss(t *testing.T) {
	t.Parallel()
	runLogScript(t, `
source.send_event({"n": 1})
__import__('shutil').copy(log_path, log_path + '.1')
os.rename(log_path, log_path + '.shredded')
source.reopen_log()
os.truncate(log_path + '.shredded', 0)
assert source.close()`).ExpectComplete(t, firstEvent)
}

func TestShreddingBeforeReopenLogIsNoLoss(t *testing.T) {
	t.Parallel()
	runLogScript(t, `
source.send_event({"n": 1})
__import__('shutil').copy(log_path, log_path + '.1')
os.rename(log_path, log_path + '.shredded')
open(log_path, "x").close()
os.truncate(log_path + '.shredded', 0)
assert source.close()`).ExpectComplete(t, firstEvent)
}

func TestShortWritesAreContinued(t *testing.T) {
	t.Parallel()
	runLogScript(t, `
write = os.write
os.write = lambda descriptor, data: write(descriptor, data[:5])
source.send_event({"n": 1})
assert source.close()`).ExpectComplete(t, firstEvent)
}

// The signal arrives while a heartbeat is encoded.
func TestEventOfASignalHandlerDuringAHeartbeatCounts(t *testing.T) {
	t.Parallel()
	runLogScript(t, `
import zlib
crc32 = zlib.crc32
def interrupt(frame):
    zlib.crc32 = crc32
    source.send_event({"n": 1})
    return crc32(frame)
zlib.crc32 = interrupt
now += 1
source.send_event({"n": 2})
assert source.close()`).ExpectComplete(t, firstEvent, secondEvent)
}
