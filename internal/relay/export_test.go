package relay

import "time"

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
