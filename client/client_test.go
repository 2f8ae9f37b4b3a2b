package client

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/tick/ticktest"
)

func openClient(t testing.TB, relay *ticktest.Relay, options Options) *Client {
	c, err := Open(relay.SocketPath, options)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestConcurrentEventsCountOnceAcrossRelayRestarts(t *testing.T) {
	t.Parallel()
	relay := ticktest.StartRelay(t, ticktest.Behavior{OmitAcks: true})
	c := openClient(t, relay, Options{})
	ctx, stopSenders := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	sent := make([][]string, 4)
	for sender := range sent {
		senders.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				line := fmt.Sprintf(`{"sender":%d,"index":%d}`, sender, index)
				if _, err := c.Send([]byte(line)); err != nil {
					t.Error(err)
				}
				sent[sender] = append(sent[sender], line)
				time.Sleep(100 * time.Microsecond)
			}
		})
	}
	for range 2 {
		eventCount := len(relay.GetRecord().Events)
		relay.WaitUntil(func(r ticktest.Record) bool { return len(r.Events) > eventCount })
		relay.Stop()
		relay.Start()
	}
	relay.SetBehavior(ticktest.Behavior{})
	stopSenders()
	senders.Wait()
	if err := c.Close(t.Context()); err != nil {
		t.Fatal(err)
	}
	record, expected := relay.GetRecord(), slices.Concat(sent...)
	slices.Sort(record.Events)
	slices.Sort(expected)
	if !slices.Equal(record.Events, expected) || record.GapCount != 0 {
		t.Errorf("the relay applied %d events with %d gaps, expected the %d sent", len(record.Events), record.GapCount, len(expected))
	}
}

func TestWaitUntilCountingPollsTheRelay(t *testing.T) {
	t.Parallel()
	relay := ticktest.StartRelay(t, ticktest.Behavior{NotCountingReason: "not enrolled"})
	c := openClient(t, relay, Options{ConnectTimeout: time.Minute})
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if err := c.WaitUntilCounting(ended); err == nil || !strings.Contains(err.Error(), "not enrolled") {
		t.Errorf("error is %v, expected the relay's reason", err)
	}
	relay.SetBehavior(ticktest.Behavior{})
	if err := errors.Join(c.WaitUntilCounting(t.Context()), c.Close(t.Context())); err != nil {
		t.Error(err)
	}
}

func TestUnknownSourceWithoutEventsClosesAtOnce(t *testing.T) {
	relay := ticktest.StartRelay(t, ticktest.Behavior{})
	relay.Stop()
	c := openClient(t, relay, Options{ConnectTimeout: time.Minute})
	if reason := c.GetStatus().Reason; !strings.Contains(reason, relay.SocketPath) {
		t.Errorf("reason %q does not name the socket", reason)
	}
	if err := c.Close(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestOpenRejectsInvalidOptions(t *testing.T) {
	for name, options := range map[string]Options{
		"Retention": {Retention: time.Second}, "BufferBytes": {BufferBytes: 1}, "BlockTimeout": {BlockTimeout: -1},
	} {
		if _, err := Open("", options); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("error is %v, expected one that names %s", err, name)
		}
	}
}

func TestSendDoesNotAllocatePerEvent(t *testing.T) {
	runScript(t, Options{}, func(s *script) {
		s.stopRelay()
		address := netip.MustParseAddr("2001:db8::1")
		allocationCount := testing.AllocsPerRun(1000, func() {
			_, _ = s.client.SendExitStream(443, 1234, 567)
			_, _ = s.client.SendExitCircuit()
			_, _ = s.client.SendGuardConnection(address)
		})
		if allocationCount != 0 {
			s.Errorf("allocation count is %v, expected 0", allocationCount)
		}
	})
}

// BenchmarkSend measures events from SendExitStream to their acknowledgment, by buffer size.
func BenchmarkSend(b *testing.B) {
	for _, bufferBytes := range []int{64 << 20, DefaultBufferBytes, 1 << 30} {
		b.Run(fmt.Sprintf("buffer=%dMiB", bufferBytes>>20), func(b *testing.B) {
			relay := ticktest.StartRelay(b, ticktest.Behavior{IgnoreEvents: true})
			c := openClient(b, relay, Options{BufferBytes: bufferBytes, BlockTimeout: time.Minute})
			b.ReportAllocs()
			for range b.N {
				if _, err := c.SendExitStream(443, 1234, 567); err != nil {
					b.Fatal(err)
				}
			}
			if err := c.Close(b.Context()); err != nil {
				b.Fatal(err)
			}
		})
	}
}
