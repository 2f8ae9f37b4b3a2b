package node_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
)

func TestRetrySpacesAttempts(t *testing.T) {
	const maxDelay = time.Minute
	var retry node.Retry
	runtime := new(nodetest.Runtime)
	start := nodetest.RoundID.Time()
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
