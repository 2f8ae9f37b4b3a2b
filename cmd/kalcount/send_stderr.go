package main

import (
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// maxQueuedBytes holds the rejections of about 100,000 lines.
const maxQueuedBytes = 16 << 20

// A reader that takes fewer than stderrWriteBytes in maxFlushDelay is blocked.
const stderrWriteBytes, maxFlushDelay = 1 << 10, time.Second

// queuedWriter never blocks or fails, so that the reader of standard error cannot stall a source.
type queuedWriter struct {
	output io.Writer

	mutex      sync.Mutex
	queue      []byte
	hasOmitted bool
	// drained is closed when the queue has been written. It is nil while nothing is being written.
	drained chan struct{}
	// hasProgressed is set after each write.
	hasProgressed atomic.Bool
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
		for block := range slices.Chunk(data, stderrWriteBytes) {
			_, _ = w.output.Write(block) // There is nowhere to report an error.
			w.hasProgressed.Store(true)
		}
		w.mutex.Lock()
	}
	close(w.drained)
	w.drained = nil
}

// flush waits until the queue has been written.
func (w *queuedWriter) flush() { w.flushUntil(nil) }

// flushBriefly is flush, except that it gives up a blocked reader.
func (w *queuedWriter) flushBriefly() {
	for hasProgressed := true; hasProgressed; hasProgressed = w.hasProgressed.Swap(false) {
		w.flushUntil(time.After(maxFlushDelay))
	}
}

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
