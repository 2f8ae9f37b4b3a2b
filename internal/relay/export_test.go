package relay

import "time"

// CountBatchIDs returns the size of the first round's set of batch IDs, as an image of the memory shows it.
func (r *Relay) CountBatchIDs() int { return len(r.rounds[0].Batches.decisions) }

// IsMutexHeldByCaller reports whether the mutex stays locked for far longer than another goroutine of a test holds it.
func (r *Relay) IsMutexHeldByCaller() bool {
	for range 5000 {
		if r.mutex.TryLock() {
			r.mutex.Unlock()
			return false
		}
		time.Sleep(time.Millisecond)
	}
	return true
}
