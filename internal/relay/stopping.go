package relay

import (
	"slices"
	"time"
)

// maxStopTimeout limits the stop_timeout_ms of a hello.
const maxStopTimeout = time.Minute

// HasStoppingSource reports whether a relay that was told to stop at signaledAt should still wait for a source, which may have been
// told too and needs time to end its stream. Its heartbeats go on meanwhile, so they do not show whether it has been.
func (r *Relay) HasStoppingSource(signaledAt time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	elapsed := r.env.Now().Sub(signaledAt).Abs()
	return slices.ContainsFunc(r.sessions, func(s *Session) bool {
		hasFinished := s.hasInputEnded || s.IsWaiting()
		return elapsed < min(convertMilliseconds(s.hello.StopTimeoutMilliseconds), maxStopTimeout) && !hasFinished
	})
}

// ObserveClock replaces Step from a signal until Shutdown. A longer time than pauseThreshold without either passes for a stall of the machine.
func (r *Relay) ObserveClock() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isStopped {
		return
	}
	r.observeClock()
	// No reading follows before the sockets close, and their senders may have exited.
	r.isStopping = true
	for _, s := range r.sessions {
		if s.IsWaiting() && !r.tracker.Timeline.HasReading() {
			s.notify()
		}
	}
}
