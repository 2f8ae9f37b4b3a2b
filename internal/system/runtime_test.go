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
		ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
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
		if expected := []int64{0, 0, 200, 500, 1000}; !slices.Equal(offsets, expected) {
			t.Errorf("steps ran at %v ms, expected %v", offsets, expected)
		}
	})
}

func TestRuntimePacesStepsAfterABurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runtime := NewRuntime(nil, nil)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var uptimes []time.Duration
		runtime.RunSteps(ctx, machineFunc(func() time.Time {
			if uptimes = append(uptimes, runtime.GetUptime()); len(uptimes) == stepBurstLength+3 {
				cancel()
			}
			runtime.Wake()
			return runtime.Now().Add(time.Hour)
		}), runtime.Now)
		if expected := []time.Duration{0, stepInterval, 2 * stepInterval}; !slices.Equal(uptimes[stepBurstLength:], expected) {
			t.Errorf("the steps after the burst ran at %v, expected %v", uptimes[stepBurstLength:], expected)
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
