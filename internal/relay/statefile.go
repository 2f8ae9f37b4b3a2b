package relay

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
)

// storageStallTimeout is the time after which a write that has not returned is treated like one that has failed.
const storageStallTimeout = 30 * time.Second

// stateFile is a file that is written without the relay's mutex, so that a slow disk delays no frame and no request.
type stateFile struct {
	name string
	// capacity is the size of the content for which the file reserves space.
	capacity int
	// snapshot is called with the mutex held. afterWrite, unless it is nil, gets the outcome of writing content, with only fileMutex held.
	snapshot func() (content any, afterWrite func(error))
	// finishWrite, unless it is nil, is called with the mutex held once the latest write has succeeded or failed.
	finishWrite func()

	// version identifies the latest write. An earlier one that has not begun is skipped.
	version atomic.Int64
	// isStale is set until that write has succeeded. startedAt is zero unless it is running.
	isStale   bool
	startedAt time.Time
	// busySince is the uptime since which a write has been running, this one or those that it has superseded.
	busySince time.Duration
}

// needsRetry reports whether the latest write has failed.
func (f *stateFile) needsRetry() bool { return f.isStale && f.startedAt.IsZero() }

// isStalled reports whether writes of the file have been running for storageStallTimeout.
func (f *stateFile) isStalled(uptime time.Duration) bool {
	return !f.startedAt.IsZero() && uptime-f.busySince >= storageStallTimeout
}

// startWrite writes the file in a task.
func (r *Relay) startWrite(file *stateFile) {
	version := file.version.Add(1)
	write := r.prepareWrite(file)
	if file.startedAt.IsZero() {
		file.busySince = r.env.GetUptime()
	}
	file.isStale = true
	file.startedAt = r.env.Now()
	r.env.Go(func() {
		err := r.runWrite(file, version, write)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if file.version.Load() == version {
			r.endWrite(file, err)
		}
	})
}

// writeFile is startWrite for Shutdown, which must wait.
func (r *Relay) writeFile(file *stateFile) error {
	err := r.runWrite(file, file.version.Add(1), r.prepareWrite(file))
	r.endWrite(file, err)
	return err
}

// prepareWrite copies the file's content. The function that it returns needs only fileMutex.
func (r *Relay) prepareWrite(file *stateFile) (write func() error) {
	content, afterWrite := file.snapshot()
	var buffer bytes.Buffer
	// A buffer that grows would allocate a report three times, just when all relays of a machine seal theirs.
	if records, isReportList := content.([]*roundRecord); isReportList {
		buffer.Grow(len(records) * file.capacity)
	}
	codec.EncodeTo(&buffer, content)
	capacity := file.capacity
	return func() error {
		err := r.env.Store.Update(file.name, buffer.Bytes(), capacity)
		if afterWrite != nil {
			afterWrite(err)
		}
		return err
	}
}

func (r *Relay) runWrite(file *stateFile, version int64, write func() error) error {
	r.fileMutex.Lock()
	defer r.fileMutex.Unlock()
	if file.version.Load() != version {
		return nil
	}
	return write()
}

func (r *Relay) endWrite(file *stateFile, err error) {
	file.isStale = !r.recordStorageOutcome(err)
	file.startedAt = time.Time{}
	if file.finishWrite != nil {
		file.finishWrite()
	}
	r.env.Wake()
}
