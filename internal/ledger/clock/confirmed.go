package clock

import "time"

// A step that cannot be undone takes one of the two types of this file. Only a Clock creates them, so this node's wall
// clock cannot stand in for either. See journal/confirmed-time.md.

// Confirmed is a time that other collectors have confirmed, advanced by the monotonic clock since. The zero value
// precedes every instant.
type Confirmed struct{ instant time.Time }

// HasPassed reports whether instant is not later than c.
func (c Confirmed) HasPassed(instant time.Time) bool {
	return !c.instant.IsZero() && !c.instant.Before(instant)
}

// GetTime returns the time, unless c is the zero value.
func (c Confirmed) GetTime() (_ time.Time, isKnown bool) { return c.instant, !c.instant.IsZero() }

// KeyTime is the time by which round keys expire. Unlike Confirmed, it also advances while the other collectors withhold
// their confirmation.
type KeyTime struct{ time Confirmed }

// HasPassed reports whether instant is not later than k.
func (k KeyTime) HasPassed(instant time.Time) bool { return k.time.HasPassed(instant) }

// GetTime returns the time, unless k is the zero value.
func (k KeyTime) GetTime() (_ time.Time, isKnown bool) { return k.time.GetTime() }

// ReadConfirmed returns the zero value until the first confirmation. No later step of this node's wall clock moves it.
func (c *Clock) ReadConfirmed() Confirmed {
	if origin := c.read().confirmedOrigin; !origin.IsZero() {
		return Confirmed{origin.Add(c.GetUptime())}
	}
	return Confirmed{}
}

// ReadKeyTime returns the agreed time once that has been confirmed. Until then it returns the zero value for the uptime
// timeout, and afterwards the earliest of this node's clock and those of the nodes that have answered.
func (c *Clock) ReadKeyTime(timeout time.Duration) KeyTime {
	reading := c.read()
	uptime := c.GetUptime()
	switch {
	case !reading.confirmedOrigin.IsZero():
		return KeyTime{Confirmed{reading.origin.Add(uptime)}}
	case uptime >= timeout:
		return KeyTime{Confirmed{reading.earliestOrigin.Add(uptime)}}
	}
	return KeyTime{}
}

// findEarliestOrigin returns the earliest of reading.origin and the peers' origins. It omits a peer whose polls have
// failed since a step of this node's wall clock, because this machine may have been suspended.
func (c *Clock) findEarliestOrigin(reading *clockReading) time.Time {
	earliest := reading.origin
	for _, p := range c.peers {
		isObsolete := p.sample.isOutdated(reading.localOrigin) && !p.failure.isOutdated(reading.localOrigin)
		if p.sample != nil && !isObsolete && p.sample.latest.Before(earliest) {
			earliest = p.sample.latest
		}
	}
	return earliest
}
