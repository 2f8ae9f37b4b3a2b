package main

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/tick/ticktest"
	"github.com/kalvane/kalcount/internal/unixsocket"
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
