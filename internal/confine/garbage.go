package confine

import (
	"context"
	"runtime"
	"sync"
	"time"
)

// maxGarbageAge bounds the time for which a process that handles events keeps an unreachable object.
const maxGarbageAge = 3 * time.Second

// EraseGarbageRegularly overwrites unreachable objects until ctx ends, in a process that has called RestartForHeap. Their contents,
// and their number too, can depend on events.
func EraseGarbageRegularly(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		// The middle of a second is far from a heartbeat and from a round's end.
		case <-time.After(maxGarbageAge - time.Duration(time.Now().Add(time.Second/2).Nanosecond())):
			collectGarbage()
		}
	}
}

// EraseGarbage overwrites every unreachable object of the heap, if CanEraseHeap holds. After RestartForRegisters it also
// discards the registers of idle threads.
func EraseGarbage() {
	if CanEraseHeap() {
		// A sync.Pool releases an idle object at the second collection.
		runtime.GC()
		runtime.GC()
	}
	if hasSetting(registerSetting) {
		endIdleThreads()
	}
}

// endIdleThreads occupies as many threads at once as the process has, for which the runtime takes every idle one. A thread
// ends with the goroutine that has locked it, except for the main thread, which is parked for good.
func endIdleThreads() {
	threadCount, _ := runtime.ThreadCreateProfile(nil)
	var locked, ended sync.WaitGroup
	locked.Add(threadCount)
	for range threadCount {
		ended.Go(func() {
			runtime.LockOSThread()
			eraseRegisters()
			locked.Done()
			locked.Wait()
		})
	}
	ended.Wait()
}
