package send_test

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
)

// Both programs use C's stdio, and grep also colours its output to a terminal.
func TestDaemonWithDefaultBufferingIsCountedWhileItRuns(t *testing.T) {
	t.Parallel()
	for _, daemon := range [][]string{{"sed", ""}, {"env", "TERM=xterm", "grep", "--color=auto", "n"}} {
		relay := startRelay(t)
		send := startSend(t, relay, append([]string{"--continuous", "--"}, daemon...)...).writeInput(firstEvent + "\n")
		relay.WaitUntil(hasEvent)
		send.endInput().expectExit(0)
		relay.GetRecord().ExpectComplete(t, firstEvent)
	}
}

func TestNoHeartbeatPassesAnEventWhoseEndIsHeldBack(t *testing.T) {
	t.Parallel()
	for start, rest := range map[string]string{`{"n"`: ":1}\n", firstEvent + firstEvent: "\n"} {
		relay := startRelay(t)
		send := startSend(t, relay, "--continuous").writeInput(start).waitForOutput("flushes it")
		stalledAt := time.Now()
		time.Sleep(2 * time.Second)
		resumedAt := time.Now()
		send.writeInput(rest)
		relay.WaitUntil(hasEvent)
		for _, h := range relay.GetRecord().Heartbeats {
			if stalledAt.UnixMilli() < h.TimeMilliseconds && h.TimeMilliseconds < resumedAt.UnixMilli() {
				t.Errorf("heartbeat %d was written while the output ended with %s", h.Sequence, start)
			}
		}
	}
}

// With O_NONBLOCK, the daemon's writes to a full FIFO would fail.
func TestFIFOThatTheDaemonSharesKeepsItsFlags(t *testing.T) {
	t.Parallel()
	path := t.TempDir() + "/fifo"
	assert.RequireNoError(t, syscall.Mkfifo(path, 0o600))
	descriptor, err := syscall.Open(path, syscall.O_RDWR|syscall.O_CLOEXEC, 0)
	assert.RequireNoError(t, err)
	fifo := os.NewFile(uintptr(descriptor), path)
	defer fifo.Close()
	relay := startRelay(t)
	send := prepareSend(t, relay, "--continuous")
	send.command.Stdin, send.input = fifo, fifo
	send.startProcess()
	relay.WaitUntil(func(record streamtest.Record) bool { return len(record.Heartbeats) > 1 })
	if flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFL, 0); err != nil || flags&unix.O_NONBLOCK != 0 {
		t.Fatalf("the FIFO has the flags %#x (error %v), expected no O_NONBLOCK", flags, err)
	}
	send.writeInput(overflowingInput)
	expected := slices.Repeat([]string{firstEvent}, len(overflowingInput)/len(firstEvent+"\n"))
	relay.WaitUntil(func(record streamtest.Record) bool { return len(record.Events) >= len(expected) })
	expectEvents(t, relay, expected...)
}

func TestLineThatLooksTornHasOneEffectAtAnyBacklog(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		flag, line         string
		expectedBreakCount int
	}{
		{"--pipe=false", `{"n` + secondEvent, 1},
		{"--pipe=false", "INFO options {Port:1}", 0},
		{"--pipe", `{"n` + secondEvent, 0},
	} {
		for _, eventCount := range []int{0, 10_000} {
			relay := startRelay(t)
			events := strings.Repeat(firstEvent+"\n", eventCount)
			startSend(t, relay, "--continuous", test.flag, "--", "cat", writeFile(t, events+test.line+"\n"+events)).expectExit(1, "at least one line")
			if actual := relay.GetRecord().BreakCount; actual != test.expectedBreakCount {
				t.Errorf("with %s and %d events around %s, the chain has %d breaks, expected %d", test.flag, eventCount, test.line, actual, test.expectedBreakCount)
			}
		}
	}
}
