package system

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type machineFunc func() time.Time

func (step machineFunc) Step() time.Time { return step() }

func TestRuntimeStepsWhenDueWhenWokenAndEverySecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runtime, start := NewRuntime(nil, nil), time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		time.AfterFunc(500*time.Millisecond, runtime.Wake)
		var offsets []int64
		runtime.RunSteps(ctx, machineFunc(func() time.Time {
			offsets = append(offsets, time.Since(start).Milliseconds())
			if len(offsets) == 1 {
				runtime.Wake()
				runtime.Wake()
				runtime.Wake()
			}
			if len(offsets) <= 2 {
				return start.Add(200 * time.Millisecond)
			}
			return start.Add(time.Hour)
		}), runtime.Now)
		if expected := []int64{0, 0, 200, 500, 1500}; !slices.Equal(offsets, expected) {
			t.Errorf("steps ran at %v ms, expected %v", offsets, expected)
		}
	})
}

func TestRuntimeClockHasNoMonotonicReading(t *testing.T) {
	if now := NewRuntime(nil, nil).Now(); now.String() != now.Round(0).String() {
		t.Errorf("Now returned %v", now)
	}
}

func TestTaskGroupWaitsForRunningTasksAndDropsLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var group taskGroup
		var finishedCount atomic.Int32
		finish := func() { finishedCount.Add(1) }
		group.start(func() {
			time.Sleep(time.Second)
			group.start(finish)
			group.run(finish)
			finish()
		})
		_ = group.stop()
		synctest.Wait()
		if count := finishedCount.Load(); count != 1 {
			t.Errorf("%d tasks finished, expected 1", count)
		}
	})
}
