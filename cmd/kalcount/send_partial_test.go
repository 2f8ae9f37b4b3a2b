package main

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/tick"
	"github.com/kalvane/kalcount/internal/tick/ticktest"
	"github.com/kalvane/kalcount/internal/unixsocket"
	"github.com/kalvane/kalcount/tests/knownissue"
)

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func TestFailedBatchIsALossOnlyAfterItsFirstEvent(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		input             string
		readErr           error // nil stands for a signal during the read
		expectedToHaveGap bool
	}{
		"torn event":               {"{}\n{\"a\":", io.EOF, true},
		"read error":               {"{}\n", errChangedInput, true},
		"signal":                   {"{}\n", nil, true},
		"read error without event": {"\n", errChangedInput, false},
		"signal without event":     {"\n", nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relay, hasRead := ticktest.StartRelay(t, ticktest.Behavior{}), false
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			sender := &eventSender{stderr: io.Discard, timeout: time.Minute, interrupted: t.Context(), inputID: "pipe", dial: unixsocket.Dial}
			sender.stdin = readerFunc(func(buffer []byte) (int, error) {
				if !hasRead {
					hasRead = true
					return copy(buffer, test.input), nil
				}
				if test.readErr != nil {
					return 0, test.readErr
				}
				stop()
				<-sender.interrupted.Done()
				return 0, io.EOF
			})
			err := sender.sendBatch(ctx, relay.SocketPath)
			if r := relay.GetRecord(); err == nil || (r.GapCount > 0) != test.expectedToHaveGap || r.GoodbyeCount != 1 {
				t.Errorf("error is %v and record is %+v, expected a goodbye, and a gap: %t", err, r, test.expectedToHaveGap)
			}
		})
	}
}

func TestMarkOfAPipeFollowsAnEventWithoutANewline(t *testing.T) {
	t.Parallel()
	reader, writer := createPipe(t)
	sender := &eventSender{stdin: reader, stderr: io.Discard, maxLag: time.Hour}
	assert.RequireNoError(t, sender.openForwarder(ticktest.StartRelay(t, ticktest.Behavior{}).SocketPath, client.Options{}))
	defer sender.source.Abort()
	pipe := newDaemonPipe(sender, time.Now())
	pipe.hasRead = true // A mark does not wait for the first read.
	result := startInput(pipe.sendLines)
	for _, step := range []struct {
		data          string
		expectedCount int64
	}{{"{}", 1}, {"\n{}", 2}, {"\n{\"a\":{}", 2}, {"}", 3}, {"\r\n", 3}} {
		_, err := writer.WriteString(step.data)
		assert.RequireNoError(t, err)
		pipe.markCaughtUp()
		if actual := sender.source.GetStatus().SentCount; actual != step.expectedCount {
			t.Errorf("SentCount is %d after %q, expected %d", actual, step.data, step.expectedCount)
		}
	}
	assert.RequireNoError(t, errors.Join(writer.Close(), <-result))
}

// signalPipedBatch stops a batch whose open pipe has held input, and reports whether it has declared a loss.
func signalPipedBatch(t *testing.T, input string) (hasGap bool) {
	relay, directory := startRelayWithRunDirectory(t, ticktest.Behavior{})
	reader, writer := createPipe(t)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	_, err := writer.WriteString(input)
	assert.RequireNoError(t, err)
	sender := &eventSender{stdin: reader, stderr: io.Discard, timeout: time.Minute, interrupted: t.Context(), inputID: "pipe", dial: unixsocket.Dial}
	result := startInput(func() error { return sender.sendBatch(ctx, relay.SocketPath) })
	relay.WaitUntil(func(r ticktest.Record) bool {
		sender.progress.mutex.Lock()
		defer sender.progress.mutex.Unlock()
		return len(r.Events) > 0 && (sender.progress.isIdle || !strings.HasSuffix(input, "\n"))
	})
	stop()
	if err, records := <-result, listFailedBatches(t, directory); err == nil || len(records) != 1 {
		t.Errorf("the records are %v with error %v, expected 1", records, err)
	}
	return relay.GetRecord().GapCount > 0
}

func TestSignaledPipeIsALossOnlyWithUnsentInput(t *testing.T) {
	t.Parallel()
	for input, expected := range map[string]bool{"{}\n": false, "{}\n{\"a\":": true, "{}\n{}": true} {
		if hasGap := signalPipedBatch(t, input); hasGap != expected {
			t.Errorf("hasGap is %t after %q, expected %t", hasGap, input, expected)
		}
	}
}

func TestSignaledPipeWhoseProducerHasMoreEventsIsALoss(t *testing.T) {
	t.Parallel()
	var violation error
	if !signalPipedBatch(t, strings.Repeat("{}\n", 40)) {
		violation = errors.New("a relay in continuous mode reports 40 events of a batch that may have more")
	}
	knownissue.ExpectFailure(t, "signaled-pipe-misses-unwritten-events", violation)
}

func TestSeparateNewlineIsNoFurtherLine(t *testing.T) {
	t.Parallel()
	sender := &eventSender{inputName: "stdin", stderr: io.Discard, maxLag: time.Hour, isRegularFile: true} // Otherwise line numbers are hidden.
	assert.RequireNoError(t, sender.openForwarder(ticktest.StartRelay(t, ticktest.Behavior{}).SocketPath, client.Options{}))
	defer sender.source.Abort()
	input := io.MultiReader(iotest.OneByteReader(strings.NewReader("{}\n{}\r\n\n{}\n")), iotest.ErrReader(io.ErrClosedPipe))
	assert.ExpectError(t, sender.sendLines(input, nil), "stdin:5:")
}

func TestRepetitionAfterAChmodMarksTheEarlierRecordAsFailed(t *testing.T) {
	// A child process of a parallel test could hold the record's lock.
	relay, directory := startRelayWithRunDirectory(t, ticktest.Behavior{NotCountingReason: "waiting"})
	path := filepath.Join(t.TempDir(), "events.jsonl")
	assert.RequireNoError(t, os.WriteFile(path, []byte("{}\n"), 0o600))
	for _, mode := range []os.FileMode{0o600, 0o400} {
		assert.RequireNoError(t, os.Chmod(path, mode))
		_, err := runSendCommand(t.Context(), relay, nil, "--timeout=50ms", path)
		assert.ExpectError(t, err, "no event was sent")
	}
	// A relay in batch mode counts nothing in the round of such a record, and tells the operator to remove it.
	for _, record := range listFailedBatches(t, directory) {
		if record.State == tick.BatchAbandoned {
			assert.RequireNoError(t, os.Remove(filepath.Join(string(directory), record.Name)))
		}
	}
	relay.SetBehavior(ticktest.Behavior{})
	_, err := runSendCommand(t.Context(), relay, nil, path)
	if records := listFailedBatches(t, directory); err != nil || len(records) != 0 || len(relay.GetRecord().Events) != 1 {
		t.Errorf("the records are %v with error %v, expected none, and 1 event", records, err)
	}
}
