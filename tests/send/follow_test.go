package send_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
	"github.com/kalvane/kalcount/tests/harness"
)

// encodeRun returns a run in two parts. The first has a frame with firstEvent, and ends within that of secondEvent.
func encodeRun() (start, rest string) {
	var writer stream.Writer
	data := writer.AppendStart(nil, stream.Run{Source: "exit@key", ID: "0123456789abcdef"}, stream.Stamp{})
	data = writer.AppendHeartbeat(writer.AppendEvent(data, []byte(firstEvent)), stream.Stamp{})
	size := len(data) + 3
	data = writer.AppendHeartbeat(writer.AppendEvent(data, []byte(secondEvent)), stream.Stamp{IsLast: true})
	return string(data[:size]), string(data[size:])
}

func TestFollowerReportsReadinessAndCopiesTheRestAtASignal(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	path := t.TempDir() + "/events.jsonl"
	manager, err := net.ListenPacket("unixgram", relay.SocketPath+".notify")
	assert.RequireNoError(t, err)
	defer manager.Close()
	send := prepareSend(t, relay, "--follow", path)
	send.command.Env = append(os.Environ(), "NOTIFY_SOCKET="+manager.LocalAddr().String())
	send.startProcess()
	message := make([]byte, 64)
	assert.RequireNoError(t, manager.SetDeadline(time.Now().Add(waitTimeout)))
	if size, _, err := manager.ReadFrom(message); string(message[:size]) != "READY=1" {
		t.Fatalf("the notification is %q, with the error %v", message[:size], err)
	}

	start, rest := encodeRun()
	send.input, err = os.Create(path)
	assert.RequireNoError(t, err)
	send.writeInput(start)
	relay.WaitUntil(hasEvent)
	relay.Start(streamtest.Behavior{})
	send.writeInput(rest).endInput().sendSignal(syscall.SIGTERM).expectExit(0)
	relay.GetRecord().ExpectComplete(t, firstEvent, secondEvent)
}

func TestFollowerOfAPipeResendsAfterARestartAndWaitsForItsEnd(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	start, rest := encodeRun()
	send := startSend(t, relay, "--follow", "-").writeInput(start)
	relay.WaitUntil(hasEvent)
	send.sendSignal(syscall.SIGTERM)
	relay.Start(streamtest.Behavior{})
	relay.WaitUntil(func(record streamtest.Record) bool { return len(record.Hellos) > 1 })
	send.writeInput(rest).endInput().expectExit(0)
	relay.GetRecord().ExpectComplete(t, firstEvent, secondEvent)
}

func TestFollowerFailsUnlessTheRelayCountsItsLastFrame(t *testing.T) {
	t.Parallel()
	start, rest := encodeRun()
	for expected, behavior := range map[string]streamtest.Behavior{
		"not counted in a round: no round": {UncountedReason: "no round"},
		"has not confirmed":                {WithholdsReplies: true},
		"shutting down":                    {Refusal: stream.Refused{Cause: "shutting down", Retry: true}},
	} {
		send := startSend(t, streamtest.StartRelay(t, behavior), "--timeout", answerTimeout, "--follow", writeFile(t, start+rest))
		send.waitForOutput("following").sendSignal(syscall.SIGTERM).expectExit(1, expected)
	}
}

func TestFollowerStopsAfterItsRelayOnlyIfThatHasEverything(t *testing.T) {
	t.Parallel()
	start, rest := encodeRun()
	for log, expectedStatus := range map[string]int{start + rest: 0, start + rest + "\n": 1} {
		relay := streamtest.StartRelay(t, streamtest.Behavior{})
		send := startSend(t, relay, "--timeout", answerTimeout, "--follow", writeFile(t, log))
		relay.WaitUntil(func(record streamtest.Record) bool { return record.HasAnsweredEnd })
		relay.Start(streamtest.Behavior{})
		relay.WaitUntil(func(record streamtest.Record) bool { return len(record.Hellos) > 1 })
		relay.Stop()
		send.sendSignal(syscall.SIGTERM).expectExit(expectedStatus)
	}
}

func TestFollowerFailsIfTheRelayCrashesAtTheEndOfItsInput(t *testing.T) {
	t.Parallel()
	start, _ := encodeRun()
	relay := streamtest.StartRelay(t, streamtest.Behavior{CrashesAtEnd: true})
	startSend(t, relay, "--timeout", answerTimeout, "--follow", "-").writeInput(start+firstEvent+"\n").endInput().expectExit(1, "has not confirmed")
}

func TestFollowerReportsALostEarlierRoundAndSucceeds(t *testing.T) {
	t.Parallel()
	start, rest := encodeRun()
	relay := streamtest.StartRelay(t, streamtest.Behavior{Revocation: "round 1 is lost"})
	startSend(t, relay, "--follow", "-").writeInput(start+rest).endInput().expectExit(0, "round 1 is lost\nthe relay counts events")
}

func TestFollowerFailsForEventsThatNoHeartbeatCloses(t *testing.T) {
	t.Parallel()
	const events = firstEvent + "\n"
	relay := startRelay(t)
	start, rest := encodeRun()
	startSend(t, relay, "--follow", "-").writeInput(events).endInput().expectExit(1, "no heartbeat", "--continuous")
	startSend(t, relay, "--follow", "-").writeInput(start+rest+events).endInput().expectExit(1, "no heartbeat follows")
	startSend(t, relay, "--follow", "-").endInput().expectExit(0)
	for log, expectedStatus := range map[string]int{events: 1, "": 0, start: 0} {
		startSend(t, relay, "--follow", writeFile(t, log)).waitForOutput("following").sendSignal(syscall.SIGTERM).expectExit(expectedStatus)
	}
}

func TestFollowerClosesTheDeletedLogOfAStoppedDaemon(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	start, rest := encodeRun()
	path := writeFile(t, start)
	log, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	assert.RequireNoError(t, err)
	send := startSend(t, relay, "--follow", path)
	relay.WaitUntil(hasEvent)
	hasLog := func() bool {
		links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", send.command.Process.Pid))
		return slices.ContainsFunc(links, func(link string) bool {
			target, _ := os.Readlink(link)
			return strings.HasPrefix(target, path)
		})
	}
	if !hasLog() {
		t.Skip("it needs access to the follower's descriptors in /proc")
	}
	// The daemon writes to the deleted log until its exit.
	assert.RequireNoError(t, os.Remove(path))
	time.Sleep(1500 * time.Millisecond)
	send.input = log
	send.writeInput(rest).endInput()
	assert.RequireNoError(t, harness.WaitUntil(waitTimeout, "the closing of the log", func() bool { return !hasLog() }))

	var writer stream.Writer
	next := writer.AppendStart(nil, stream.Run{Source: "exit@key", ID: "fedcba9876543210", Previous: "0123456789abcdef"}, stream.Stamp{})
	next = writer.AppendHeartbeat(writer.AppendEvent(next, []byte(firstEvent)), stream.Stamp{IsLast: true})
	assert.RequireNoError(t, os.WriteFile(path, next, 0o600))
	send.sendSignal(syscall.SIGTERM).expectExit(0)
	relay.GetRecord().ExpectComplete(t, firstEvent, secondEvent, firstEvent)
}
