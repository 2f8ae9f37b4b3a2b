package pythonsource_test

import (
	"bufio"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/runfile"
	"github.com/kalvane/kalcount/internal/tick"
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
	if r := relay.GetRecord(); !slices.Equal(r.Events, []string{`{"a": 1}`, `{"a": 2}`}) || r.GapCount != 0 || r.GoodbyeCount != 1 || r.CoveredTickCount != 0 {
		t.Errorf("record is %+v", r)
	}
}

func TestSourceReportsInvalidAndUncountedEvents(t *testing.T) {
	t.Parallel()
	command, stderr := newSourceCommand(t, ticktest.StartRelay(t, ticktest.Behavior{UncountedReason: "no round"}))
	command.Stdin = strings.NewReader("{}\n\n[\"goodbye\"]\n[]\n")
	err := command.Run()
	if output := stderr.String(); err == nil || strings.Count(output, "line rejected: not a JSON object") != 1 || !strings.Contains(output, "not counted: no round") {
		t.Errorf("error is %v, stderr is %q", err, output)
	}
}

func TestProgramForwardsLinesUnchangedAndSaysGoodbyeAfterASignal(t *testing.T) {
	t.Parallel()
	expected := []string{
		`{"a":1,"a":2}`, `{"a":1.00000000000000001,"b":1e999}`, `{"a":"` + strings.Repeat("ж", 15_000) + `"}`,
		`{"a":` + strings.Repeat("[", 5000) + strings.Repeat("]", 5000) + `}`,
	}
	relay := ticktest.StartRelay(t, ticktest.Behavior{})
	directory, linkPath := runfile.FindDirectory(relay.SocketPath), relay.SocketPath+".link"
	assert.RequireNoError(t, errors.Join(directory.Create(-1), os.Symlink(relay.SocketPath, linkPath)))
	command, stderr := newSourceCommand(t, relay)
	command.Args[len(command.Args)-1] = linkPath
	stdin, err := command.StdinPipe()
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, command.Start())
	_, err = io.WriteString(stdin, strings.Join(expected, "\n")+"\n{}\n")
	assert.RequireNoError(t, err)
	relay.WaitUntil(func(r ticktest.Record) bool { return slices.Contains(r.Events, "{}") })
	if records, err := directory.ListBatchRecords(time.Now(), time.Time{}); len(records) != 1 || records[0].Source != relay.GetRecord().Sources[0] {
		t.Errorf("the records are %v with error %v, expected that of the source", records, err)
	}
	assert.RequireNoError(t, command.Process.Signal(syscall.SIGTERM))
	err = command.Wait()
	if r := relay.GetRecord(); err == nil || !slices.Equal(r.Events, append(expected, "{}")) || r.GoodbyeCount != 1 {
		t.Errorf("error is %v, stderr is %q, events are %.50q and GoodbyeCount is %d", err, stderr, r.Events, r.GoodbyeCount)
	}
	if records, err := directory.ListBatchRecords(time.Now(), time.Time{}); err != nil || len(records) != 1 {
		t.Errorf("the failed batches are %v with error %v, expected 1", records, err)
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

// The clocks that the second argument names advance by the third before the first connection.
const advancedClockScript = `import asyncio, sys, time
from kalcount_source import Source
async def run_source() -> None:
    source = Source(sys.argv[1])
    source.send_event({"n": 1})
    for name in sys.argv[2].split():
        setattr(time, name, lambda read_clock=getattr(time, name): read_clock() + int(sys.argv[3]))
    tick = source.send_event({"n": 2})
    assert 0 <= time.time() - tick < 30, "the tick does not follow the clock"
    await source.close()
asyncio.run(run_source())`

func TestClockStepIsAGapAndStallIsEmptyTime(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		clockNames, seconds                string
		eventCount, gapCount, goodbyeCount int
		isCovered                          bool
	}{
		{"time monotonic", "100", 2, 0, 1, true},
		{"time monotonic", "1000", 1, 1, 1, true}, // Ticks expire, empty ones too.
		{"time", "1000", 2, 0, 2, false},
		{"time", "-40", 2, 0, 2, false},
	} {
		relay := ticktest.StartRelay(t, ticktest.Behavior{})
		command, stderr := newSourceCommand(t, relay)
		command.Args = []string{"python3", "-B", "-c", advancedClockScript, relay.SocketPath, test.clockNames, test.seconds}
		err := command.Run()
		r := relay.GetRecord()
		if err != nil || len(r.Events) != test.eventCount || r.GapCount != test.gapCount || r.GoodbyeCount != test.goodbyeCount ||
			(r.CoveredTickCount >= 100) != test.isCovered {
			t.Errorf("%+v: error is %v, stderr is %q and record is %+v", test, err, stderr, r)
		}
	}
}

// The clock stands still, and the first event overflows the buffer before the first connection.
const discardedTickScript = `import asyncio, sys, time
import kalcount_source
async def run_source() -> None:
    time.time = lambda now=time.time(): now
    kalcount_source.read_clock_origin = lambda origin=kalcount_source.read_clock_origin(): origin
    kalcount_source.BUFFER_BYTES = 20
    source = kalcount_source.Source(sys.argv[1])
    first_tick = source.send_event({"n": "x" * 20})
    await asyncio.sleep(0.5)
    assert source.send_event({"n": 2}) == first_tick, "the event has moved"
    await source.close()
asyncio.run(run_source())`

func TestSourceMovesNoEventOutOfADiscardedTick(t *testing.T) {
	t.Parallel()
	relay := ticktest.StartRelay(t, ticktest.Behavior{})
	command, stderr := newSourceCommand(t, relay)
	command.Args = []string{"python3", "-B", "-c", discardedTickScript, relay.SocketPath}
	if err, r := command.Run(), relay.GetRecord(); err != nil || len(r.Events) != 0 || r.GapCount != 1 {
		t.Errorf("error is %v, stderr is %q and record is %+v, expected only a gap", err, stderr, r)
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

func TestProgramWaitsForSpaceInItsBuffer(t *testing.T) {
	t.Parallel()
	relay := ticktest.StartRelay(t, ticktest.Behavior{IgnoreEvents: true})
	command, stderr := newSourceCommand(t, relay)
	line := `{"a":"` + strings.Repeat("x", 60_000) + "\"}\n"
	blocks := make([]io.Reader, 3000)
	for index := range blocks {
		blocks[index] = strings.NewReader(line)
	}
	command.Stdin = io.MultiReader(blocks...)
	if err := command.Run(); err != nil || relay.GetRecord().GapCount != 0 {
		t.Errorf("error is %v with output %q and record %+v", err, stderr, relay.GetRecord())
	}
}

func TestProgramIsRecordedUntilItsBye(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		input         string
		isKilled      bool
		expectedCount int
	}{{"{}\ninvalid", false, 0}, {"{}\n{\"a\":", false, 1}, {"{}\n", true, 1}} {
		relay := ticktest.StartRelay(t, ticktest.Behavior{OmitAcks: test.isKilled})
		directory := runfile.FindDirectory(relay.SocketPath)
		assert.RequireNoError(t, directory.Create(-1))
		command, stderr := newSourceCommand(t, relay)
		command.Stdin = strings.NewReader(test.input)
		assert.RequireNoError(t, command.Start())
		if relay.WaitUntil(func(r ticktest.Record) bool { return r.GoodbyeCount > 0 }); test.isKilled {
			if records, err := directory.ListBatchRecords(time.Now(), time.Time{}); len(records) != 1 || records[0].State != tick.BatchRunning {
				t.Errorf("the records are %v with error %v, expected a running batch", records, err)
			}
			assert.RequireNoError(t, command.Process.Kill())
		}
		assert.ExpectError(t, command.Wait(), "")
		records, err := directory.ListBatchRecords(time.Now(), time.Time{})
		if err != nil || len(records) != test.expectedCount || len(records) > 0 && records[0].State != tick.BatchAbandoned {
			t.Errorf("%+v: the records are %v with error %v and stderr %q", test, records, err, stderr)
		}
	}
}

const earlyCrashScript = `import asyncio, os, sys
from kalcount_source import Source
class CheckedSource(Source):
    def _save_run_file(self, stream) -> None:
        is_connected = stream.connection is not None and stream.connection.fileno() >= 0
        assert is_connected == os.path.exists(sys.argv[1]), f"is_connected is {is_connected} when the run file is saved"
        super()._save_run_file(stream)
async def run_source() -> None:
    CheckedSource(sys.argv[1]).send_event({"n": 1})
    os._exit(0)
asyncio.run(run_source())`

// The relay may never accept the connection, so the run file is always required. Without the hello, that file would stand for a
// disconnected source, and block the other sources of a running relay until the first await.
func TestSourceSendsItsHelloAndLeavesARunFileBeforeItsFirstAwait(t *testing.T) {
	t.Parallel()
	for _, isRelayRunning := range []bool{false, true} {
		relay := ticktest.StartRelay(t, ticktest.Behavior{})
		directory := runfile.FindDirectory(relay.SocketPath)
		assert.RequireNoError(t, directory.Create(-1))
		if !isRelayRunning {
			relay.Stop()
		}
		command, stderr := newSourceCommand(t, relay)
		command.Args = []string{"python3", "-B", "-c", earlyCrashScript, relay.SocketPath}
		runErr := command.Run()
		runs, err := directory.ListRuns()
		if runErr != nil || err != nil || len(runs) != 1 {
			t.Fatalf("isRelayRunning %t: the runs are %+v with errors %v and %v and stderr %q, expected 1", isRelayRunning, runs, runErr, err, stderr)
		}
		if isRelayRunning {
			relay.WaitUntil(func(r ticktest.Record) bool { return slices.Equal(r.Sources, []string{runs[0].Source}) })
		}
	}
}

const idleDaemonScript = `import asyncio, sys
from kalcount_source import Source
async def run_source() -> None:
    source = Source(sys.argv[1])
    await asyncio.sleep(3600)
    await source.close()
asyncio.run(run_source())`

func TestSourceKeepsARunFileWhileItsReconnectionHasNoWelcome(t *testing.T) {
	t.Parallel()
	relay := ticktest.StartRelay(t, ticktest.Behavior{})
	relay.Stop()
	directory := runfile.FindDirectory(relay.SocketPath)
	assert.RequireNoError(t, directory.Create(-1))
	waitForRunCount := func(expected int) (runs []tick.Hello) {
		t.Helper()
		relay.WaitUntil(func(ticktest.Record) bool {
			var err error
			runs, err = directory.ListRuns()
			return err == nil && len(runs) == expected
		})
		return runs
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: relay.SocketPath})
	assert.RequireNoError(t, err)
	defer listener.Close()
	command, _ := newSourceCommand(t, relay)
	command.Args = []string{"python3", "-B", "-c", idleDaemonScript, relay.SocketPath}
	assert.RequireNoError(t, errors.Join(listener.SetDeadline(time.Now().Add(time.Minute)), command.Start()))
	t.Cleanup(func() { _ = command.Wait() }) // The end of t.Context kills it.
	first, err := listener.Accept()
	assert.RequireNoError(t, err)
	first.Close()
	second, err := listener.Accept()
	assert.RequireNoError(t, err)
	// The file of the first attempt is removed, as by a relay that then stops.
	assert.RequireNoError(t, directory.RemoveRun(waitForRunCount(1)[0]))
	waitForRunCount(1)
	assert.RequireNoError(t, errors.Join(second.Close(), listener.Close()))
	relay.Start()
	waitForRunCount(0)
}

const blockedFsyncScript = `import asyncio, os, sys, threading
from kalcount_source import Source
async def run_source() -> None:
    os.fsync = lambda descriptor: threading.Event().wait()
    source = Source(sys.argv[1])
    os.remove(source._format_run_path(source._streams[0]))
    await asyncio.sleep(3600)
asyncio.run(run_source())`

func TestBlockedFsyncDelaysNoReconnection(t *testing.T) {
	t.Parallel()
	relay := ticktest.StartRelay(t, ticktest.Behavior{})
	relay.Stop()
	directory := runfile.FindDirectory(relay.SocketPath)
	assert.RequireNoError(t, directory.Create(-1))
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: relay.SocketPath})
	assert.RequireNoError(t, err)
	defer listener.Close()
	command, _ := newSourceCommand(t, relay)
	command.Args = []string{"python3", "-B", "-c", blockedFsyncScript, relay.SocketPath}
	assert.RequireNoError(t, errors.Join(listener.SetDeadline(time.Now().Add(time.Minute)), command.Start()))
	t.Cleanup(func() { _ = command.Wait() }) // The end of t.Context kills it.
	for range 2 {
		connection, err := listener.Accept()
		assert.RequireNoError(t, err)
		// A hello that fails in the constructor is repeated at once, before the script's removal is noticed.
		_, err = bufio.NewReader(connection).ReadString('\n')
		assert.RequireNoError(t, errors.Join(err, connection.Close()))
	}
	if runs, err := directory.ListRuns(); err != nil || len(runs) != 1 {
		t.Errorf("runs are %+v with error %v, expected 1", runs, err)
	}
}

func TestProgramRepeatsItsGoodbyeWhileItsRoundIsUndecided(t *testing.T) {
	t.Parallel()
	relay := ticktest.StartRelay(t, ticktest.Behavior{})
	relay.Stop()
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: relay.SocketPath})
	assert.RequireNoError(t, err)
	defer listener.Close()
	// The errors of this mock show in the program's exit status.
	answerGoodbye := func(isAckCounted, isByeCounted bool) {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		defer connection.Close()
		var acknowledged, last int64
		for scanner := bufio.NewScanner(connection); scanner.Scan(); {
			var output []byte
			switch message, _ := tick.Parse(scanner.Bytes()); message := message.(type) {
			case tick.Hello:
				acknowledged, last = message.Acknowledged, message.Received
				output = tick.Append(nil, tick.Welcome{Next: message.Start})
			case tick.Begin:
				last = int64(message)
			case tick.Goodbye:
				output = tick.Append(nil, tick.Ack{Tick: last, Counted: isAckCounted && last > acknowledged})
				output = tick.Append(output, tick.Bye{Counted: isByeCounted, Reason: "needs a daemon"})
			}
			_, _ = connection.Write(output)
		}
	}
	for _, isCounted := range []bool{true, false} {
		go func() {
			answerGoodbye(true, false)
			answerGoodbye(true, false)
			answerGoodbye(isCounted, isCounted)
		}()
		command, stderr := newSourceCommand(t, relay)
		command.Stdin = strings.NewReader("{}\n")
		if err := command.Run(); (err == nil) != isCounted {
			t.Fatalf("error is %v and stderr is %q, expected counted to be %t", err, stderr, isCounted)
		}
	}
}
