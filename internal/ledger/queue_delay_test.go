package ledger

import (
	"testing"
	"time"
)

func TestQueueDelayNeedsTwoSlowPolls(t *testing.T) {
	const path, slow = 150 * time.Millisecond, 1150 * time.Millisecond
	var meter queueDelayMeter
	var delay time.Duration
	for index, step := range []struct{ duration, expected time.Duration }{
		{4 * path, 0}, {path, 0}, {path, 0}, {time.Minute, 0}, {path, 0}, {slow, 0}, {2 * slow, time.Second}, {path, 750 * time.Millisecond},
	} {
		if delay = meter.recordPoll(step.duration, delay); delay != step.expected {
			t.Errorf("the delay after poll %d is %s, expected %s", index, delay, step.expected)
		}
	}
}

func TestLongerPathIsNoLastingQueueDelay(t *testing.T) {
	var meter queueDelayMeter
	delay := meter.recordPoll(time.Millisecond, 0)
	for range 4 * baselinePollCount {
		delay = meter.recordPoll(time.Second, delay)
	}
	if delay > time.Millisecond {
		t.Errorf("the delay is %s, expected at most 1 ms", delay)
	}
}
