package relay

import (
	"fmt"
	"slices"
	"time"
)

const (
	// storageRetryInterval is the time between two attempts to repeat the writes after a storage error.
	storageRetryInterval = 10 * time.Second
	// scheduleSizeFactor gives the schedule's capacity from a descriptor's size. It usually has up to three, and some smaller fields.
	scheduleSizeFactor = 4
	// These exceed the usual size of a stored report's progress, and of a keeper's part of its enrollment and signatures.
	progressSize, overheadPerKeeper = 20 << 10, 1536
)

// storageState describes the writes that only serve a later restart. Counting goes on without them.
type storageState struct {
	// err is the latest error since every file was last written. retryAt is the uptime of the next attempt.
	err     error
	retryAt time.Duration
	// isRetrying is set from the start of an attempt until its first error or its end.
	isRetrying bool
}

// runFileOperation calls operation without the mutex, and then finish with it. In New and Shutdown it calls both at once.
func (r *Relay) runFileOperation(operation, finish func()) {
	if !r.isRunning {
		operation()
		finish()
		return
	}
	r.env.Go(func() {
		operation()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		finish()
		r.env.Wake()
	})
}

// recordStorageOutcome reports whether an operation has succeeded. Its success says nothing about an earlier failure.
func (r *Relay) recordStorageOutcome(err error) bool {
	if err == nil {
		return true
	}
	if r.storage.err == nil {
		r.env.Logger.Error("cannot store the relay's state", "error", err)
	}
	r.storage = storageState{err: err, retryAt: r.env.GetUptime() + storageRetryInterval}
	return false
}

func (r *Relay) listStateFiles() []*stateFile {
	return []*stateFile{&r.schedule.file, &r.chains.file, &r.consents.file, &r.reportFile}
}

// reserveSpace sizes the files for the held rounds, so that none needs new blocks when all relays report.
func (r *Relay) reserveSpace() {
	for _, round := range r.rounds {
		r.schedule.file.capacity = scheduleSizeFactor * len(round.Signed.Body)
		size := len(round.Signed.Body) + round.GetShape(round.Roles).GetByteCount() + progressSize + len(round.Network.Keepers)*overheadPerKeeper
		if size > r.reportFile.capacity {
			r.reportFile.capacity = size
			r.startWrite(&r.reportFile)
		}
	}
}

// findStorageError also reports a write that has stalled.
func (r *Relay) findStorageError() error {
	uptime := r.env.GetUptime()
	if slices.ContainsFunc(r.listStateFiles(), func(file *stateFile) bool { return file.isStalled(uptime) }) {
		return fmt.Errorf("a write has not returned for %s", storageStallTimeout)
	}
	return r.storage.err
}

// retryWrites writes every file that a restart needs. Only the success of all those writes clears a storage error.
func (r *Relay) retryWrites() {
	if r.storage.isRetrying && !r.declaration.isBusy && !slices.ContainsFunc(r.listStateFiles(), func(file *stateFile) bool { return file.isStale }) {
		r.storage = storageState{}
	}
	if r.storage.err == nil || r.storage.isRetrying || r.env.GetUptime() < r.storage.retryAt {
		return
	}
	r.storage.isRetrying = true
	r.saveSchedule()
	r.saveDeclaration()
	for _, file := range r.listStateFiles() {
		if file.needsRetry() {
			r.startWrite(file)
		}
	}
}

// adviseOnStorage says what an operator can do about a storage error.
func (r *Relay) adviseOnStorage() string {
	if file := &r.consents.file; file.needsRetry() || file.isStalled(r.env.GetUptime()) {
		return "Free space or repair the disk: this relay cannot store its consent, which a round's result may need."
	}
	return "Free space or repair the disk. Until then, a restart costs the round."
}
