package relay

import (
	"sync/atomic"
	"time"
)

// storageStallTimeout is the time after which a write that has not returned is treated like one that has failed.
const storageStallTimeout = 30 * time.Second

// stateFile is the state of a file that is updated without the relay's mutex, so that a slow disk delays no frame and no request.
type stateFile struct {
	// version identifies the latest update. An earlier one that has not begun is skipped.
	version atomic.Int64
	// isCurrent is set once that update has succeeded. startedAt is zero unless it is running.
	isCurrent bool
	startedAt time.Time
	// busySince is the uptime since which an update has been running, this one or those that it has superseded.
	busySince time.Duration
}

// needsRetry reports whether the latest update has failed.
func (f *stateFile) needsRetry() bool { return !f.isCurrent && f.startedAt.IsZero() }

// isStalled reports whether updates of the file have been running for storageStallTimeout.
func (f *stateFile) isStalled(uptime time.Duration) bool {
	return !f.startedAt.IsZero() && uptime-f.busySince >= storageStallTimeout
}

// prepareFileUpdate returns a function that calls write, unless a later update has been prepared. It needs only fileMutex.
func (r *Relay) prepareFileUpdate(file *stateFile, write func() error) (update func() error) {
	version := file.version.Add(1)
	if file.startedAt.IsZero() {
		file.busySince = r.env.GetUptime()
	}
	file.isCurrent, file.startedAt = false, time.Time{}
	return func() error {
		r.fileMutex.Lock()
		defer r.fileMutex.Unlock()
		if file.version.Load() != version {
			return nil
		}
		return write()
	}
}

// startFileUpdate runs the file's latest update in a task. Unless another supersedes it, it then calls done with the mutex held.
func (r *Relay) startFileUpdate(file *stateFile, update func() error, done func()) {
	version := file.version.Load()
	file.startedAt = r.env.Now()
	r.env.Go(func() {
		err := update()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if file.version.Load() == version {
			file.isCurrent, file.startedAt = r.recordStorageOutcome(err), time.Time{}
			done()
			r.env.Wake()
		}
	})
}
