package main

import (
	"context"
	"errors"
	"io"
	"log"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/tick"
	"github.com/kalvane/kalcount/internal/tick/ticktest"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

// runSendCommand returns the command's standard error and its error.
func runSendCommand(ctx context.Context, relay *ticktest.Relay, stdin io.Reader, arguments ...string) (string, error) {
	var stderr strings.Builder
	command := newSendCommand()
	command.SilenceErrors, command.SilenceUsage = true, true
	command.SetArgs(append([]string{"--socket", relay.SocketPath}, arguments...))
	command.SetIn(stdin)
	command.SetErr(&stderr)
	err := command.ExecuteContext(ctx)
	return stderr.String(), err
}

func TestSendReadsOrdinarySpellingsAlike(t *testing.T) {
	t.Parallel()
	largest := `{"b":"` + strings.Repeat("x", tick.MaxLineBytes-8) + `"}`
	for name, input := range map[string]string{
		"clean":           "{\"a\":1}\n" + largest + "\n",
		"BOM and CRLF":    "\ufeff{\"a\":1}\r\n" + largest + "\r\n",
		"blank lines":     "\ufeff\n{\"a\":1}\n \t\r\n\n" + largest + "\n\n",
		"no last newline": "{\"a\":1}\n" + largest,
	} {
		relay := ticktest.StartRelay(t, ticktest.Behavior{})
		_, err := runSendCommand(t.Context(), relay, strings.NewReader(input))
		if record := relay.GetRecord(); err != nil || !slices.Equal(record.Events, []string{`{"a":1}`, largest}) || record.GoodbyeCount != 1 {
			t.Errorf("%s: error %v, %d events, %d goodbyes", name, err, len(record.Events), record.GoodbyeCount)
		}
	}
}

func TestSendNamesRejectedLines(t *testing.T) {
	t.Parallel()
	relay := ticktest.StartRelay(t, ticktest.Behavior{})
	path := filepath.Join(t.TempDir(), "events.jsonl")
	input := "\n{\"a\":1}\n[\"goodbye\"]\n\n\n" + strings.Repeat("x", 1<<20) + "\n{\"a\":2}\n{"
	if err := os.WriteFile(path, []byte(input), 0o600); err != nil {
		t.Fatal(err)
	}
	stderr, err := runSendCommand(t.Context(), relay, nil, path)
	if err == nil || !strings.Contains(err.Error(), "events sent: 5, rejected: 3,") {
		t.Errorf("error is %v", err)
	}
	if expected := path + ":3: not a JSON object\n" + path + ":6: line is too long\n" + path + ":8: not a JSON object\n"; !strings.HasSuffix(stderr, expected) {
		t.Errorf("stderr is %q, expected %q", stderr, expected)
	}
	if events := relay.GetRecord().Events; !slices.Equal(events, []string{`{"a":1}`, `{"a":2}`}) {
		t.Errorf("events are %q", events)
	}
}

func TestSendPrintsNoEventCountOfPipe(t *testing.T) {
	// The default logger is global, so this test is not parallel.
	var logged strings.Builder
	defer log.SetOutput(log.Writer())
	defer log.SetFlags(log.Flags())
	log.SetOutput(&logged)
	log.SetFlags(0)
	relay := ticktest.StartRelay(t, ticktest.Behavior{WarningCauses: map[string]string{"{}": "a field is missing"}})
	stderr, err := runSendCommand(t.Context(), relay, strings.NewReader("{}\n{\n{}\n{\n"))
	if expected := "stdin: the relay rejected at least one line"; err == nil || err.Error() != expected {
		t.Errorf("error is %v, expected %q", err, expected)
	}
	output := stderr + logged.String()
	if strings.Count(output, "not a JSON object") != 1 || strings.Count(output, "a field is missing") != 1 || strings.ContainsAny(output, "0123456789") {
		t.Errorf("output is %q, expected each cause once and no number", output)
	}
	_, err = runSendCommand(t.Context(), relay, io.MultiReader(strings.NewReader("{}\n"), iotest.ErrReader(syscall.EIO)))
	if expected := "stdin: " + syscall.EIO.Error(); err == nil || err.Error() != expected {
		t.Errorf("error is %v, expected %q", err, expected)
	}
}

func TestSendWarnsOncePerMissingFieldAndSucceeds(t *testing.T) {
	t.Parallel()
	relay := ticktest.StartRelay(t, ticktest.Behavior{WarningCauses: map[string]string{
		`{"a":1}`: `field "b" is missing`,
		`{"b":2}`: `field "a" is missing`,
	}})
	events := []string{`{"a":1,"b":2}`, `{"a":1}`, `{"a":1}`, `{"b":2}`}
	path := filepath.Join(t.TempDir(), "events.jsonl")
	assert.RequireNoError(t, os.WriteFile(path, []byte(strings.Join(events, "\n\n")), 0o600))
	stdin, err := os.Open(path)
	assert.RequireNoError(t, err)
	defer stdin.Close()
	stderr, err := runSendCommand(t.Context(), relay, stdin)
	if actual := relay.GetRecord().Events; err != nil || !slices.Equal(actual, events) {
		t.Errorf("events are %q with error %v, expected %q", actual, err, events)
	}
	expected := "stdin:3: warning: field \"b\" is missing\nstdin:7: warning: field \"a\" is missing\n"
	if !strings.HasSuffix(stderr, expected) || strings.Count(stderr, "warning:") != 2 {
		t.Errorf("stderr is %q, expected %q", stderr, expected)
	}
}

func TestSendFailsUnlessEventsAreCounted(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		behavior  ticktest.Behavior
		arguments []string
		expected  string
	}{
		{ticktest.Behavior{UncountedReason: "round aborted"}, nil, "not counted in a round: round aborted"},
		{ticktest.Behavior{NotCountingReason: "no round"}, []string{"--timeout=1s"}, "no event was sent"},
		{ticktest.Behavior{OmitAcks: true}, []string{"--timeout=1s"}, "--timeout 1s expired"},
		{ticktest.Behavior{}, []string{"absent.jsonl"}, "absent.jsonl"},
		{ticktest.Behavior{}, []string{"."}, "is a directory"},
		{ticktest.Behavior{}, []string{"--timeout=0"}, "expected a positive duration"},
		{ticktest.Behavior{}, []string{"--follow"}, "needs the path"},
		{ticktest.Behavior{}, []string{"--follow", os.DevNull}, "not a regular file"},
		{ticktest.Behavior{}, []string{"--follow", "send_test.go/events.jsonl"}, "not a directory"},
		{ticktest.Behavior{}, []string{"--continuous", "send_test.go"}, "is a regular file"},
	} {
		_, err := runSendCommand(t.Context(), ticktest.StartRelay(t, test.behavior), strings.NewReader("{}"), test.arguments...)
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error is %v, expected %q", err, test.expected)
		}
	}
}

// The errors are injected, because file modes do not restrict root.
func TestSendFailsEarlyOnlyIfAccessStaysDeniedAtTheStart(t *testing.T) {
	t.Parallel()
	transientErrors := slices.Repeat([]error{syscall.EACCES}, maxDeniedDialCount-1)
	for name, test := range map[string]struct {
		dialErrors  []error
		expectedErr error
	}{
		"persistent":      {slices.Repeat([]error{syscall.EACCES}, 100), errSocketAccess},
		"transient":       {transientErrors, nil},
		"not consecutive": {slices.Concat(transientErrors, []error{syscall.ENOENT}, transientErrors), nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relay, dialCount := ticktest.StartRelay(t, ticktest.Behavior{}), 0
			sender := &eventSender{stdin: strings.NewReader("{}"), stderr: io.Discard, timeout: time.Minute, interrupted: t.Context()}
			sender.dial = func(ctx context.Context, socketPath string) (net.Conn, error) {
				dialCount++
				if dialCount <= len(test.dialErrors) {
					return nil, os.NewSyscallError("connect", test.dialErrors[dialCount-1])
				}
				return unixsocket.Dial(ctx, socketPath)
			}
			err := sender.sendBatch(t.Context(), relay.SocketPath)
			if !errors.Is(err, test.expectedErr) || (err != nil && !strings.Contains(err.Error(), "permission denied")) {
				t.Errorf("error is %v, expected %v", err, test.expectedErr)
			}
			if events := relay.GetRecord().Events; (len(events) == 1) != (test.expectedErr == nil) {
				t.Errorf("events are %q after error %v", events, err)
			}
		})
	}
}

func TestSendWaitsThenStreamsAPipeUntilStopped(t *testing.T) {
	t.Parallel()
	relay := ticktest.StartRelay(t, ticktest.Behavior{NotCountingReason: "no round"})
	reader, writer := io.Pipe()
	defer writer.Close()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	done := make(chan struct{})
	go func() {
		defer close(done)
		stderr, err := runSendCommand(ctx, relay, io.MultiReader(strings.NewReader("{}\n"), reader))
		if err == nil || !strings.Contains(err.Error(), "stopped before the end of stdin") || !strings.Contains(stderr, "waiting up to 1m0s: the relay") {
			t.Errorf("error is %v, stderr is %q", err, stderr)
		}
	}()
	relay.WaitUntil(func(r ticktest.Record) bool { return r.HelloCount >= 2 })
	relay.SetBehavior(ticktest.Behavior{})
	relay.WaitUntil(func(r ticktest.Record) bool { return len(r.Events) == 1 })
	stop()
	<-done
	relay.WaitUntil(func(r ticktest.Record) bool { return r.GoodbyeCount == 1 && r.GapCount == 0 })
}

// BenchmarkSendCommand measures one 72-byte line from the input to its acknowledgment.
func BenchmarkSendCommand(b *testing.B) {
	const blockLineCount = 1000
	block := strings.Repeat(`{"type":"exit_stream","port":443,"bytes_read":1234,"bytes_written":567}`+"\n", blockLineCount)
	blocks := make([]io.Reader, (b.N+blockLineCount-1)/blockLineCount)
	for index := range blocks {
		blocks[index] = strings.NewReader(block)
	}
	relay := ticktest.StartRelay(b, ticktest.Behavior{IgnoreEvents: true})
	if _, err := runSendCommand(b.Context(), relay, io.MultiReader(blocks...)); err != nil {
		b.Fatal(err)
	}
}

func TestSendPrintsEachOutageOnce(t *testing.T) {
	t.Parallel()
	relay, dialCount := ticktest.StartRelay(t, ticktest.Behavior{OmitAcks: true}), 0
	var stderr strings.Builder
	sender := &eventSender{stdin: strings.NewReader("{}"), stderr: &stderr, timeout: time.Minute, interrupted: t.Context()}
	sender.dial = func(ctx context.Context, socketPath string) (net.Conn, error) {
		if dialCount++; dialCount%3 != 0 {
			return nil, errors.New("no socket")
		}
		return unixsocket.Dial(ctx, socketPath)
	}
	result := make(chan error)
	go func() { result <- sender.sendBatch(t.Context(), relay.SocketPath) }()
	relay.WaitUntil(func(r ticktest.Record) bool { return len(r.Events) == 1 })
	relay.Stop()
	relay.SetBehavior(ticktest.Behavior{})
	relay.Start()
	assert.RequireNoError(t, <-result)
	expected := "waiting up to 1m0s: the relay is unreachable: no socket\nreconnecting: the relay is unreachable: no socket\n"
	if stderr.String() != expected {
		t.Errorf("stderr is %q, expected %q", &stderr, expected)
	}
}

func TestSendToRelayWithoutContinuousSourceSaysWhatToSet(t *testing.T) {
	t.Parallel()
	relay := ticktest.StartRelay(t, ticktest.Behavior{NotCountingReason: `set source_mode = "batch"`, NeedsSource: true})
	_, err := runSendCommand(t.Context(), relay, strings.NewReader("{}"), "--timeout=1h")
	if !errors.Is(err, client.ErrNeedsSource) || !strings.Contains(err.Error(), `set source_mode = "batch"`) || !strings.Contains(err.Error(), "--follow") {
		t.Errorf("error is %v, expected the setting", err)
	}
	if r := relay.GetRecord(); len(r.Events) != 0 || r.CoveredTickCount != 0 {
		t.Errorf("record is %+v, expected no event and no covered tick", r)
	}
}

func TestSendWithoutEventsFailsIfTheRoundDoesNotCount(t *testing.T) {
	t.Parallel()
	_, err := runSendCommand(t.Context(), ticktest.StartRelay(t, ticktest.Behavior{UncountedReason: "conflict"}), nil, os.DevNull)
	if !errors.Is(err, client.ErrUncounted) || !strings.Contains(err.Error(), "conflict") {
		t.Errorf("error is %v, expected the relay's reason", err)
	}
}

func TestSendReadsUTF16File(t *testing.T) {
	t.Parallel()
	relay, path := ticktest.StartRelay(t, ticktest.Behavior{}), filepath.Join(t.TempDir(), "events.jsonl")
	assert.RequireNoError(t, os.WriteFile(path, []byte("\xff\xfe{\x00}\x00\r\x00\n\x00{\x00}\x00"), 0o600))
	_, err := runSendCommand(t.Context(), relay, nil, path)
	if events := relay.GetRecord().Events; err != nil || !slices.Equal(events, []string{"{}", "{}"}) {
		t.Errorf("events are %q with error %v", events, err)
	}
}
