package send_test

import (
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
)

// overflowingInput exceeds a pipe's capacity, so its write returns only once the command is reading.
var overflowingInput = strings.Repeat(firstEvent+"\n", 200_000)

func expectEvents(t *testing.T, relay *streamtest.Relay, expected ...string) {
	t.Helper()
	if events := relay.GetRecord().Events; !slices.Equal(events, expected) {
		t.Errorf("the relay has %d events, starting with %.40q, expected %.40q", len(events), events[:min(len(events), 4)], expected)
	}
}

func TestBatchReadsOrdinarySpellingsAlike(t *testing.T) {
	t.Parallel()
	largest := `{"a":"` + strings.Repeat("é", (stream.MaxLineBytes-8)/2) + `"}`
	for _, text := range []string{
		firstEvent + "\n" + largest + "\n",
		firstEvent + "\n" + largest,
		firstEvent + "\r" + largest + "\r",
		"\ufeff" + firstEvent + "\r\n\ufeff" + largest + "\r\n",
		"\ufeff\n" + firstEvent + "\n \t\r\n\n" + largest + " \n\n ",
	} {
		utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
		assert.RequireNoError(t, err)
		relay := startRelay(t)
		output := startSend(t, relay, "--", "cat").writeInput(text).endInput().expectExit(0)
		output += startSend(t, relay, writeFile(t, text)).expectExit(0)
		output += startSend(t, relay, writeFile(t, utf16Text)).expectExit(0)
		expectEvents(t, relay, slices.Repeat([]string{firstEvent, largest}, 3)...)
		if strings.Contains(output, "rejected") {
			t.Errorf("the output is %s", output)
		}
	}
}

func TestCompressedFileIsNoBatchOfRejectedLines(t *testing.T) {
	t.Parallel()
	relay, path := startRelay(t), writeFile(t, firstEvent+"\n")
	assert.RequireNoError(t, exec.Command("gzip", path).Run())
	startSend(t, relay, path+".gz").expectExit(1, "no event was counted", "compressed")
	if ids := relay.GetRecord().BatchIDs; len(ids) > 0 {
		t.Errorf("the relay has the batches %q, with which it would report zeros", ids)
	}
}

const textWithRejections = firstEvent + "\n\ninvalid\n" + `{"misspelled":1}` + "\n" + `["commit"]` + "\n" + `{"misspelled":2}` + "\n"

func TestRejectedLinesAreNotCountedInALogAndDoNotFailTheBatch(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	for _, arguments := range [][]string{{writeFile(t, textWithRejections)}, {"--", "cat"}} {
		output := startSend(t, relay, arguments...).writeInput(textWithRejections).endInput().expectExit(0, "at least one line")
		isEachOnce := strings.Count(output, streamtest.RejectionCause) == 1 && strings.Count(output, streamtest.WarningCause) == 1
		if !isEachOnce || strings.Contains(output, ":3: ") || strings.Contains(output, " of 6") {
			t.Errorf("the output is %s, expected one rejection and one warning without numbers", output)
		}
	}
}

func TestJobCommitsOnlyWithExitStatus0(t *testing.T) {
	t.Parallel()
	for ending, expected := range map[string]string{
		"exit 3": "exit status 3", "kill -9 $$": "killed", "exec >&-; sleep 0.5; false": "exit status 1", `printf '{"n"'`: "within an event",
	} {
		relay := startRelay(t)
		startSend(t, relay, "--", "sh", "-c", "echo {}; "+ending).expectExit(1, "no event was counted", expected)
		if hellos := relay.GetRecord().Hellos; len(hellos) > 0 {
			t.Errorf("a failed job has sent %+v, which makes a relay report zeros", hellos)
		}
		startSend(t, relay, "--", "cat").writeInput(firstEvent).endInput().expectExit(0)
		expectEvents(t, relay, firstEvent)
	}
}

func TestBatchFromAPipeIsRefusedUnread(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	fifoPath := t.TempDir() + "/fifo"
	assert.RequireNoError(t, syscall.Mkfifo(fifoPath, 0o600))
	for _, arguments := range [][]string{nil, {"-"}, {"/dev/stdin"}, {fifoPath}} {
		send := prepareSend(t, relay, arguments...).writeInput(firstEvent + "\n").endInput()
		send.startProcess().expectExit(1, "no event was counted", "-- COMMAND", "FILE")
		if unread, err := io.ReadAll(send.command.Stdin); string(unread) != firstEvent+"\n" {
			t.Errorf("with %q, the pipe still has %q (error %v), expected the whole input", arguments, unread, err)
		}
	}
	expectEvents(t, relay)
	for _, path := range []string{writeFile(t, firstEvent), os.DevNull} {
		file, err := os.Open(path)
		assert.RequireNoError(t, err)
		send := prepareSend(t, relay)
		send.command.Stdin = file
		send.startProcess().expectExit(0)
		file.Close()
	}
	expectEvents(t, relay, firstEvent)
}

func TestSignaledOrTornBatchCountsNothing(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	startSend(t, relay, "--", "cat").writeInput(overflowingInput).sendSignal(syscall.SIGTERM).expectExit(1, "terminated signal received")
	startSend(t, relay, "--", "cat").writeInput(overflowingInput).sendSignal(syscall.SIGINT).endInput().expectExit(1, "interrupt signal received")
	startSend(t, relay, "--", "cat").writeInput(firstEvent+"\n{").endInput().expectExit(1, "within an event")
	const gracefulJob = `trap 'echo {}; echo stopped >&2; exit 0' TERM; echo ready >&2; while :; do sleep 0.05; done`
	startSend(t, relay, "--", "sh", "-c", gracefulJob).waitForOutput("ready").sendSignal(syscall.SIGTERM).expectExit(1, "stopped")
	expectEvents(t, relay)
}

func TestBatchWaitsForTheRelayWithTheFileOfItsStart(t *testing.T) {
	t.Parallel()
	relay := streamtest.NewRelay(t)
	path := writeFile(t, firstEvent)
	startSend(t, relay, "--timeout", "1s", path).expectExit(1, "no such file", "--timeout 1s expired")
	relay.Start(streamtest.Behavior{UncountedReason: "no daemon"})
	startSend(t, relay, "--timeout", answerTimeout, os.DevNull).expectExit(1, "no daemon")
	startSend(t, relay, path).waitForOutput("waiting up to 1m0s").sendSignal(syscall.SIGTERM).expectExit(1, "signal received")

	waiting := startSend(t, relay, path).waitForOutput("waiting up to 1m0s")
	assert.RequireNoError(t, os.WriteFile(path, []byte(secondEvent), 0o600))
	relay.Start(streamtest.Behavior{})
	waiting.expectExit(0)
	expectEvents(t, relay, firstEvent)
}

func TestLargeFileIsReadAgainAfterTheOutcomeAbsent(t *testing.T) {
	t.Parallel()
	events := slices.Repeat([]string{`{"a":"` + strings.Repeat("x", 60_000) + `"}`}, 300)
	path := writeFile(t, strings.Join(events, "\n"))
	relay := streamtest.StartRelay(t, streamtest.Behavior{Outcome: stream.Absent})
	startSend(t, relay, path).expectExit(1, "cannot be resent")
	send := startSend(t, relay, path)
	relay.WaitUntil(func(record streamtest.Record) bool { return len(record.Hellos) > 3 })
	relay.Start(streamtest.Behavior{})
	send.expectExit(0)
	expectEvents(t, relay, events...)
}

func TestUndecidedBatchHasExitStatus3UntilItsOutcome(t *testing.T) {
	t.Parallel()
	relay := streamtest.StartRelay(t, streamtest.Behavior{WithholdsReplies: true})
	path := writeFile(t, firstEvent)
	output := startSend(t, relay, "--timeout", answerTimeout, path).expectExit(3, "may have committed")
	id := relay.GetRecord().BatchIDs[0]
	assert.ExpectText(t, output, "the same events and --batch-id "+id)
	relay.Stop()
	for _, arguments := range [][]string{{"--timeout", "1s", path}, {"missing"}, {"--", "false"}, {path, path}, {"--timeout", "1"}} {
		startSend(t, relay, append([]string{"--batch-id", id}, arguments...)...).expectExit(3)
	}
	startSend(t, relay, "--timeout", "1", "--batch-id="+id, path).expectExit(3)
	startSend(t, relay, "--batch-id", id, "--follow", path).expectExit(3, "none of the others")
	startSend(t, relay, "--batch-id", "", path).expectExit(3, "is empty")
	relay.Start(streamtest.Behavior{})
	startSend(t, relay, "--batch-id", id, path).expectExit(0, "events added since are not counted")
	expectEvents(t, relay, firstEvent)
}

func TestKilledBatchIsRepeatedFromItsIDFile(t *testing.T) {
	t.Parallel()
	relay := streamtest.StartRelay(t, streamtest.Behavior{WithholdsReplies: true})
	path := writeFile(t, firstEvent)
	idPath := path + ".id"
	startSend(t, relay, "--batch-id-file", "missing/id", path).expectExit(1, "no event was counted")
	concurrent := startSend(t, relay, "--batch-id-file", idPath, "--", "cat").writeInput(overflowingInput)
	killed := startSend(t, relay, "--batch-id-file", idPath, path)
	relay.WaitUntil(hasEvent)
	killed.sendSignal(syscall.SIGKILL).expectExit(-1)

	relay.Start(streamtest.Behavior{})
	concurrent.endInput().expectExit(3, "another attempt")
	startSend(t, relay, "--batch-id-file", idPath, path).expectExit(3, "exists")
	startSend(t, relay, "--batch-id-file", idPath, path, path).expectExit(3, "exists")
	startSend(t, relay, "--batch-id-file", idPath, "--batch-id", "replaced-id", path).expectExit(3, "exists")
	id, err := os.ReadFile(idPath)
	assert.RequireNoError(t, err)
	startSend(t, relay, "--batch-id-file", idPath, "--batch-id", strings.TrimSpace(string(id)), path).expectExit(0)
	expectEvents(t, relay, firstEvent)
}
