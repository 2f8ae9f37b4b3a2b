package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
)

func TestRetrySpacesAttempts(t *testing.T) {
	const maxDelay = time.Minute
	var retry node.Retry
	runtime, start := new(nodetest.Runtime), nodetest.RoundID.Time()
	var delay time.Duration
	for now := start; now.Sub(start) < time.Hour; now = now.Add(delay) {
		runtime.SetTime(now)
		alarm := node.NewAlarm(now, time.Hour)
		if !retry.Begin(alarm) || retry.Begin(alarm) {
			t.Fatalf("expected exactly one attempt after %s", now.Sub(start))
		}
		retry.End(runtime, nodetest.ErrUnreachable, maxDelay)
		isImmediate := retry.Begin(alarm)
		delay = alarm.Next.Sub(now)
		if isImmediate || delay > min(max(time.Second, now.Sub(start)/20), maxDelay) {
			t.Fatalf("after an outage of %s, isImmediate is %t and the delay is %s", now.Sub(start), isImmediate, delay)
		}
	}
	if delay < maxDelay/2 {
		t.Errorf("delay is %s after an hour, expected at least %s", delay, maxDelay/2)
	}
	if !retry.Begin(node.NewAlarm(start, time.Hour)) {
		t.Error("the delay outlasts a backward clock step")
	}
	retry.End(runtime, nil, maxDelay)
	if !retry.Begin(node.NewAlarm(runtime.Now(), time.Hour)) {
		t.Error("an attempt is delayed after a success")
	}
}

func TestRetireOlder(t *testing.T) {
	files := []node.Approved[int]{{Digest: codec.Digest{1}}, {Digest: codec.Digest{2}}, {Digest: codec.Digest{3}}}
	for inUse, expected := range map[byte][]codec.Digest{1: {{1}, {2}, {3}}, 2: {{2}, {3}}, 3: {{3}}, 9: {{9}, {1}, {2}, {3}}} {
		if actual := node.ListDigests(node.RetireOlder(files, node.Approved[int]{Digest: codec.Digest{inUse}})); !slices.Equal(actual, expected) {
			t.Errorf("with file %d in use, the approved files are %v", inUse, actual)
		}
	}
}
