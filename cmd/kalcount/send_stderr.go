package main

import (
	"io"
	"sync"
	"time"
)

// maxQueuedBytes holds the rejections of about 100,000 lines.
const maxQueuedBytes = 16 << 20

const maxFlushDelay = time.Second

// queuedWriter never blocks or fails, so that the reader of standard error cannot stall a source.
type queuedWriter struct {
	output io.Writer

	mutex      sync.Mutex
	queue      []byte
	hasOmitted bool
	// drained is closed when the queue has been written. It is nil while nothing is being written.
	drained chan struct{}
}

func (w *queuedWriter) Write(message []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.queue) < maxQueuedBytes {
		w.queue = append(w.queue, message...)
	} else if !w.hasOmitted {
		w.queue = append(w.queue, "messages were omitted while standard error was blocked\n"...)
		w.hasOmitted = true
	}
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drainQueue()
	}
	return len(message), nil
}

func (w *queuedWriter) drainQueue() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.queue) > 0 {
		data := w.queue
		w.queue = nil
		w.hasOmitted = false
		w.mutex.Unlock()
		_, _ = w.output.Write(data) // There is nowhere to report an error.
		w.mutex.Lock()
	}
	close(w.drained)
	w.drained = nil
}

// flush waits until the queue has been written.
func (w *queuedWriter) flush() { w.flushUntil(nil) }

// flushBriefly is flush, except that it waits at most maxFlushDelay.
func (w *queuedWriter) flushBriefly() { w.flushUntil(time.After(maxFlushDelay)) }

func (w *queuedWriter) flushUntil(timeout <-chan time.Time) {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-timeout:
		}
	}
}
