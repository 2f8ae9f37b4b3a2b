package peerserver

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
)

// The bubble fails the test if a task is never started, or if a worker outlives close.
func TestWorkerPoolRunsTasksBehindBlockedAndExitedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := new(workerPool)
		for range 3 {
			var started sync.WaitGroup
			started.Add(4 * maxIdleWorkerCount)
			for range 4 * maxIdleWorkerCount {
				pool.run(runtime.Goexit)
				pool.run(func() {
					started.Done()
					started.Wait()
				})
			}
			started.Wait()
			synctest.Wait()
			if len(pool.idle) != maxIdleWorkerCount {
				t.Errorf("%d workers are idle, expected %d", len(pool.idle), maxIdleWorkerCount)
			}
		}
		pool.close()
		done := make(chan struct{})
		pool.run(func() { close(done) })
		<-done
	})
}
