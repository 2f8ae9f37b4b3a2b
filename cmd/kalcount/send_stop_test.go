package main

import (
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/logfile"
	"github.com/kalvane/kalcount/internal/runfile"
	"github.com/kalvane/kalcount/internal/tick"
	"github.com/kalvane/kalcount/internal/tick/ticktest"
)

const sendSocketVariable = "KALCOUNT_TEST_SEND_SOCKET"

func createPipe(t *testing.T) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	assert.RequireNoError(t, err)
	t.Cleanup(func() { reader.Close(); writer.Close() })
	return reader, writer
}

// A signal concerns the whole process, so the test repeats itself in a second one.
func TestSendSaysGoodbyeAfterHangupWithClosedStandardError(t *testing.T) {
	if socketPath := os.Getenv(sendSocketVariable); socketPath != "" {
		command := newSendCommand()
		command.SetArgs([]string{"--socket", socketPath})
		_ = command.ExecuteContext(t.Context()) // It reports the signal.
		return
	}
	t.Parallel()
	for _, isClosed := range []bool{false, true} {
		relay := ticktest.StartRelay(t, ticktest.Behavior{})
		stdin, input := createPipe(t)
		messages, stderr := createPipe(t)
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env, command.Stdin, command.Stderr = append(os.Environ(), sendSocketVariable+"="+relay.SocketPath), stdin, stderr
		if isClosed {
			messages.Close()
		}
		assert.RequireNoError(t, command.Start())
		for eventCount := 1; eventCount <= 2; eventCount++ {
			_, err := input.WriteString("invalid\n{}\n")
			assert.RequireNoError(t, err)
			relay.WaitUntil(func(r ticktest.Record) bool { return len(r.Events) == eventCount })
		}
		assert.RequireNoError(t, command.Process.Signal(syscall.SIGHUP))
		if signal.Ignored(syscall.SIGHUP) { // The command inherits that from nohup.
			input.Close()
		}
		if err := command.Wait(); err != nil || relay.GetRecord().GoodbyeCount != 1 {
			t.Errorf("isClosed %t: error is %v and record is %+v, expected a goodbye", isClosed, err, relay.GetRecord())
		}
	}
}

func TestSendSaysGoodbyeWhileStandardErrorIsBlocked(t *testing.T) {
	t.Parallel()
	const lineCount = 20_000
	relay, path := ticktest.StartRelay(t, ticktest.Behavior{}), filepath.Join(t.TempDir(), "events.jsonl")
	assert.RequireNoError(t, os.WriteFile(path, []byte(strings.Repeat("invalid\n", lineCount)), 0o600))
	messages, stderr := io.Pipe()
	command := newSendCommand()
	command.SilenceErrors, command.SilenceUsage = true, true
	command.SetArgs([]string{"--socket", relay.SocketPath, path})
	command.SetErr(stderr)
	go func() { stderr.CloseWithError(command.ExecuteContext(t.Context())) }()
	relay.WaitUntil(func(r ticktest.Record) bool { return r.GoodbyeCount == 1 })
	output, _ := io.ReadAll(messages) // The error is the command's.
	if count := strings.Count(string(output), "not a JSON object"); count != lineCount {
		t.Errorf("%d rejections were printed, expected %d", count, lineCount)
	}
}

func TestContinuousWaitsForASlowDaemon(t *testing.T) {
	t.Parallel()
	relay := ticktest.StartRelay(t, ticktest.Behavior{})
	reader, writer := io.Pipe()
	stopped, stop := context.WithCancel(t.Context())
	stop()
	time.AfterFunc(sendShutdownTimeout+2*time.Second, func() {
		_, err := io.WriteString(writer, "{}\n")
		writer.CloseWithError(err)
	})
	_, err := runSendCommand(stopped, relay, reader, "--continuous", "--max-lag=1m")
	if r := relay.GetRecord(); err != nil || len(r.Events) != 1 || r.GoodbyeCount != 1 {
		t.Errorf("error is %v and record is %+v, expected the event and a goodbye", err, r)
	}
}

func TestContinuousDeclaresTheAgeOfItsBacklog(t *testing.T) {
	t.Parallel()
	for _, age := range []time.Duration{0, 10 * time.Second, time.Hour} {
		relay, path := ticktest.StartRelay(t, ticktest.Behavior{}), filepath.Join(t.TempDir(), "events.fifo")
		assert.RequireNoError(t, syscall.Mkfifo(path, 0o600))
		writer, err := os.OpenFile(path, os.O_RDWR, 0)
		assert.RequireNoError(t, err)
		reader, err := os.Open(path)
		assert.RequireNoError(t, err)
		_, err = writer.WriteString("{}\n")
		assert.RequireNoError(t, errors.Join(err, writer.Close(), os.Chtimes(path, time.Now().Add(-age), time.Time{})))
		_, err = runSendCommand(t.Context(), relay, reader, "--continuous", "--max-lag=1m")
		if r := relay.GetRecord(); err != nil || r.GapCount > 0 || r.LongestStall < age || (age > 0 && !r.HasUndatedStall) {
			t.Errorf("age %v: error is %v and record is %+v", age, err, r)
		}
		assert.RequireNoError(t, reader.Close())
	}
}

func TestFollowerOfAnIdleLogStopsCleanlyAndNoticesLaterLines(t *testing.T) {
	t.Parallel()
	relay := ticktest.StartRelay(t, ticktest.Behavior{})
	assert.RequireNoError(t, runfile.FindDirectory(relay.SocketPath).Create(-1))
	l := startFollowing(t, relay, filepath.Join(t.TempDir(), "events.jsonl"))
	assert.RequireNoError(t, os.WriteFile(l.path, []byte(`{"n":1}`), 0o600))
	for range 2 {
		_, err := l.stop()
		if r := relay.GetRecord(); err != nil || !slices.Equal(r.Events, []string{`{"n":1}`}) || r.GapCount != 0 {
			t.Fatalf("error is %v and record is %+v, expected the unterminated line and no loss", err, r)
		}
		// The relay knows the pause without the run directory, and waits for the next start to end it.
		pausedAt := runfile.FindDirectory(relay.SocketPath).GetMarkTime(runfile.GetPauseMark(l.path))
		source := runfile.BuildPauseHello(l.path, pausedAt).Source
		if r := relay.GetRecord(); !slices.Contains(r.Sources, source) {
			t.Fatalf("record is %+v, expected a hello of %s", r, source)
		}
		ticklessCount := len(relay.GetRecord().TicklessSources)
		l = startFollowing(t, relay, l.path)
		relay.WaitUntil(func(r ticktest.Record) bool { return slices.Contains(r.TicklessSources[ticklessCount:], source) })
	}
	_, err := l.stop()
	assert.RequireNoError(t, err)

	l.appendLines(`{"n":2}`)
	// A recent write would be a second loss, that of a log which is being written.
	assert.RequireNoError(t, errors.Join(os.Chtimes(l.path, time.Time{}, time.Now().Add(-time.Hour)), os.Rename(l.path, l.path+".1")))
	if _, err := startFollowing(t, relay, l.path).stop(); !errors.Is(err, client.ErrDiscarded) || relay.GetRecord().GapCount != 1 {
		t.Errorf("error is %v and record is %+v, expected a loss", err, relay.GetRecord())
	}
}

func TestFollowerNoticesLinesSinceTheStartOfOneThatCrashed(t *testing.T) {
	t.Parallel()
	relay := ticktest.StartRelay(t, ticktest.Behavior{})
	directory, path := runfile.FindDirectory(relay.SocketPath), filepath.Join(t.TempDir(), "events.jsonl")
	crashed := tick.Hello{Source: "crashed", StartMilliseconds: time.Now().Add(-time.Hour).UnixMilli(), Batch: true}
	assert.RequireNoError(t, errors.Join(
		directory.Create(-1), directory.SaveLogRun(path, crashed),
		os.WriteFile(path+".1", []byte("{}\n"), 0o600), os.WriteFile(path, nil, 0o600),
	))
	if _, err := startFollowing(t, relay, path).stop(); !errors.Is(err, client.ErrDiscarded) || relay.GetRecord().GapCount != 1 {
		t.Errorf("error is %v and record is %+v, expected a loss", err, relay.GetRecord())
	}
	pause := runfile.BuildPauseHello(path, directory.GetMarkTime(runfile.GetPauseMark(path)))
	if runs, err := directory.ListAllLogRuns(); err != nil || !slices.Equal(runs, []tick.Hello{pause}) {
		t.Errorf("the log runs are %+v with error %v, expected only the last pause", runs, err)
	}
}

func TestFollowerReadsALineThatPrecedesASignalDuringAPoll(t *testing.T) {
	t.Parallel()
	path, lineCount := filepath.Join(t.TempDir(), "events.jsonl"), 0
	follower, err := logfile.Open(path, func([]byte) { lineCount++ })
	assert.RequireNoError(t, err)
	defer follower.Close()
	sender := &eventSender{stderr: io.Discard, maxLag: time.Hour, interrupted: t.Context()}
	assert.RequireNoError(t, sender.openForwarder(ticktest.StartRelay(t, ticktest.Behavior{}).SocketPath, client.Options{}))
	defer sender.source.Abort()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	writeAndStop := sync.OnceValue(func() error {
		defer stop()
		return os.WriteFile(path, []byte("{}\n"), 0o600)
	})
	if _, err := sender.pollUntilIdle(ctx, follower, writeAndStop); err != nil || lineCount != 1 {
		t.Errorf("lineCount is %d with error %v, expected 1", lineCount, err)
	}
}

func TestFollowerStopDoesNotWaitForMaxLag(t *testing.T) {
	t.Parallel()
	relay, path := ticktest.StartRelay(t, ticktest.Behavior{}), filepath.Join(t.TempDir(), "events.jsonl")
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	result := make(chan error, 1)
	go func() {
		_, err := runSendCommand(ctx, relay, nil, "--follow", "--max-lag=1h", "--timeout=30s", path)
		result <- err
	}()
	relay.WaitUntil(func(r ticktest.Record) bool { return r.HelloCount > 0 })
	assert.RequireNoError(t, os.WriteFile(path, []byte(heartbeatLine+"\n"), 0o600))
	relay.WaitUntil(func(r ticktest.Record) bool { return r.GoodbyeCount > 0 })
	stop()
	assert.RequireNoError(t, <-result)
}

func TestFollowFailsIfItsEventsAreNotCounted(t *testing.T) {
	t.Parallel()
	l := startFollowing(t, ticktest.StartRelay(t, ticktest.Behavior{UncountedReason: "conflict"}), filepath.Join(t.TempDir(), "events.jsonl"))
	l.appendLines(heartbeatLine, `{"n":1}`)
	if _, err := l.stop(); !errors.Is(err, client.ErrUncounted) {
		t.Errorf("error is %v, expected %v", err, client.ErrUncounted)
	}
}
