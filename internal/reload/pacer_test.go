package reload

import (
	"testing"
	"time"
)

func TestPollsOfASiblingYieldOnASlowLink(t *testing.T) {
	var pacer pollPacer
	for index, poll := range []struct {
		duration    time.Duration
		isReachable bool
		expected    time.Duration
	}{
		{200 * time.Millisecond, true, 0},
		{200 * time.Millisecond, true, 0},
		{time.Second, true, 0},
		{time.Second, true, 4 * time.Second},
		{time.Minute, true, 4 * time.Second},
		{time.Minute, true, maxPollDelay},
		{time.Minute, false, 0},
		{time.Minute, true, 0},
	} {
		if actual := pacer.computeDelay(poll.duration, poll.isReachable); actual != poll.expected {
			t.Errorf("poll %d is followed by a delay of %s, expected %s", index, actual, poll.expected)
		}
	}
}
