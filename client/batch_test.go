package client

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
)

var largeBatch = slices.Repeat([]string{largeEvent}, 40)

func expectCommitted(t *testing.T, relay *streamtest.Relay, expected ...string) {
	t.Helper()
	if record := relay.GetRecord(); len(record.BatchIDs) != 1 || !slices.Equal(record.Events, expected) {
		t.Errorf("the relay has %d batches with %d events, expected one with %d", len(record.BatchIDs), len(record.Events), len(expected))
	}
}

func expectNeverCommitted(t *testing.T, relay *streamtest.Relay, err error) {
	t.Helper()
	if ids := relay.GetRecord().BatchIDs; err == nil || errors.Is(err, ErrUndecided) || len(ids) > 0 {
		t.Errorf("the error is %v and the relay has the batches %q, expected a final failure and none", err, ids)
	}
}

func TestBatchCommitsOnlyInClose(t *testing.T) {
	t.Parallel()
	for _, events := range [][]string{nil, {firstEvent, secondEvent}, largeBatch} {
		relay := streamtest.StartRelay(t, streamtest.Behavior{})
		c := openClient(t, relay, Options{Batch: true, BufferBytes: MinBufferBytes})
		sendEvents(t, c, events...)
		if record := relay.GetRecord(); len(record.BatchIDs) > 0 || len(events) < len(largeBatch) && len(record.Hellos) > 0 {
			t.Errorf("before Close, the relay has the batches %q and the hellos %+v", record.BatchIDs, record.Hellos)
		}
		assert.RequireNoError(t, c.Close(t.Context()))
		expectCommitted(t, relay, events...)
	}
}

func TestFailedBatchNeverCommits(t *testing.T) {
	t.Parallel()
	for name, failBatch := range map[string]func(*Client, *streamtest.Relay, context.CancelFunc){
		"Abort":            func(c *Client, _ *streamtest.Relay, _ context.CancelFunc) { c.Abort() },
		"ReportLoss":       func(c *Client, _ *streamtest.Relay, _ context.CancelFunc) { c.ReportLoss() },
		"canceled context": func(_ *Client, _ *streamtest.Relay, cancel context.CancelFunc) { cancel() },
		"restart of the relay": func(c *Client, relay *streamtest.Relay, _ context.CancelFunc) {
			relay.Start(streamtest.Behavior{})
			<-c.background.Done()
		},
	} {
		t.Run(name, func(t *testing.T) {
			relay := streamtest.StartRelay(t, streamtest.Behavior{})
			c := openClient(t, relay, Options{Batch: true, BufferBytes: MinBufferBytes})
			sendEvents(t, c, largeBatch...)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			failBatch(c, relay, cancel)
			expectNeverCommitted(t, relay, c.Close(ctx))
		})
	}
}

func TestBatchDoesNotCommitUnlessItsIDIsSavedInTime(t *testing.T) {
	t.Parallel()
	relay := streamtest.StartRelay(t, streamtest.Behavior{})
	var c *Client
	for _, saveID := range []func(string) error{
		func(string) error { return os.ErrPermission },
		func(string) error {
			<-c.background.Done()
			return nil
		},
	} {
		c = openClient(t, relay, Options{Batch: true, SaveBatchID: saveID})
		sendEvents(t, c, firstEvent)
		expectNeverCommitted(t, relay, closeWithTimeout(c))
	}
}

func TestBatchWhoseOutcomeIsLostCountsOnce(t *testing.T) {
	t.Parallel()
	relay := streamtest.StartRelay(t, streamtest.Behavior{WithholdsReplies: true})
	c := openClient(t, relay, Options{Batch: true, BufferBytes: MinBufferBytes})
	sendEvents(t, c, largeBatch...)
	result := startClose(t.Context(), c)
	relay.WaitUntil(func(record streamtest.Record) bool { return len(record.BatchIDs) > 0 })
	relay.Start(streamtest.Behavior{})
	assert.RequireNoError(t, <-result)
	expectCommitted(t, relay, largeBatch...)
}

func TestUndecidedBatchIsRepeatedWithItsID(t *testing.T) {
	t.Parallel()
	for _, events := range [][]string{{firstEvent}, largeBatch} {
		relay := streamtest.StartRelay(t, streamtest.Behavior{WithholdsReplies: true})
		options := Options{Batch: true, BufferBytes: MinBufferBytes}
		first := openClient(t, relay, options)
		sendEvents(t, first, events...)
		result := startClose(t.Context(), first)
		relay.WaitUntil(func(record streamtest.Record) bool { return len(record.BatchIDs) > 0 })
		first.Abort()
		expectWrapped(t, <-result, ErrUndecided)

		options.BatchID = first.GetStatus().BatchID
		relay.Stop()
		expectWrapped(t, closeWithTimeout(openClient(t, relay, options)), ErrUndecided)
		relay.Start(streamtest.Behavior{})
		last := openClient(t, relay, options)
		sendEvents(t, last, events...)
		assert.RequireNoError(t, last.Close(t.Context()))
		expectCommitted(t, relay, events...)
	}
}

func TestBatchTakesANewIDOnlyAfterTheOutcomeAbsent(t *testing.T) {
	t.Parallel()
	relay := streamtest.StartRelay(t, streamtest.Behavior{Outcome: stream.Unknown})
	expectWrapped(t, openClient(t, relay, Options{Batch: true}).Close(t.Context()), ErrUndecided)

	relay.Start(streamtest.Behavior{Outcome: stream.Absent})
	rejectionCount := 0
	saveID := func(string) error { return nil }
	c := openClient(t, relay, Options{Batch: true, BatchID: "old", SaveBatchID: saveID, OnRejected: func(Rejection) { rejectionCount++ }})
	sendEvents(t, c, "invalid")
	result := startClose(t.Context(), c)
	relay.WaitUntil(func(record streamtest.Record) bool { return len(record.Hellos) > 3 })
	relay.Start(streamtest.Behavior{})
	assert.RequireNoError(t, <-result)
	expectCommitted(t, relay, "invalid")
	if hellos := relay.GetRecord().Hellos; hellos[1].BatchID != "old" || hellos[2].BatchID != "" || rejectionCount != 1 {
		t.Errorf("the hellos are %+v with %d rejections, expected the old ID once, and one rejection", hellos, rejectionCount)
	}
}

func TestBatchThatStaysOpenForTheRetentionFails(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := openClient(t, streamtest.NewRelay(t), Options{Batch: true})
		sendEvents(t, c, firstEvent)
		time.Sleep(DefaultRetention + time.Second)
		_, err := c.Send([]byte(secondEvent))
		expectWrapped(t, err, ErrClosed)
		assert.ExpectError(t, c.Close(t.Context()), "has been open for 15m0s")
	})
}

func TestCommittedBatchOutlastsTheRetentionWithoutItsEvents(t *testing.T) {
	t.Parallel()
	relay := streamtest.StartRelay(t, streamtest.Behavior{WithholdsReplies: true})
	c := openClient(t, relay, Options{Batch: true, Retention: 5 * time.Second})
	sendEvents(t, c, firstEvent)
	result := startClose(t.Context(), c)
	c.runLocked(func() { c.buffer.WaitUntil(t.Context(), c.buffer.HasDroppedBytes) })
	if c.CancelBatch(context.DeadlineExceeded) {
		t.Errorf("the client has stopped with the status %+v, expected that it waits for the outcome", c.GetStatus())
	}
	relay.Start(streamtest.Behavior{})
	assert.RequireNoError(t, <-result)
	expectCommitted(t, relay, firstEvent)
}
