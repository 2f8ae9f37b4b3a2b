package logfile

import (
	"context"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
)

// pollRecorder is a connection that records the second of each write.
type pollRecorder struct{ seconds []int }

func (r *pollRecorder) Write(data []byte) (int, error) {
	r.seconds = append(r.seconds, time.Now().Second())
	return len(data), nil
}

func TestPollsAreDeferredOnlyUntilTheRoundsLastSecond(t *testing.T) {
	log, err := os.Create(t.TempDir() + "/events.log")
	assert.RequireNoError(t, err)
	defer log.Close()
	follower, err := Open(log.Name(), time.Minute, func(err error) { t.Error(err) })
	assert.RequireNoError(t, err)
	defer follower.Close()
	synctest.Test(t, func(t *testing.T) {
		follower.stopped = make(chan struct{})
		follower.rotated = nil
		follower.SetRoundEnd(time.Now().Add(9 * time.Second).UnixMilli())
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			defer cancel()
			for range 21 {
				time.Sleep(time.Second / 2)
				_, _ = log.WriteString("\n") // A failure shows as a missing write.
			}
		}()
		var connection pollRecorder
		assert.ExpectError(t, follower.CopyTo(ctx, &connection), "canceled")
		if expected := []int{2, 5, 8, 9, 10}; !slices.Equal(connection.seconds, expected) {
			t.Errorf("the follower has written in the seconds %v, expected %v", connection.seconds, expected)
		}
	})
}
