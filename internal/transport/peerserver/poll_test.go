package peerserver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/node"
)

func TestPollSkipsBurstsButNotTheLastRevision(t *testing.T) {
	schedule := node.PollSchedule{Interval: 300 * time.Second, TimeToBurst: 1000 * time.Second, TimeToLastPoll: 910 * time.Second, LastPollWindow: time.Minute}
	for name, test := range map[string]struct{ ageSeconds, relayCount, minSeconds, maxSeconds int }{
		"long before the burst":        {0, 100_000, 225, 300},
		"before the last poll":         {800, 100_000, 110, 170},
		"too many relays for the poll": {800, 200_000, 375, 500},
		"after the last poll":          {920, 100_000, 285, 380},
		"after the burst":              {1001, 100_000, 225, 300},
	} {
		for range 100 {
			delay := drawPollDelay(schedule, time.Duration(test.ageSeconds)*time.Second, test.relayCount).Seconds()
			if delay < float64(test.minSeconds) || delay > float64(test.maxSeconds) {
				t.Fatalf("%s: delay is %.1f s, expected %d to %d", name, delay, test.minSeconds, test.maxSeconds)
			}
		}
	}
}

func TestPollScheduleIsComputedOncePerMaxAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var interval time.Duration
		server := &Server{getPollSchedule: func() node.PollSchedule {
			interval += time.Second
			return node.PollSchedule{Interval: interval}
		}}
		for _, expected := range []time.Duration{time.Second, time.Second, 2 * time.Second, 2 * time.Second} {
			server.updatePollSchedule()
			if actual := server.pollSchedule.Interval; actual != expected {
				t.Errorf("interval is %s, expected %s", actual, expected)
			}
			time.Sleep(maxPollScheduleAge / 2)
		}
	})
}
