package coverage

import "slices"

// Time that the uptime lacks across a restart is downtime only if nothing has counted in it. Otherwise it may be a revert with the
// machine's clocks. A clean stop therefore ends with a reading. See journal/bugs/revert-before-a-reboot.md.

const (
	// maxVerifiedStopCount is the most restarts that a round can have.
	maxVerifiedStopCount = 16
	// maxUnverifiedDowntime is the longest reboot that needs no reading before it.
	maxUnverifiedDowntime = maxStall + heartbeatInterval
)

// ComputeVerifiedDowntime returns the part of the allowance that a reboot can use only after a stop with a reading.
func (s Schedule) ComputeVerifiedDowntime() int64 {
	if s.Allowance >= s.getDuration() {
		return 0
	}
	return max(s.Allowance-maxUnverifiedDowntime, 0)
}

// verifiedStop is a stop of the relay, within one boot, that has followed a reading, and in which no source is known to have run.
// The sources' heartbeats of that time can arrive before or after the next reading.
type verifiedStop struct {
	From  Instant `cbor:"from"`
	Until int64   `cbor:"until"`
	// SuspendedUntil is 0 until the next reading, which removes the stop unless it shows a suspension.
	SuspendedUntil int64 `cbor:"suspended_until,omitempty"`
	// Gain is set if only the time of a restarted tally has shown that suspension.
	Gain *unconfirmedGain `cbor:"gain,omitempty"`
}

func (s verifiedStop) awaitsReading() bool { return s.SuspendedUntil == 0 }

// endsWithReading reports whether a reading shows the boot's uptime at its Until.
func (b *boot) endsWithReading() bool {
	return len(b.Readings) > 0 && b.Until-b.Readings[len(b.Readings)-1].ReceivedAt <= maxFrameCoverage
}

func (t *Tracker) addVerifiedStop(from Instant, until int64) {
	kept := t.VerifiedStops[max(len(t.VerifiedStops)+1-maxVerifiedStopCount, 0):]
	t.VerifiedStops = append(kept, verifiedStop{From: from, Until: until})
}

// awaitsReadingAfterStop reports whether the boot's last reading is that of a verifiedStop.
func (t *Tracker) awaitsReadingAfterStop() bool {
	return slices.ContainsFunc(t.VerifiedStops, func(s verifiedStop) bool {
		return s.awaitsReading() && s.From.Boot == t.Timeline.GetNow().Boot
	})
}

// deferSuspension leaves a suspension to checkStops.
func (t *Tracker) deferSuspension(collectorTime int64) {
	for index, stop := range t.VerifiedStops {
		if stop.awaitsReading() {
			t.VerifiedStops[index].SuspendedUntil = collectorTime
		}
	}
}

// checkStops removes each stop in which the connection's source has run, by its heartbeat h, and applies the stop's suspension.
// A run that begins up to maxFrameCoverage before the relay has started together with it.
func (t *Tracker) checkStops(c *Connection, h Heartbeat) {
	t.VerifiedStops = slices.DeleteFunc(t.VerifiedStops, func(stop verifiedStop) bool {
		if h.Instant.Boot != stop.From.Boot || h.Instant.Uptime <= stop.From.Uptime {
			return false
		}
		spansStop := h.Sequence > 0 && c.predecessor.Sequence > 0 && c.predecessor.Instant.Uptime <= stop.From.Uptime
		if !spansStop && h.Instant.Uptime >= stop.Until-maxFrameCoverage {
			return false
		}
		if stop.Gain != nil {
			t.UnconfirmedGain = stop.Gain
			return true
		}
		for _, round := range t.rounds {
			if round.AwaitsSource(h.Source) && round.Start < stop.SuspendedUntil {
				round.suspectRevert(possibleRevertProblem)
			}
		}
		return true
	})
}

// checkReboot takes a reading that may be the boot's first. It spares the rounds that the previous boots have not held.
func (t *Tracker) checkReboot(collectorTime int64) {
	boots := t.Timeline.Boots
	if len(boots) < 2 || t.Timeline.HasReading() || boots[len(boots)-2].endsWithReading() {
		return
	}
	// The uptime before the relay's start counts if it fits, as in addReading.
	missing := collectorTime - t.Timeline.ComputeEarliest(t.Timeline.GetNow(), defaultMaxAge)
	if rest := missing - t.Timeline.getBoot().From; rest >= -maxReadingError {
		missing = rest
	}
	if missing <= maxUnverifiedDowntime {
		return
	}
	for _, round := range t.rounds {
		if round.Reference != nil && round.EndedBy == nil && round.Start < collectorTime {
			round.suspectRevert(unverifiedRebootProblem)
		}
	}
}
