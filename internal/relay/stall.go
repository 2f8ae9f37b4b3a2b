package relay

import "time"

// A revert to a memory snapshot with which all clocks advance looks like a pause. With sources, the missing heartbeats count against
// max_source_gap. Without sources the relay's own pauses do, unless SIGCONT shows that only its process was stopped.

// maxContinuationDelay is the time by which RecordContinuation may follow the end of a pause. It is below computeReconnectDelay,
// for which a seal waits.
const maxContinuationDelay = 400 * time.Millisecond

// stall is a pause of the relay, by the wall clock. It began at the uptime since.
type stall struct {
	since       time.Duration
	from, until time.Time
}

// RecordContinuation tells the relay that its process has received SIGCONT.
func (r *Relay) RecordContinuation() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.clock.continuedAt = r.env.GetUptime()
}

func (r *Relay) chargeStall() {
	if s := r.clock.stall; !s.until.IsZero() && r.clock.continuedAt <= s.since {
		r.tracker.AddStall(s.from.UnixMilli(), s.until.UnixMilli())
	}
	r.clock.stall = stall{}
}
