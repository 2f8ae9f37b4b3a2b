package confine

import (
	"bytes"
	"crypto/rand"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/internal/assert"
)

// createIdleThreads returns the IDs of threadCount threads that have called process.
func createIdleThreads(threadCount int, process func(index int)) []int {
	threadIDs := make([]int, threadCount)
	var locked, ended sync.WaitGroup
	locked.Add(threadCount)
	for index := range threadIDs {
		ended.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			threadIDs[index] = unix.Gettid()
			process(index)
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
	threadIDs := createIdleThreads(threadCount, func(int) {})
	EraseGarbage()
	// The runtime reuses idle threads before it creates one. A few were not idle yet.
	laterIDs := createIdleThreads(threadCount, func(int) {})
	threadIDs = slices.DeleteFunc(threadIDs, func(threadID int) bool { return !slices.Contains(laterIDs, threadID) })
	if len(threadIDs) > threadCount/2 {
		t.Errorf("%d of %d idle threads have outlived EraseGarbage", len(threadIDs), threadCount)
	}
}

// signalStack is stack_t.
type signalStack struct {
	address uintptr
	flags   int32
	size    uintptr
}

func TestEraseGarbageOverwritesSignalFrames(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("the positive control depends on the registers that memmove uses on amd64")
	}
	if !hasSetting(registerSetting) {
		repeatWithSetting(t, registerSetting)
		return
	}
	const threadCount = 100
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	secret, copies := bytes.Repeat([]byte(rand.Text()[:16]), 16), make([]byte, threadCount*256)
	stacks := make([]signalStack, threadCount)
	createIdleThreads(threadCount, func(index int) {
		_, _, _ = unix.RawSyscall(unix.SYS_SIGALTSTACK, 0, uintptr(unsafe.Pointer(&stacks[index])), 0)
		copy(copies[index*len(secret):], secret)
		overwriteSignalFrame(unix.Gettid())
	})
	memory, err := os.Open("/proc/self/mem")
	assert.RequireNoError(t, err)
	defer memory.Close()
	countFrames := func() (count int) {
		for _, stack := range stacks {
			data := make([]byte, stack.size)
			// The stack of an ended thread may be unmapped.
			if _, err := memory.ReadAt(data, int64(stack.address)); err == nil && bytes.Contains(data, secret[:16]) {
				count++
			}
			Erase(data)
		}
		return count
	}
	if count := countFrames(); count <= threadCount/2 {
		t.Fatalf("positive control: only %d of %d signal stacks have the secret", count, threadCount)
	}
	EraseGarbage()
	// The threads that were not idle, such as this one, still have it in their registers.
	if count := countFrames(); count > threadCount/2 {
		t.Errorf("%d of %d signal stacks have the secret after EraseGarbage", count, threadCount)
	}
}
