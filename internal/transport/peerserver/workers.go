package peerserver

import (
	"sync"

	"github.com/kalvane/kalcount/internal/transport/wire"
)

// maxIdleWorkerCount bounds the goroutines that a workerPool keeps without a task.
const maxIdleWorkerCount = 32

// workerPool runs tasks on goroutines whose stacks have grown already. Tasks may block: while one is queued, a
// further worker is always about to start. The zero value is ready for use.
type workerPool struct {
	mutex sync.Mutex
	queue []func()
	// isWaking is set while a worker has been started or woken and has not looked at queue yet. Waking one at a time
	// lets the running workers drain a burst, where a goroutine per task would each need a stack.
	isWaking bool
	// idle holds the channel of each waiting worker, the most recent last.
	idle     []chan struct{}
	isClosed bool
}

// run calls task on another goroutine. It does not block.
func (p *workerPool) run(task func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queue = append(p.queue, task)
	p.wakeWorker()
}

// close ends the idle workers. Later tasks still run.
func (p *workerPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, wakeups := range p.idle {
		close(wakeups)
	}
	p.idle = nil
	p.isClosed = true
}

// wakeWorker provides a worker for the first queued task. The caller holds the mutex.
func (p *workerPool) wakeWorker() {
	if p.isWaking || len(p.queue) == 0 {
		return
	}
	p.isWaking = true
	if last := len(p.idle) - 1; last >= 0 {
		p.idle[last] <- struct{}{}
		p.idle = p.idle[:last]
	} else {
		go p.runWorker()
	}
}

func (p *workerPool) runWorker() {
	wire.GrowStack()
	wakeups := make(chan struct{}, 1)
	for isWoken := true; isWoken; _, isWoken = <-wakeups {
		if !p.drainQueue(wakeups) {
			return
		}
	}
}

// drainQueue runs tasks until none is queued, and reports whether it has added wakeups to the idle workers.
func (p *workerPool) drainQueue(wakeups chan struct{}) (isIdle bool) {
	p.mutex.Lock()
	p.isWaking = false
	for len(p.queue) > 0 {
		task := p.queue[0]
		p.queue[0], p.queue = nil, p.queue[1:]
		p.wakeWorker()
		p.mutex.Unlock()
		task()
		p.mutex.Lock()
	}
	isIdle = !p.isClosed && len(p.idle) < maxIdleWorkerCount
	if isIdle {
		p.idle = append(p.idle, wakeups)
	}
	p.mutex.Unlock()
	return isIdle
}
