package relay

import "time"

// storageRetryInterval is the time between two attempts to repeat the writes after a storage error.
const storageRetryInterval = 10 * time.Second

// storageState describes the writes that only serve a later restart. Counting goes on without them.
type storageState struct {
	// err is the latest error since every file was last written. retryAt is the uptime of the next attempt.
	err     error
	retryAt time.Duration
	// isLogged is set once the present series of errors is in the log.
	isLogged bool
}

// recordStorageOutcome reports whether an operation has succeeded. Its success says nothing about an earlier failure.
func (r *Relay) recordStorageOutcome(err error) bool {
	if err == nil {
		return true
	}
	if !r.storage.isLogged {
		r.env.Logger.Error("cannot store the relay's state", "error", err)
	}
	r.storage = storageState{err: err, retryAt: r.env.GetUptime() + storageRetryInterval, isLogged: true}
	return false
}

// retryWrites writes every file that a restart needs. Only that clears a storage error.
func (r *Relay) retryWrites() {
	if r.storage.err == nil || r.env.GetUptime() < r.storage.retryAt {
		return
	}
	r.storage.err = nil
	r.saveSchedule()
	r.saveSourceCount()
	if r.clock.Offset != 0 || len(r.clock.Corrections) > 0 {
		r.saveClock()
	}
	for _, round := range r.rounds {
		if round.report != nil && !round.file.isCurrent {
			round.file.isCurrent = r.recordStorageOutcome(r.prepareReportUpdate(round)())
		}
	}
	r.storage.isLogged = r.storage.err != nil
}
