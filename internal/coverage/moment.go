package coverage

import "time"

// defaultMaxAge replaces a round's duration as the maxAge of ComputeEarliest while the tracker has no round.
const defaultMaxAge = int64(24 * time.Hour / time.Millisecond)

// Moment is what the readings say about the collectors' time of an instant. Only a Tracker creates one, so a wall clock reaches a
// decision about a round only as far as the readings agree with it. Its methods take Unix milliseconds of the collectors' time.
type Moment struct {
	// date is the wall clock less its confirmed offset.
	date int64
	// earliest is a lower bound. highest is an upper bound unless the uptime has stopped since the last reading.
	earliest, highest int64
}

// GetEstimate returns the time that is nearest to the wall clock and agrees with the readings. It schedules requests, and never
// decides where an event counts, because a lying tally can move it without limit.
func (m Moment) GetEstimate() int64 { return max(min(m.date, m.highest), m.earliest) }

// HasProbablyReached compares GetEstimate with collectorTime.
func (m Moment) HasProbablyReached(collectorTime int64) bool { return m.GetEstimate() >= collectorTime }

// HasCertainlyReached reports whether the readings alone show collectorTime or a later one. Irrevocable steps require it.
func (m Moment) HasCertainlyReached(collectorTime int64) bool { return m.earliest >= collectorTime }

// GetFurthest returns the later of the corrected wall clock and the lower bound. A round takes no batch once it has reached the end.
func (m Moment) GetFurthest() int64 { return max(m.date, m.earliest) }

// GetNow returns the moment of the latest Timeline.Advance.
func (t *Tracker) GetNow() Moment {
	now := t.Timeline.GetNow()
	return t.computeMoment(now, t.Timeline.WallTime-t.computeOffset(now, t.Timeline.WallTime))
}

// ComputeMoment returns the moment of a heartbeat from LocateHeartbeat.
func (t *Tracker) ComputeMoment(h Heartbeat) Moment {
	return t.computeMoment(h.Instant, h.GetCorrectedDate())
}

func (t *Tracker) computeMoment(instant Instant, date int64) Moment {
	moment := Moment{date: date, earliest: -Unbounded, highest: Unbounded}
	if t.isForeign(instant) {
		return moment
	}
	maxAge := defaultMaxAge
	if len(t.rounds) > 0 {
		maxAge = t.rounds[len(t.rounds)-1].getDuration()
	}
	lowest, highest := t.Timeline.estimateTime(instant)
	moment.earliest, moment.highest = t.Timeline.ComputeEarliest(instant, maxAge), highest
	// The last reading overrules the earlier ones. An anchor, which is kept, is instead revised once its round has ended.
	if moment.earliest > highest+maxReadingError {
		moment.earliest = lowest
	}
	return moment
}

// isForeign reports whether the relay has not had the boot or the uptime of instant.
func (t *Tracker) isForeign(instant Instant) bool {
	return t.Timeline.findBoot(instant.Boot) < 0 || t.Timeline.computeElapsed(t.Timeline.GetNow(), instant) > maxFrameCoverage
}

// LocateHeartbeat completes a parsed heartbeat with the timeline's name of its boot, and with its Offset.
func (t *Tracker) LocateHeartbeat(h Heartbeat) Heartbeat {
	h.Instant.Boot = t.Timeline.resolveBootID(h.Instant.Boot)
	if !t.isForeign(h.Instant) {
		h.Offset = t.computeOffset(h.Instant, h.Date)
	}
	return h
}

// computeOffset returns the whole seconds by which the readings prove a wall clock wrong that has shown date at instant. It returns
// 0 for an error above the allowance, so a tally that states a false time moves a cut by at most that.
func (t *Tracker) computeOffset(instant Instant, date int64) int64 {
	if len(t.rounds) == 0 {
		return 0
	}
	allowance := t.rounds[len(t.rounds)-1].Allowance
	for _, round := range t.rounds {
		if date < round.End+round.Allowance {
			allowance = round.Allowance
			break
		}
	}
	lowest, highest := t.Timeline.estimateTime(instant)
	gain := t.Timeline.computeWallGain(instant, date)
	if highest == Unbounded {
		lowest, highest = t.Timeline.estimateTimeBeforeReadings(instant, date)
	}
	offset := max(date-highest-max(gain, 0), 0) + min(date-lowest-min(gain, 0), 0)
	if max(offset, -offset) > allowance {
		return 0
	}
	return offset / 1000 * 1000
}
