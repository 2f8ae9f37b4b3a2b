package confine

import (
	"os"
	"runtime"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// eraseThreads ends the idle threads, and overwrites the signal frame of every thread.
func eraseThreads() {
	// The runtime takes every idle thread for so many locked goroutines. A thread ends with the goroutine that has locked it,
	// except for the main thread, which is parked for good.
	threadCount, _ := runtime.ThreadCreateProfile(nil)
	var locked, ended sync.WaitGroup
	locked.Add(threadCount)
	for range threadCount {
		ended.Go(func() {
			runtime.LockOSThread()
			eraseRegisters()
			overwriteSignalFrame(unix.Gettid())
			locked.Done()
			locked.Wait()
		})
	}
	ended.Wait()
	tasks, _ := os.ReadDir("/proc/self/task") // A chroot may have no /proc.
	for _, task := range tasks {
		if threadID, err := strconv.Atoi(task.Name()); err == nil {
			overwriteSignalFrame(threadID)
		}
	}
}

// overwriteSignalFrame has the kernel save a thread's current registers in place of those of its previous signal. The runtime
// ignores SIGURG.
func overwriteSignalFrame(threadID int) {
	_ = unix.Tgkill(unix.Getpid(), threadID, unix.SIGURG) // The thread may have ended.
}
