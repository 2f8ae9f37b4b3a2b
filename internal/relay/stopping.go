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
	// successorTimeout is the time in which a source that has ended its ID connects with the next.
	successorTimeout = 250 * time.Millisecond
)

// HasStoppingSource reports whether a relay that was told to stop at signaledAt should still wait for a source, which may have
// been told too and needs time for its goodbye. A source that covers a later tick goes on, and reconnects after the restart.
func (r *Relay) HasStoppingSource(signaledAt time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	elapsed := r.env.Now().Sub(signaledAt).Abs()
	return slices.ContainsFunc(r.sources.Known, func(s *sourceState) bool {
		if s.HasSaidGoodbye { // A successor may be connecting.
			return elapsed < s.stopTimeout && r.env.GetUptime() < s.saidGoodbyeAt+successorTimeout
		}
		return elapsed < s.stopTimeout && s.session != nil && (s.IsBatch || s.Cursor < signaledAt.Add(signalSpread).Unix())
	})
}
