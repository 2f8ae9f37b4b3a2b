package send_test

import (
	"errors"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
	"github.com/kalvane/kalcount/tests/knownissue"
)

const echoFirstEvent = "echo '" + firstEvent + "'; "

var ownHeartbeat = string(stream.AppendHeartbeat(nil, stream.Heartbeat{Run: "0123456789abcdef"}, 0))

func TestDaemonGetsSignalsAndItsCleanRestartKeepsTheChain(t *testing.T) {
	t.Parallel()
	const daemon = `trap 'echo reloaded >&2' HUP; trap 'echo dumped >&2' USR1; trap 'sleep 0.2; cat; exit 0' TERM; ` +
		echoFirstEvent + `while :; do sleep 0.05; done`
	relay := startRelay(t)
	send := startSend(t, relay, "--continuous", "--source", streamtest.SourceName, "--event-types", "a, b", "--", "sh", "-c", daemon)
	relay.WaitUntil(hasEvent)
	send.sendSignal(syscall.SIGHUP).waitForOutput("reloaded").sendSignal(syscall.SIGUSR1).waitForOutput("dumped")
	relay.Start(streamtest.Behavior{})
	send.sendSignal(syscall.SIGTERM).writeInput(secondEvent).endInput().expectExit(0)
	startSend(t, relay, "--continuous", "--", "cat").writeInput(firstEvent + "\n").endInput().expectExit(0)
	record := relay.GetRecord()
	record.ExpectComplete(t, firstEvent, secondEvent, firstEvent)
	first := record.Heartbeats[0]
	if first.IsUndated || !record.Heartbeats[1].IsUndated || !slices.Equal(first.EventTypes, []string{"a", "b"}) {
		t.Errorf("the heartbeats are %+v", record.Heartbeats)
	}
}

func TestDaemonsCrashWritesNoLastHeartbeat(t *testing.T) {
	t.Parallel()
	for ending, expectedStatus := range map[string]int{
		"exit 7": 7, "kill -9 $$": 137, "kill $$": 143, "exec >&-; sleep 0.5; exit 2": 2, "printf {": 1,
		// This child keeps the pipe open until the test ends.
		"exec 3<&0; cat <&3 & exit 4": 4,
	} {
		relay := startRelay(t)
		send := startSend(t, relay, "--continuous", "--", "sh", "-c", "read line; "+echoFirstEvent+ending)
		relay.WaitUntil(hasHeartbeat)
		send.writeInput("\n").expectExit(expectedStatus, "the current round will not count")
		startSend(t, relay, "--continuous", "--", "true").expectExit(0)
		if record := relay.GetRecord(); record.BreakCount != 1 {
			t.Errorf("after %q, the chain has %d breaks, expected 1", ending, record.BreakCount)
		}
	}
}

func TestKilledCommandLeavesNoUncountedDaemon(t *testing.T) {
	t.Parallel()
	const daemon = `trap 'echo stopped >&2; exit 0' TERM; echo ready >&2; read line`
	send := startSend(t, startRelay(t), "--continuous", "--", "sh", "-c", daemon)
	send.waitForOutput("ready").sendSignal(syscall.SIGKILL).waitForOutput("stopped").expectExit(-1)
}

func TestDaemonRunsOnWhateverBecomesOfItsEvents(t *testing.T) {
	t.Parallel()
	const laterOutput = `yes {} | head -n 200000 && sleep 1.5 && echo {} && echo survived >&2`
	relay := startRelay(t)
	startSend(t, relay, "--continuous", "--", "sh", "-c", `cat; `+laterOutput).writeInput(ownHeartbeat).endInput().expectExit(1, "survived", "--follow -")
	relay.Start(streamtest.Behavior{Refusal: stream.Refused{Cause: "unsupported version"}})
	output := startSend(t, relay, "--continuous", "--", "sh", "-c", laterOutput).expectExit(1, "survived", "unsupported version")
	if relay.GetRecord().HasEnded() {
		t.Errorf("the run has ended cleanly: %s", output)
	}
}

func TestPipeRefusesHeartbeatsThatItWouldNotCheck(t *testing.T) {
	t.Parallel()
	for text, expected := range map[string]string{ownHeartbeat: "--follow -", `{"n":`: "within an event"} {
		relay := startRelay(t)
		startSend(t, relay, "--continuous").writeInput(text).endInput().expectExit(1, expected)
		if relay.GetRecord().HasEnded() {
			t.Errorf("after %s, the run has a last heartbeat", text)
		}
	}
	const event = `{"type":"heartbeat","sequence":1}`
	relay := startRelay(t)
	startSend(t, relay, "--continuous", "--", "cat").writeInput(event).endInput().expectExit(0)
	relay.GetRecord().ExpectComplete(t, event)
}

func TestSignaledPipeWaitsForItsDaemonWithAnyStandardError(t *testing.T) {
	t.Parallel()
	for _, isClosed := range []bool{false, true} {
		reader, writer, err := os.Pipe()
		assert.RequireNoError(t, err)
		assert.RequireNoError(t, writer.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
		_, _ = writer.WriteString(overflowingInput) // It fills the pipe and times out.
		if isClosed {
			reader.Close()
		}
		relay := startRelay(t)
		send := prepareSend(t, relay, "--continuous")
		send.command.Stderr = writer
		// The event has no newline yet.
		send.startProcess().writeInput(`{"misspelled":1}`)
		writer.Close()
		relay.WaitUntil(hasEvent)
		send.sendSignal(syscall.SIGHUP).sendSignal(syscall.SIGTERM)
		time.Sleep(1500 * time.Millisecond)
		send.writeInput("\n" + secondEvent)
		relay.WaitUntil(func(record streamtest.Record) bool { return len(record.Events) == 2 })
		reader.Close()
		send.endInput().expectExit(1)
		expectEvents(t, relay, `{"misspelled":1}`, secondEvent)
	}
}

func TestPipeThatStopsBeforeItsDaemonWritesNoLastHeartbeat(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	send := startSend(t, relay, "--continuous", "--timeout", "100ms")
	relay.WaitUntil(hasHeartbeat)
	send.sendSignal(syscall.SIGTERM).expectExit(1, "daemon is still running")
	send = startSend(t, relay, "--continuous").writeInput(firstEvent)
	relay.WaitUntil(hasEvent)
	send.sendSignal(syscall.SIGTERM).waitForOutput("waiting for the daemon").sendSignal(syscall.SIGINT).expectExit(1, "interrupted again")
	if record := relay.GetRecord(); record.BreakCount != 1 || record.HasEnded() {
		t.Errorf("the heartbeats are %+v, expected no last one", record.Heartbeats)
	}
}

func TestOldBacklogMakesHeartbeat0Undated(t *testing.T) {
	t.Parallel()
	for _, backlog := range []string{"", firstEvent} {
		relay := startRelay(t)
		send := prepareSend(t, relay, "--continuous").writeInput(backlog)
		time.Sleep(600 * time.Millisecond)
		send.startProcess()
		relay.WaitUntil(hasHeartbeat)
		if first := relay.GetRecord().Heartbeats[0]; first.IsUndated != (backlog != "") {
			t.Errorf("with the backlog %q, heartbeat 0 is %+v", backlog, first)
		}
	}
}

func TestEndOfAPlainPipeWritesNoLastHeartbeat(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	send := startSend(t, relay, "--continuous").writeInput(firstEvent + "\n")
	relay.WaitUntil(hasEvent)
	send.endInput().expectExit(1, "the current round will not count", "--continuous -- COMMAND")
	startSend(t, relay, "--continuous", "--", "true").expectExit(0)
	if record := relay.GetRecord(); record.BreakCount != 1 {
		t.Errorf("the chain has %d breaks, expected 1: %+v", record.BreakCount, record.Heartbeats)
	}
}

func TestDaemonIsNotStartedWithAWrongSocketPath(t *testing.T) {
	t.Parallel()
	relay := &streamtest.Relay{SocketPath: startRelay(t).SocketPath + ".misspelled"}
	send := startSend(t, relay, "--continuous", "--timeout", "1s", "--", "touch", "started")
	send.expectExit(1, "was not started", relay.SocketPath)
	if _, err := os.Stat(send.command.Dir + "/started"); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the daemon's marker has the error %v, expected that it does not exist", err)
	}
}

// Whichever heartbeat becomes a round's cut, no event is then on its wrong side by more than its offset in its second.
func TestHeartbeatOfAStalledPipeSeparatesEarlierSecondsFromLaterEvents(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	send := startSend(t, relay, "--continuous")
	relay.WaitUntil(hasHeartbeat)
	var writeStarts, writeEnds []time.Time
	for index := range 500 {
		switch index % 130 {
		case 0:
			send.sendSignal(syscall.SIGSTOP)
		case 105:
			send.sendSignal(syscall.SIGCONT)
		}
		writeStarts = append(writeStarts, time.Now())
		send.writeInput(firstEvent + "\n")
		writeEnds = append(writeEnds, time.Now())
		time.Sleep(10 * time.Millisecond)
	}
	relay.WaitUntil(func(record streamtest.Record) bool { return len(record.Events) >= 500 })
	expectEvents(t, relay, slices.Repeat([]string{firstEvent}, 500)...)
	record := relay.GetRecord()
	for index, second := range record.EventSeconds {
		cutIndex := slices.IndexFunc(record.Heartbeats, func(h stream.Heartbeat) bool { return h.TimeMilliseconds/1000 > second })
		isAfterItsCut := cutIndex >= 0 && writeStarts[index].UnixMilli() > record.Heartbeats[cutIndex].TimeMilliseconds
		if isAfterItsCut || writeEnds[index].Unix() < second {
			t.Errorf("the event of %d ms is in the frame of second %d: %+v", writeStarts[index].UnixMilli(), second, record.Heartbeats)
		}
	}
}

func TestPipePrintsEachOutageAndReasonOnceAndFailsIfUncounted(t *testing.T) {
	t.Parallel()
	relay := streamtest.NewRelay(t)
	send := startSend(t, relay, "--continuous", "--", "cat").writeInput("invalid\ninvalid\n").waitForOutput("reconnecting")
	time.Sleep(time.Second)
	relay.Start(streamtest.Behavior{UncountedReason: "no round"})
	output := send.endInput().expectExit(1, "not counted in a round: no round", "at least one line")
	for _, text := range []string{"reconnecting", "does not count events: no round", streamtest.RejectionCause} {
		if strings.Count(output, text) != 1 {
			t.Errorf("the output is %s, expected %q once", output, text)
		}
	}
}

func TestLastLineOfTextWithoutANewlineCostsNoRound(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	output := startSend(t, relay, "--continuous", "--", "sh", "-c", echoFirstEvent+"printf Bye.").expectExit(1)
	var violation error
	if !relay.GetRecord().HasEnded() {
		violation = errors.New("the run has no last heartbeat: " + output)
	}
	knownissue.ExpectFailure(t, "unterminated-text-costs-round", violation, "ends within an event")
}
