package client

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/tick"
)

// startBatchJob returns once Open has given up waiting for the answer to its hello.
func startBatchJob(t *testing.T) *script {
	s := &script{T: t, isBatch: true}
	s.clockOffset.Store(int64(time.Until(time.Unix(100, 0))))
	var err error
	s.client, err = Open("", Options{
		Batch: true, ConnectTimeout: time.Millisecond,
		Now:  func() time.Time { return time.Now().Add(time.Duration(s.clockOffset.Load())) },
		Dial: s.dial,
	})
	assert.RequireNoError(t, err)
	t.Cleanup(s.client.Abort)
	return s
}

func TestJobWithoutEventsSaysGoodbyeToAPausedRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startBatchJob(t)
		s.expectHello(100, 99)
		s.expectError(<-s.startClose(), ErrNoBye)
		s.expectLines(`["goodbye"]`, "EOF")
	})
}

func TestWaitingJobEndsEachConnectionWithAGoodbye(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, counting := startBatchJob(t), make(chan error, 1)
		go func() { counting <- s.client.WaitUntilCounting(t.Context()) }()
		probeSource := s.expectHello(100, 99)
		s.writeReply(tick.Welcome{Next: 100, Reason: "no round"})
		s.expectLines(`["goodbye"]`)
		for range 8 {
			s.writeReply(tick.Bye{Reason: "no round"})
			s.expectLines("EOF")
			time.Sleep(reconnectInterval)
			if lines := s.takeLines(); len(lines) != 2 || !strings.Contains(lines[0], probeSource) || lines[1] != `["goodbye"]` {
				t.Fatalf("received %q, expected a hello of the same source and a goodbye", lines)
			}
			s.writeReply(tick.Welcome{Next: 100, Reason: "no round"})
		}
		s.writeReply(tick.Bye{Reason: "no round"})
		time.Sleep(reconnectInterval)
		s.takeLines()
		s.writeReply(tick.Welcome{Next: 100, Counting: true})
		if len(counting) > 0 {
			t.Fatal("WaitUntilCounting has returned before the relay knows the source of the events")
		}
		s.acceptGoodbye(102)
		s.expectError(<-counting, nil)
		s.sendEvent("a", 102)
		closed := s.startClose()
		if lines := s.takeLines(); !slices.Equal(lines, []string{`["tick",102]`, "a", `["goodbye"]`}) {
			t.Fatalf("received %q", lines)
		}
		s.writeReply(tick.Bye{Counted: true})
		s.expectError(<-closed, nil)
	})
}
