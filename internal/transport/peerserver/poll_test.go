package peerserver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/node"
)

func TestPollScheduleIsComputedOncePerMaxAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var interval time.Duration
		server := &Server{getPollSchedule: func() node.PollSchedule {
			interval += time.Second
			return node.PollSchedule{Interval: interval}
		}}
		server.pollSchedule.Store(new(datedPollSchedule))
		for _, expected := range []time.Duration{time.Second, time.Second, 2 * time.Second, 2 * time.Second} {
			server.updatePollSchedule()
			if actual := server.pollSchedule.Load().Interval; actual != expected {
				t.Errorf("interval is %s, expected %s", actual, expected)
			}
			time.Sleep(maxPollScheduleAge / 2)
		}
	})
}
