package coverage

import "slices"

// A machine that is reverted to a memory snapshot has the state of one that has stalled since the snapshot or, if its uptime is reverted
// too, of one that was suspended. Unlike those, it has lost events. So either costs the round if it exceeds maxStall, also within the
// allowance. See journal/bugs/memory-snapshot-with-advancing-clocks.md.

const (
	// maxStall is the longest stall or suspension that is taken for no revert, because healthy machines have shorter ones.
	maxStall = 5000
	// These limits bound the size of a Tracker.
	maxAbsenceCount, maxUptimeOffsetCount = 64, 16
)

// absence is a time of over maxStall in which the relay has not run.
type absence struct {
	From  Instant `cbor:"from"`
	Until Instant `cbor:"until"`
	// IsStop is set if no process of the relay existed. Otherwise it has stalled.
	IsStop bool `cbor:"is_stop,omitempty"`
}

// uptimeOffset is an upper bound of the uptime of one run of a tally's node minus the machine's, as of Instant.
type uptimeOffset struct {
	Incarnation uint64  `cbor:"incarnation"`
	Instant     Instant `cbor:"instant"`
	Highest     int64   `cbor:"highest"`
}

// unconfirmedGain is what the time of a restarted tally has gained on both of the machine's clocks, up to the collectors' time Until.
// The wall clock has shown WallTime at the previous reading, which has arrived at Since.
type unconfirmedGain struct {
	Since    Instant `cbor:"since"`
	WallTime int64   `cbor:"wall_time"`
	Until    int64   `cbor:"until"`
}

// Start is Timeline.Start, and records the time since the previous run of the relay.
func (t *Tracker) Start(now Instant, wallTime int64) {
	stop, isVerified := Instant{Boot: now.Boot}, false
	if len(t.Timeline.Boots) > 0 {
		stop, isVerified = t.Timeline.GetNow(), t.Timeline.getBoot().endsWithReading()
	}
	t.Timeline.Start(now, wallTime)
	start := t.Timeline.GetNow()
	if stop.Boot != start.Boot {
		t.addAbsence(absence{From: stop, Until: Instant{stop.Boot, Unbounded}, IsStop: true})
		stop = Instant{Boot: start.Boot}
	} else if isVerified {
		t.addVerifiedStop(stop, start.Uptime)
	}
	t.addAbsence(absence{From: stop, Until: start, IsStop: true})
}

// AddStall takes a pause of the relay that has just ended. A round without sources has no other sign that its machine has run.
func (t *Tracker) AddStall(duration int64) {
	now, until := t.Timeline.GetNow(), t.GetNow().GetEstimate()
	t.addAbsence(absence{From: Instant{now.Boot, now.Uptime - duration}, Until: now})
	for _, round := range t.rounds {
		if len(round.Sources) == 0 {
			round.Stalled += max(round.computeOverlap(until-duration, until)-maxFrameCoverage, 0)
			round.checkStall(until-duration, until)
		}
	}
}

// addAbsence makes room by dropping the oldest, which the sources have passed unless they lag by as many absences.
func (t *Tracker) addAbsence(added absence) {
	if t.Timeline.computeElapsed(added.From, added.Until) > maxStall {
		t.Absences = append(t.Absences[max(len(t.Absences)+1-maxAbsenceCount, 0):], added)
	}
}

// checkSilence looks for a stall of both the relay and the connection's source before its heartbeat h. Between two runs of a
// source, a stopped relay is an ordinary restart.
func (t *Tracker) checkSilence(c *Connection, h Heartbeat) {
	previous, elapsed := c.predecessor, t.Timeline.computeElapsed
	silence := elapsed(previous.Instant, h.Instant)
	if !previous.exists() || silence <= maxStall {
		return
	}
	for _, a := range t.Absences {
		if a.IsStop && h.Sequence == 0 {
			continue
		}
		duration := min(silence, elapsed(a.From, a.Until), elapsed(previous.Instant, a.Until), elapsed(a.From, h.Instant))
		until := t.ComputeMoment(h).GetEstimate() - max(elapsed(a.Until, h.Instant), 0)
		for _, round := range t.rounds {
			if round.AwaitsSource(h.Source) {
				round.checkStall(until-duration, until)
			}
		}
	}
}

// checkStall takes the collectors' times of two signs of life, the first of which can precede the stall by heartbeatInterval.
func (r *Round) checkStall(from, until int64) {
	if r.computeOverlap(from, until) > maxStall+heartbeatInterval {
		r.suspectRevert(possibleRevertProblem)
	}
}

// suspectRevert spares a round whose measurement accepts the loss of all of its events.
func (r *Round) suspectRevert(problem *Problem) {
	if r.Allowance < r.getDuration() {
		r.Fail(problem)
	}
}

// CompareUptime precedes AddReading for an answer with the uptime of a run of the tally's node. Unlike the collectors' time, that
// never steps forward, so what it gains on the machine's uptime is a suspension. A run's first answer has only the time to compare.
func (t *Tracker) CompareUptime(sentAt, collectorTime int64, incarnation uint64, nodeUptime int64) {
	now := t.Timeline.GetNow()
	offset := uptimeOffset{Incarnation: incarnation, Instant: now, Highest: nodeUptime - sentAt}
	t.checkReboot(collectorTime)
	t.checkUnconfirmedGain()
	t.UptimeOffsets = slices.DeleteFunc(t.UptimeOffsets, func(other uptimeOffset) bool { return other.Instant.Boot != now.Boot })
	var gain int64
	if index := slices.IndexFunc(t.UptimeOffsets, func(other uptimeOffset) bool { return other.Incarnation == incarnation }); index >= 0 {
		earlier := t.UptimeOffsets[index]
		highest := earlier.Highest + (now.Uptime-earlier.Instant.Uptime)/driftDivisor
		// A long poll is a weak upper bound, so the earlier one stays unless the answer contradicts it.
		if gain = nodeUptime - now.Uptime - highest; gain <= maxStall {
			offset.Highest = min(highest+max(gain, 0), offset.Highest)
		}
		t.UptimeOffsets = slices.Delete(t.UptimeOffsets, index, index+1)
	} else {
		gain = t.compareTime(collectorTime, nodeUptime)
	}
	if gain > maxStall {
		// Another node would show the same suspension again, perhaps in a later round.
		t.UptimeOffsets = nil
		if t.awaitsReadingAfterStop() {
			t.deferSuspension(collectorTime)
		} else {
			t.SuspendedUntil = collectorTime
		}
	}
	t.VerifiedStops = slices.DeleteFunc(t.VerifiedStops, verifiedStop.awaitsReading)
	t.UptimeOffsets = append(t.UptimeOffsets[max(len(t.UptimeOffsets)+1-maxUptimeOffsetCount, 0):], offset)
}

// compareTime returns the least that collectorTime has gained on the uptime since the boot's last reading, or 0 if that may be no
// suspension. After a verifiedStop, it takes any gain for one, so that no later answer of another node shows the same gain.
func (t *Tracker) compareTime(collectorTime, nodeUptime int64) int64 {
	if !t.Timeline.HasReading() {
		return 0
	}
	now, readings := t.Timeline.GetNow(), t.Timeline.getBoot().Readings
	last := readings[len(readings)-1]
	_, highest := t.Timeline.estimateTime(now)
	gain := collectorTime - highest - (now.Uptime-last.SentAt)/driftDivisor
	if gain <= maxStall {
		return gain
	}
	// The collectors can restart with another time, which must not exclude every relay. The wall clock must then show the gain too.
	var unconfirmed *unconfirmedGain
	if nodeUptime < collectorTime-last.Time && t.Timeline.computeWallGain(now, t.Timeline.WallTime) <= maxStall {
		unconfirmed = &unconfirmedGain{Since: Instant{now.Boot, last.ReceivedAt}, WallTime: last.WallTime, Until: collectorTime}
	}
	if t.awaitsReadingAfterStop() {
		for index, stop := range t.VerifiedStops {
			if stop.awaitsReading() {
				t.VerifiedStops[index].Gain = unconfirmed
			}
		}
		return gain
	}
	if len(t.rounds) == 0 || t.SustainedBoot != now.Boot {
		return 0
	}
	if _, highest := t.Timeline.computeSustainedRange(t.rounds[0].MaxStaleTime); highest == Unbounded {
		return 0
	}
	if unconfirmed != nil {
		t.UnconfirmedGain = unconfirmed
		return 0
	}
	return gain
}

// checkUnconfirmedGain takes that gain for a suspension once the wall clock has been stepped forward, which causes a reading.
func (t *Tracker) checkUnconfirmedGain() {
	gain, now := t.UnconfirmedGain, t.Timeline.GetNow()
	if gain == nil || gain.Since.Boot != now.Boot {
		return
	}
	if elapsed := now.Uptime - gain.Since.Uptime; t.Timeline.WallTime-gain.WallTime-elapsed-elapsed/driftDivisor > maxStall {
		t.SuspendedUntil, t.UnconfirmedGain = max(t.SuspendedUntil, gain.Until), nil
	}
}
