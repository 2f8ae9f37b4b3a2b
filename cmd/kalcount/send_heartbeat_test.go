package main

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

func TestStallOfAPipeLastsUntilAnEarlyHeartbeatIsDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, startedAt := openRecordedPipe(t), time.Now()
		time.Sleep(1005 * time.Millisecond)
		r.pipe.markCaughtUp()
		if delay, expected := r.pipe.drainedAt.Sub(startedAt), 1100*time.Millisecond; delay != expected {
			t.Errorf("the pipe was last drained after %v, expected %v", delay, expected)
		}
		expected := tick.Stall{First: startedAt.Unix(), Last: startedAt.Unix() + 1, Milliseconds: 1100, IsUndated: true}
		if stall, _ := r.checkLines(); stall != expected {
			t.Errorf("stall is %+v, expected %+v", stall, expected)
		}
	})
}
