package main

import (
	"os"
	"sync"
)

// batchProgress tracks whether a batch has sent all input that it was given. The zero value has not.
type batchProgress struct {
	mutex sync.Mutex
	// isIdle is set while the reader holds no unsent byte.
	isIdle, isStopped bool
	// pipe is the input that an idle reader waits for, or nil after the input's end.
	pipe *os.File
}

// setIdle reports whether the reader may continue.
func (p *batchProgress) setIdle(isIdle bool, pipe *os.File) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isIdle, p.pipe = isIdle, pipe
	return !p.isStopped
}

// waitForBytes is for a reader that holds no unsent byte, and reports whether it may read. It consumes nothing, so stopReading finds
// each byte either in pipe or with a reader that is not idle.
func (p *batchProgress) waitForBytes(pipe *os.File) bool {
	return p.setIdle(true, pipe) && p.setIdle(!pollInput(int(pipe.Fd()), -1), pipe)
}

// stopReading ends an idle reader, and reports whether any input remains unsent.
func (p *batchProgress) stopReading() (hasUnsentInput bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isStopped = true
	return !p.isIdle || p.pipe != nil && pollInput(int(p.pipe.Fd()), 0)
}
