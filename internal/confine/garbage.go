package confine

import (
	"context"
	"runtime"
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
// discards the registers of idle threads, and overwrites those that a signal has saved.
func EraseGarbage() {
	if CanEraseHeap() {
		// A sync.Pool releases an idle object at the second collection.
		runtime.GC()
		runtime.GC()
	}
	if hasSetting(registerSetting) {
		eraseThreads()
	}
}
