package clock

import "time"

// Poll holds this node's clocks at the start of a request.
type Poll struct {
	localOrigin time.Time
	// SentAt is an uptime.
	SentAt time.Duration
}

// BeginPoll precedes a request for another node's wall clock.
func (c *Clock) BeginPoll() Poll { return Poll{c.readLocalOrigin(), c.GetUptime()} }

// RecordFailure notes that poll has had no answer.
func (p *Peer) RecordFailure(poll Poll) { p.failure = &clockSample{localOrigin: poll.localOrigin} }

// RecordAnswer adds the wall clock of p, in Unix milliseconds and rounded down. It returns that clock's lead over this node's.
func (c *Clock) RecordAnswer(p *Peer, poll Poll, milliseconds int64) (offset time.Duration) {
	peerTime := time.UnixMilli(milliseconds)
	uptime := c.GetUptime()
	sample := &clockSample{earliest: peerTime.Add(-uptime), latest: peerTime.Add(time.Millisecond - poll.SentAt), localOrigin: poll.localOrigin}
	sample.recordArrival(p.sample, uptime)
	sample.intersect(p.sample)
	p.sample = sample
	return clampTime(sample.localOrigin, sample.earliest, sample.latest).Sub(sample.localOrigin)
}

// NeedsSample reports whether a forward step of this node's wall clock, or a peer's jump that may show a pause, has outdated the
// sample of p, as of the latest Read.
func (c *Clock) NeedsSample(p *Peer) bool {
	reading := c.reading.Load()
	return p.sample != nil && (p.sample.isOutdated(reading.localOrigin) || reading.mayBeStale && p.sample.receivedAt < reading.jumpedAt)
}

// HasFailedSinceStep reports whether a poll of p has failed since the latest forward step of this node's wall clock.
func (c *Clock) HasFailedSinceStep(p *Peer) bool { return !p.failure.isOutdated(c.readLocalOrigin()) }
