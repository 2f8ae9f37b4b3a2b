package logfile

import (
	"errors"
	"testing"
	"time"
)

func TestHeartbeatMayPrecedeThePreviousOneOnlyAfterABackwardStep(t *testing.T) {
	for step, expectedErr := range map[time.Duration]error{0: errOldHeartbeat, -300 * time.Millisecond: nil} {
		var chain heartbeatChain
		first := clockReading{wall: time.UnixMilli(1_800_000_000_000), monotonic: time.Hour}
		second := clockReading{wall: first.wall.Add(100*time.Millisecond + step), monotonic: first.monotonic + 100*time.Millisecond}
		add := func(sequence int64, writtenAt time.Time, now clockReading) error {
			next := heartbeat{Sequence: &sequence, EventCount: new(int64(0)), Milliseconds: new(float64(writtenAt.UnixMilli()))}
			return chain.addHeartbeat(next, 1, first, now, 2*time.Second)
		}
		firstErr := add(0, first.wall, first)
		if err := add(1, first.wall.Add(-250*time.Millisecond), second); firstErr != nil || !errors.Is(err, expectedErr) {
			t.Errorf("step %v: errors are %v and %v, expected nil and %v", step, firstErr, err, expectedErr)
		}
	}
}
