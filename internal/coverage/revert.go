package coverage

import (
	"maps"
	"slices"
)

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

// Start is Timeline.Start, and records the time since the previous run of the relay.
func (t *Tracker) Start(now Instant, wallTime int64) {
	stop := Instant{Boot: now.Boot}
	if len(t.Timeline.Boots) > 0 {
		stop = t.Timeline.GetNow()
	}
	t.Timeline.Start(now, wallTime)
	start := t.Timeline.GetNow()
	if stop.Boot != start.Boot {
		t.addAbsence(absence{From: stop, Until: Instant{stop.Boot, Unbounded}, IsStop: true})
		stop = Instant{Boot: start.Boot}
	}
	t.addAbsence(absence{From: stop, Until: start, IsStop: true})
	// A machine on which nothing has counted may have been suspended meanwhile, as it may have been off.
	isRunning := func(latest Heartbeat) bool { return latest.exists() && !latest.IsLast }
	if !slices.ContainsFunc(slices.Collect(maps.Values(t.Latest)), isRunning) {
		t.UptimeOffsets, t.IdleUntil = nil, start
	}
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
		r.suspectRevert()
	}
}

// suspectRevert spares a round whose measurement accepts the loss of all of its events.
func (r *Round) suspectRevert() {
	if r.Allowance < r.getDuration() {
		r.Fail(possibleRevertProblem)
	}
}

// CompareUptime precedes AddReading for an answer with the uptime of a run of the tally's node. Unlike the collectors' time, that
// never steps forward, so what it gains on the machine's uptime is a suspension. A run's first answer has only the time to compare.
func (t *Tracker) CompareUptime(sentAt, collectorTime int64, incarnation uint64, nodeUptime int64) {
	now := t.Timeline.GetNow()
	offset := uptimeOffset{Incarnation: incarnation, Instant: now, Highest: nodeUptime - sentAt}
	gain := t.computeTimeGain(collectorTime, nodeUptime)
	t.UptimeOffsets = slices.DeleteFunc(t.UptimeOffsets, func(other uptimeOffset) bool { return other.Instant.Boot != now.Boot })
	if index := slices.IndexFunc(t.UptimeOffsets, func(other uptimeOffset) bool { return other.Incarnation == incarnation }); index >= 0 {
		earlier := t.UptimeOffsets[index]
		highest := earlier.Highest + (now.Uptime-earlier.Instant.Uptime)/driftDivisor
		// A long poll is a weak upper bound, so the earlier one stays unless the answer contradicts it.
		if gain = nodeUptime - now.Uptime - highest; gain <= maxStall {
			offset.Highest = min(highest+max(gain, 0), offset.Highest)
		}
		t.UptimeOffsets = slices.Delete(t.UptimeOffsets, index, index+1)
	}
	if gain > maxStall {
		// Another node would show the same suspension again, perhaps in a later round.
		t.SuspendedUntil, t.UptimeOffsets = collectorTime, nil
	}
	t.UptimeOffsets = append(t.UptimeOffsets[max(len(t.UptimeOffsets)+1-maxUptimeOffsetCount, 0):], offset)
}

// computeTimeGain returns the least that collectorTime has gained on the uptime since the boot's last reading. It returns 0 if
// that may be stale, or precedes IdleUntil.
func (t *Tracker) computeTimeGain(collectorTime, nodeUptime int64) int64 {
	if len(t.rounds) == 0 || !t.Timeline.HasReading() || t.SustainedBoot != t.Timeline.GetNow().Boot {
		return 0
	}
	if _, highest := t.Timeline.computeSustainedRange(t.rounds[0].MaxStaleTime); highest == Unbounded {
		return 0
	}
	now, readings := t.Timeline.GetNow(), t.Timeline.getBoot().Readings
	last := readings[len(readings)-1]
	if t.IdleUntil.Boot == now.Boot && last.SentAt < t.IdleUntil.Uptime {
		return 0
	}
	_, highest := t.Timeline.estimateTime(now)
	gain := collectorTime - highest - (now.Uptime-last.SentAt)/driftDivisor
	// The collectors can restart with another time, which must not exclude every relay. The wall clock must then show the gain too.
	if nodeUptime < collectorTime-last.Time {
		return min(gain, t.Timeline.computeWallGain(now, t.Timeline.WallTime))
	}
	return gain
}
