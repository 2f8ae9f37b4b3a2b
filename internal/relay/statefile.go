package relay

import (
	"sync/atomic"
	"time"
)

// stateFile is the state of a file that is updated without the relay's mutex, so that a slow disk delays no tick and no request.
type stateFile struct {
	// version identifies the latest update. An earlier one that has not begun is skipped.
	version atomic.Int64
	// isCurrent is set once that update has succeeded. startedAt is zero unless it is running.
	isCurrent bool
	startedAt time.Time
}

// needsRetry reports whether the latest update has failed.
func (f *stateFile) needsRetry() bool { return !f.isCurrent && f.startedAt.IsZero() }

// prepareFileUpdate returns a function that writes data, or removes the file if data is nil. That function needs only fileMutex.
func (r *Relay) prepareFileUpdate(file *stateFile, name string, data []byte) (update func() error) {
	version := file.version.Add(1)
	file.isCurrent, file.startedAt = false, time.Time{}
	return func() error {
		r.fileMutex.Lock()
		defer r.fileMutex.Unlock()
		switch {
		case file.version.Load() != version:
			return nil
		case data == nil:
			return r.env.Store.Remove(name)
		}
		return r.env.Store.Write(name, data)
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
