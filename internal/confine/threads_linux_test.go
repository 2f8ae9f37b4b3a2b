package confine

import (
	"runtime"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

// createIdleThreads returns the IDs of threadCount threads that have run a goroutine.
func createIdleThreads(threadCount int) []int {
	threadIDs := make([]int, threadCount)
	var locked, ended sync.WaitGroup
	locked.Add(threadCount)
	for index := range threadIDs {
		ended.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			threadIDs[index] = unix.Gettid()
			locked.Done()
			locked.Wait()
		})
	}
	ended.Wait()
	return threadIDs
}

// An idle thread keeps the last bytes that it has copied in its vector registers.
func TestEraseGarbageEndsIdleThreads(t *testing.T) {
	if !hasSetting(registerSetting) {
		repeatWithSetting(t, registerSetting)
		return
	}
	const threadCount = 100
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	threadIDs := createIdleThreads(threadCount)
	EraseGarbage()
	// The runtime reuses idle threads before it creates one. A few were not idle yet.
	laterIDs := createIdleThreads(threadCount)
	threadIDs = slices.DeleteFunc(threadIDs, func(threadID int) bool { return !slices.Contains(laterIDs, threadID) })
	if len(threadIDs) > threadCount/2 {
		t.Errorf("%d of %d idle threads have outlived EraseGarbage", len(threadIDs), threadCount)
	}
}
