package client

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
)

const (
	firstEvent, secondEvent = `{"n":1}`, `{"n":2}`
	startSecond             = 1_800_000_000
)

var largeEvent = `{"padding":"` + strings.Repeat("x", 30_000) + `"}`

// testClock is a wall clock that stands at startSecond until it is stepped.
type testClock struct{ offset atomic.Int64 }

func (c *testClock) getTime() time.Time { return time.Unix(startSecond, c.offset.Load()) }

func (c *testClock) stepBy(step time.Duration) { c.offset.Add(int64(step)) }

func openClient(t testing.TB, relay *streamtest.Relay, options Options) *Client {
	c, err := Open(relay.SocketPath, options)
	assert.RequireNoError(t, err)
	t.Cleanup(c.Abort)
	return c
}

func sendEvents(t testing.TB, c *Client, events ...string) {
	t.Helper()
	for _, event := range events {
		if _, err := c.Send([]byte(event)); err != nil {
			t.Errorf("Send: %v", err)
		}
	}
}

// fireTimer does what the client's timer does at the start of a second.
func fireTimer(c *Client) { c.runLocked(func() { c.delivery.(*producer).handleTimer() }) }

func closeWithTimeout(c *Client) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	return c.Close(ctx)
}

func startClose(ctx context.Context, c *Client) <-chan error {
	result := make(chan error, 1)
	go func() { result <- c.Close(ctx) }()
	return result
}

func expectWrapped(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Errorf("the error is %v, expected %v", err, expected)
	}
}

func TestConcurrentEventsCountOnceAcrossRelayRestarts(t *testing.T) {
	t.Parallel()
	const senderCount, eventCount = 4, 5000
	relay := streamtest.StartRelay(t, streamtest.Behavior{})
	clock := &testClock{}
	c := openClient(t, relay, Options{Now: clock.getTime})
	var expected []string
	for index := range senderCount * eventCount {
		expected = append(expected, fmt.Sprintf(`{"n":"%06d"}`, index))
	}
	var senders sync.WaitGroup
	for events := range slices.Chunk(expected, eventCount) {
		senders.Go(func() {
			for part := range slices.Chunk(events, 50) {
				sendEvents(t, c, part...)
				clock.stepBy(300 * time.Millisecond)
				time.Sleep(15 * time.Millisecond)
			}
		})
	}
	for range 4 {
		time.Sleep(300 * time.Millisecond)
		relay.Start(streamtest.Behavior{})
	}
	senders.Wait()
	assert.RequireNoError(t, c.Close(t.Context()))
	record := relay.GetRecord()
	slices.Sort(record.Events)
	record.ExpectComplete(t, expected...)
	_, err := c.Send([]byte(firstEvent))
	expectWrapped(t, err, ErrClosed)
}

func TestEveryLineIsOneEventLine(t *testing.T) {
	t.Parallel()
	relay := streamtest.StartRelay(t, streamtest.Behavior{})
	var indexes []int64
	c := openClient(t, relay, Options{OnRejected: func(rejection Rejection) { indexes = append(indexes, rejection.EventIndex) }})
	longLine := strings.Repeat("x", 2*stream.MaxLineBytes)
	sendEvents(t, c, "{\n}\n", `["commit"]`, "", "{}\n[\"commit\"]", longLine)
	assert.RequireNoError(t, c.Close(t.Context()))
	relay.GetRecord().ExpectComplete(t, "{\t}", ` ["commit"]`, "{}\t[\"commit\"]", longLine[:stream.MaxLineBytes+2])
	if expected := []int64{1, 3, 4}; !slices.Equal(indexes, expected) {
		t.Errorf("the rejected indexes are %v, expected %v", indexes, expected)
	}
}

func TestSendLinesEqualsSendOfEachLine(t *testing.T) {
	t.Parallel()
	text := strings.Repeat(firstEvent+"\n[]\n\n"+largeEvent+"\n"+largeEvent+largeEvent+largeEvent+"\n", 3) + secondEvent
	var relays [2]*streamtest.Relay
	var clients [2]*Client
	for index := range clients {
		relays[index] = streamtest.StartRelay(t, streamtest.Behavior{})
		clients[index] = openClient(t, relays[index], Options{})
	}
	sendEvents(t, clients[0], strings.Split(text, "\n")...)
	assert.RequireNoError(t, errors.Join(clients[1].SendLines([]byte(text)), clients[0].Close(t.Context()), clients[1].Close(t.Context())))
	relays[1].GetRecord().ExpectComplete(t, relays[0].GetRecord().Events...)
	expectWrapped(t, clients[1].SendLines([]byte(text)), ErrClosed)
}

func TestTypedEvents(t *testing.T) {
	t.Parallel()
	relay := streamtest.StartRelay(t, streamtest.Behavior{})
	c := openClient(t, relay, Options{})
	requireSent := func(_ int64, err error) { assert.RequireNoError(t, err) }
	requireSent(c.SendExitStream(443, 1, 2))
	requireSent(c.SendExitCircuit())
	requireSent(c.SendGuardCircuit())
	requireSent(c.SendGuardConnection(netip.MustParseAddr("fe80::1%\"")))
	_, err := c.SendGuardConnection(netip.Addr{})
	assert.ExpectError(t, err, "zero netip.Addr")
	assert.RequireNoError(t, c.Close(t.Context()))
	relay.GetRecord().ExpectComplete(t, `{"type":"exit_stream","port":443,"bytes_read":1,"bytes_written":2}`, `{"type":"exit_circuit"}`,
		`{"type":"guard_circuit"}`, `{"type":"guard_connection","client":"fe80::1"}`)
}

func TestWarningIsReportedOncePerCauseAndIsNoRejection(t *testing.T) {
	t.Parallel()
	relay := streamtest.StartRelay(t, streamtest.Behavior{})
	clock := &testClock{}
	var warnings []Warning
	c := openClient(t, relay, Options{Now: clock.getTime, OnWarning: func(warning Warning) { warnings = append(warnings, warning) }})
	sendEvents(t, c, firstEvent)
	clock.stepBy(time.Second)
	sendEvents(t, c, firstEvent, `{"misspelled":1}`, `{"misspelled":2}`)
	assert.RequireNoError(t, c.Close(t.Context()))
	expected := []Warning{{Tick: startSecond + 1, EventIndex: 1, Cause: streamtest.WarningCause}}
	if !slices.Equal(warnings, expected) || c.rejectionToken != 0 {
		t.Errorf("the warnings are %+v, expected %+v and no rejection", warnings, expected)
	}
}

func TestWaitUntilCountingReturnsTheRelaysReason(t *testing.T) {
	t.Parallel()
	for _, isBatch := range []bool{false, true} {
		relay := streamtest.StartRelay(t, streamtest.Behavior{UncountedReason: "no round"})
		c := openClient(t, relay, Options{Batch: isBatch})
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		assert.ExpectError(t, c.WaitUntilCounting(ctx), "the relay is not counting: no round")
		cancel()
		relay.Start(streamtest.Behavior{})
		assert.RequireNoError(t, c.WaitUntilCounting(t.Context()))
	}
}

func TestCloseFailsOnlyIfAFrameSinceTheFirstEventIsUncounted(t *testing.T) {
	t.Parallel()
	for _, hasEarlyEvent := range []bool{false, true} {
		relay := streamtest.StartRelay(t, streamtest.Behavior{})
		clock := &testClock{}
		reasons := make(chan string, 2)
		c := openClient(t, relay, Options{Now: clock.getTime, OnUncounted: func(reason string) { reasons <- reason }})
		var expected error
		if hasEarlyEvent {
			sendEvents(t, c, firstEvent)
			expected = ErrUncounted
		}
		for _, reason := range []string{"", "the round is lost", ""} {
			relay.Start(streamtest.Behavior{UncountedReason: reason})
			clock.stepBy(time.Second)
			fireTimer(c)
			c.runLocked(func() {
				c.buffer.WaitUntil(t.Context(), func() bool { return len(c.delivery.(*producer).frames) == 1 })
			})
		}
		sendEvents(t, c, secondEvent)
		expectWrapped(t, c.Close(t.Context()), expected)
		if first, second := <-reasons, <-reasons; first != "the round is lost" || second != "" {
			t.Errorf("OnUncounted got %q and %q", first, second)
		}
	}
}

func TestReceivedEventsAreFreedAndStillAwaitTheirAcknowledgment(t *testing.T) {
	t.Parallel()
	relay := streamtest.StartRelay(t, streamtest.Behavior{WithholdsReplies: true})
	c := openClient(t, relay, Options{})
	sendEvents(t, c, largeEvent)
	result := startClose(t.Context(), c)
	c.runLocked(func() {
		c.buffer.WaitUntil(t.Context(), func() bool { return c.buffer.GetSize() < int64(len(largeEvent)) })
	})
	if c.isFinished() {
		t.Errorf("the client has finished with the status %+v, expected a pending event", c.GetStatus())
	}
	relay.Start(streamtest.Behavior{})
	assert.RequireNoError(t, <-result)
	relay.GetRecord().ExpectComplete(t, largeEvent)
}

func TestAcknowledgmentDoesNotConfirmAnEarlierRoundThatItsRelayHasSkipped(t *testing.T) {
	t.Parallel()
	for firstSequence, expected := range map[int64]error{0: nil, 1: ErrUncounted} {
		relay := streamtest.StartRelay(t, streamtest.Behavior{WithholdsReplies: true})
		clock := &testClock{}
		c := openClient(t, relay, Options{Now: clock.getTime})
		sendEvents(t, c, largeEvent)
		clock.stepBy(time.Second)
		fireTimer(c)
		c.runLocked(func() {
			c.buffer.WaitUntil(t.Context(), func() bool { return c.buffer.GetSize() < int64(len(largeEvent)) })
		})
		relay.Start(streamtest.Behavior{FirstSequence: firstSequence})
		expectWrapped(t, c.Close(t.Context()), expected)
	}
}

func TestCloseFailsEveryTimeWithoutTheLastAcknowledgment(t *testing.T) {
	t.Parallel()
	c := openClient(t, streamtest.StartRelay(t, streamtest.Behavior{WithholdsReplies: true}), Options{})
	err := closeWithTimeout(c)
	expectWrapped(t, err, context.DeadlineExceeded)
	assert.ExpectError(t, err, "connected but has not answered")
	expectWrapped(t, c.Close(t.Context()), ErrNoBye)
}

func TestOnlyARefusalWithoutRetryStopsTheClient(t *testing.T) {
	t.Parallel()
	relay := streamtest.StartRelay(t, streamtest.Behavior{Refusal: stream.Refused{Cause: "busy", Retry: true}})
	c := openClient(t, relay, Options{})
	relay.WaitUntil(func(record streamtest.Record) bool { return len(record.Hellos) > 1 })
	sendEvents(t, c, firstEvent)
	relay.Start(streamtest.Behavior{Refusal: stream.Refused{Cause: "unsupported version"}})
	expectWrapped(t, c.WaitUntilCounting(t.Context()), ErrRefused)
	_, err := c.Send([]byte(firstEvent))
	expectWrapped(t, err, ErrRefused)
	assert.ExpectError(t, c.Close(t.Context()), "unsupported version")
}

func TestOpenRejectsInvalidOptions(t *testing.T) {
	t.Parallel()
	for expected, options := range map[string]Options{
		"Retention": {Retention: time.Second}, "BufferBytes": {BufferBytes: 1}, "negative": {StopTimeout: -1}, "source name": {Source: "../a"},
		"exclude each other": {BlockTimeout: 1, Undated: true}, "Batch excludes": {Batch: true, Source: "a"}, "need Batch": {BatchID: "a"},
	} {
		_, err := Open(t.TempDir()+"/events.sock", options)
		assert.ExpectError(t, err, expected)
	}
}

func TestSendDoesNotAllocatePerEvent(t *testing.T) {
	c := openClient(t, streamtest.NewRelay(t), Options{})
	if count := testing.AllocsPerRun(10_000, func() { _, _ = c.SendExitStream(443, 1234, 567) }); count > 0 {
		t.Errorf("an event takes %v allocations, expected 0", count)
	}
}

// The test is not parallel, because the metric covers the process.
func TestGoroutineCountOfTheRuntimeDoesNotShowGuardConnections(t *testing.T) {
	const eventCount = 10_000
	c := openClient(t, streamtest.NewRelay(t), Options{})
	samples := []metrics.Sample{{Name: "/sched/goroutines-created:goroutines"}}
	metrics.Read(samples)
	initialCount := samples[0].Value.Uint64()
	for range eventCount {
		_, err := c.SendGuardConnection(netip.MustParseAddr("192.0.2.1"))
		assert.RequireNoError(t, err)
	}
	if metrics.Read(samples); samples[0].Value.Uint64()-initialCount > eventCount/2 {
		t.Errorf("%d events have started %d goroutines, expected none of their own", eventCount, samples[0].Value.Uint64()-initialCount)
	}
}
