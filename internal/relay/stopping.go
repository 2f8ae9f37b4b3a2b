package relay

import (
	"slices"
	"time"
)

const (
	// maxStopTimeout limits the stop_timeout_ms of a hello.
	maxStopTimeout = time.Minute
	// signalSpread is the time within which a service manager signals the processes that it stops together.
	signalSpread = 500 * time.Millisecond
)

// HasStoppingSource reports whether a relay that was told to stop at signaledAt should still wait for a source, which may have been
// told too and needs time to end its stream. A source with a later heartbeat goes on, and reconnects after the restart.
func (r *Relay) HasStoppingSource(signaledAt time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	elapsed := r.env.Now().Sub(signaledAt).Abs()
	return slices.ContainsFunc(r.sessions, func(s *Session) bool {
		latest := s.position.Opening
		hasFinished := s.hasInputEnded || s.IsWaiting()
		return elapsed < s.stopTimeout && !hasFinished && latest.Date <= signaledAt.Add(signalSpread).UnixMilli()
	})
}
