// Package parallel spreads a loop over the available cores.
package parallel

import (
	"runtime"
	"sync"
)

// minRangeLength keeps the cost of a goroutine and its scratch space small beside the work of a range.
const minRangeLength = 64

// ForRanges calls process for disjoint ranges [start, end) that cover [0, count), and waits for all calls.
func ForRanges(count int, process func(start, end int)) {
	rangeCount := min(runtime.GOMAXPROCS(0), count/minRangeLength)
	if rangeCount <= 1 {
		process(0, count)
		return
	}
	var group sync.WaitGroup
	for index := range rangeCount {
		group.Go(func() { process(index*count/rangeCount, (index+1)*count/rangeCount) })
	}
	group.Wait()
}
