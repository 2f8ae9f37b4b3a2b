package web

import (
	"sync"
	"syscall"
	"time"
)

const (
	// cpuDivisor limits sustained work to 1/cpuDivisor of one core.
	cpuDivisor = 4
	// cpuBurst is the work that needs no wait after an idle period. It covers the summaries of ten years.
	cpuBurst = 3 * time.Second
	// requestCost and byteCost estimate the work in net/http and the kernel, which the handler cannot time.
	requestCost = 50 * time.Microsecond
	byteCost    = time.Nanosecond
)

// cpuBudget is a token bucket of processing time that is charged after the work, when its duration is known.
type cpuBudget struct {
	// readCPUTime returns the CPU time that the process has used.
	readCPUTime func() time.Duration

	mutex sync.Mutex
	// refillTime is the instant at which the bucket is full again.
	refillTime time.Time
}

func readProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// startWork returns the function that ends the work and charges it. The charge is its duration, but at most the CPU time of the whole
// process meanwhile, so a pause of the process or a stalled disk blocks no later request.
func (b *cpuBudget) startWork() (endWork func()) {
	start := time.Now()
	startCPUTime := b.readCPUTime()
	return func() { b.charge(start, min(time.Since(start), b.readCPUTime()-startCPUTime)+requestCost) }
}

// charge records work that began at start.
func (b *cpuBudget) charge(start time.Time, work time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.refillTime.Before(start) {
		b.refillTime = start
	}
	b.refillTime = b.refillTime.Add(work * cpuDivisor)
}

// getDelay returns how long new work has to wait. It is zero or negative while the bucket has tokens.
func (b *cpuBudget) getDelay(now time.Time) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.refillTime.Add(-cpuBurst * cpuDivisor).Sub(now)
}
