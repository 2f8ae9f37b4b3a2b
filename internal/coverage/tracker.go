// Package coverage decides which frames of a relay's sources belong to a round, and whether they cover it. It has no I/O and never
// sees an event. docs/event-protocol.md states the rules, and journal/event-streams.md their reasons.
//
// All times and durations are milliseconds. A date is a Unix time by the machine's wall clock, which may be wrong. A Moment
// is a date with what the readings of the collectors' time say about it.
package coverage

import (
	"cmp"
	"slices"
)

const (
	// maxFrameCoverage makes a stall count as downtime, because a revert to a memory snapshot looks the same.
	maxFrameCoverage = 2000
	// heartbeatInterval is the most by which a frame precedes a stall in it.
	heartbeatInterval = 1000
	// maxUndatedDelay is the most by which an undated heartbeat may follow the boundary whose cut it is. Dates are rounded down to
	// 100 ms, so this admits each true delay below 500 ms, and no longer one.
	maxUndatedDelay = 450
	// maxRunCount limits the runs that a round remembers of one source, and those that no cursor has entered.
	maxRunCount = 16384
)

// Heartbeat has the fields of a heartbeat line that depend on no event.
type Heartbeat struct {
	// Source is NAME@KEY.
	Source    string  `cbor:"source"`
	Run       string  `cbor:"run"`
	Previous  string  `cbor:"previous,omitempty"`
	Sequence  int64   `cbor:"sequence"`
	Date      int64   `cbor:"date"`
	Instant   Instant `cbor:"instant"`
	IsLast    bool    `cbor:"is_last,omitempty"`
	IsUndated bool    `cbor:"is_undated,omitempty"`
	// Offset is the error of Date that the readings have confirmed.
	Offset int64 `cbor:"offset,omitempty"`
}

// GetCorrectedDate returns the date that selects the cuts.
func (h Heartbeat) GetCorrectedDate() int64 { return h.Date - h.Offset }

// computeFrameDuration returns the time from previous to h by the clock that shows less. A stall of their producer shows in both,
// whereas a step of the wall clock or a suspension shows in one.
func (h Heartbeat) computeFrameDuration(previous Heartbeat) int64 {
	byUptime := h.Instant.Uptime - previous.Instant.Uptime
	if byDate := h.Date - previous.Date; byDate > 0 {
		return min(byDate, byUptime)
	}
	return byUptime
}

func (h Heartbeat) exists() bool { return h.Run != "" }

// isSameAs compares the date too, so that a daemon that is restored from a memory image cannot rejoin its chain.
func (h Heartbeat) isSameAs(other Heartbeat) bool {
	return other.exists() && h.Run == other.Run && h.Sequence == other.Sequence && h.Date == other.Date
}

// Connection is the position in one stream of heartbeat lines. The zero value is its start.
type Connection struct {
	// Opening is the latest heartbeat line, valid or not, and Latest the latest valid one.
	Opening, Latest Heartbeat
	// predecessor is the heartbeat that Latest follows, if one is known.
	predecessor Heartbeat
	// beforeGap is the connection's previous valid heartbeat, if that is of Latest's run and numbers are missing between them.
	beforeGap Heartbeat
	// staged is the round for which the events after Opening are staged, or nil.
	staged *Round
}

// SetOpening follows each heartbeat line, valid or not.
func (c *Connection) SetOpening(h Heartbeat) {
	c.Opening = h
	c.staged = nil
}

// follows reports whether next, a valid heartbeat that arrives on the connection, is the successor of previous.
func (c *Connection) follows(next, previous Heartbeat) bool {
	if next.Run == previous.Run {
		return next.Sequence == previous.Sequence+1 && c.Opening.isSameAs(previous)
	}
	return next.Sequence == 0 && previous.IsLast && next.Previous == previous.Run
}

// Tracker follows the sources through the rounds that a relay holds.
type Tracker struct {
	Timeline Timeline `cbor:"timeline"`
	// Latest has the valid heartbeat of each declared source that has arrived last.
	Latest map[string]Heartbeat `cbor:"latest"`
	// Absences and UptimeOffsets are ordered by age. SuspendedUntil is the collectors' time that has shown the latest suspension.
	Absences       []absence      `cbor:"absences,omitempty"`
	UptimeOffsets  []uptimeOffset `cbor:"uptime_offsets,omitempty"`
	SuspendedUntil int64          `cbor:"suspended_until,omitempty"`
	// VerifiedStops is ordered by age. UnconfirmedGain is the latest, or nil.
	VerifiedStops   []verifiedStop   `cbor:"verified_stops,omitempty"`
	UnconfirmedGain *unconfirmedGain `cbor:"unconfirmed_gain,omitempty"`
	// SustainedBoot is the latest boot with a sustained reading. In any other, all readings may be stale.
	SustainedBoot string `cbor:"sustained_boot,omitempty"`

	// RunningSince is the uptime since which the relay has not been stopped or paused.
	RunningSince int64 `cbor:"-"`

	// rounds is ordered by start, and no two overlap. removed is the latest that has left it.
	rounds  []*Round
	removed *Round
}

// AddRound begins to track round, which shares a cut with each adjacent round.
func (t *Tracker) AddRound(round *Round) {
	for _, other := range append([]*Round{t.removed}, t.rounds...) {
		if other != nil {
			round.shareCuts(other)
		}
	}
	t.rounds = append(t.rounds, round)
	slices.SortFunc(t.rounds, func(a, b *Round) int { return cmp.Compare(a.Start, b.Start) })
	for _, source := range round.Sources {
		if first := source.StartCut.Heartbeat; first.exists() && !source.Cursor.exists() {
			t.advanceCursor(round, first)
		}
	}
	t.applyReadings(round)
}

// RemoveRound ends the tracking of round.
func (t *Tracker) RemoveRound(round *Round) {
	t.rounds = slices.DeleteFunc(t.rounds, func(other *Round) bool { return other == round })
	t.removed = round
}

// SetOrigin sets round.Origin, unless the readings show that origin precedes the round.
func (t *Tracker) SetOrigin(round *Round, origin Instant) {
	round.Origin = &origin
	t.applyReadings(round)
}

// AddReading takes the collectors' time from an answer that has just arrived, to a request that was sent at the uptime sentAt.
func (t *Tracker) AddReading(sentAt, collectorTime int64) {
	now := t.Timeline.GetNow()
	t.Timeline.addReading(reading{SentAt: sentAt, ReceivedAt: now.Uptime, Time: collectorTime, WallTime: t.Timeline.WallTime})
	// A time that was ahead must not cost the rounds until then.
	t.SuspendedUntil = min(t.SuspendedUntil, collectorTime)
	if gain := t.UnconfirmedGain; gain != nil {
		gain.Until = min(gain.Until, collectorTime)
	}
	for _, round := range t.rounds {
		round.HasEnded = round.HasEnded || min(collectorTime, t.Timeline.WallTime) >= round.End
		if collectorTime < round.End {
			round.EndedBy = nil
		}
		// Every heartbeat so far precedes the round, whatever its date.
		if collectorTime+now.Uptime-sentAt < round.Start && !round.HasStarted && len(round.ListCursors()) == 0 {
			round.HasHeartbeat = false
			clear(round.UnenteredRuns)
		}
		t.applyReadings(round)
	}
	t.checkCuts()
}

// applyReadings keeps in round what it needs of the readings around its start, which the timeline may forget.
func (t *Tracker) applyReadings(round *Round) {
	if !t.Timeline.HasReading() {
		return
	}
	b := t.Timeline.getBoot()
	reading := b.Readings[len(b.Readings)-1]
	round.LatestReading = reading.Time
	if round.EndedBy == nil && round.Start < t.SuspendedUntil {
		round.suspectRevert(possibleRevertProblem)
	}
	received := t.Timeline.computeAnchor(Instant{b.ID, reading.ReceivedAt}, round.getDuration())
	if round.Reference == nil || reading.Time < round.Start && !round.HasStarted {
		round.Reference = &received
	}
	switch {
	case round.EndedBy != nil:
	case reading.Time < round.End:
		round.EndReference = &received
	default:
		round.EndedBy = &received.Instant
	}
	round.HasStarted = round.HasStarted || reading.Time >= round.Start
	if round.Origin != nil {
		if latest, _ := t.Timeline.computeLatest(*round.Origin, 0); latest < round.Start {
			round.Origin = nil
		}
	}
}

// OpenFrame returns the round whose cursor the connection's opening line names, or nil. The caller stages the events that follow for it.
func (t *Tracker) OpenFrame(c *Connection) *Round {
	for _, round := range slices.Backward(t.rounds) {
		if source := round.Sources[c.Opening.Source]; source != nil && !source.isComplete() && c.Opening.isSameAs(source.Cursor) {
			c.staged = round
			return round
		}
	}
	return nil
}

// AcceptHeartbeat takes a valid heartbeat, and reports whether the events before it are the next frame of the round for which they
// were staged.
func (t *Tracker) AcceptHeartbeat(c *Connection, h Heartbeat) (isAdded bool) {
	candidates := []Heartbeat{t.Latest[h.Source], c.Latest}
	for _, round := range t.rounds {
		if source := round.Sources[h.Source]; source != nil {
			candidates = append(candidates, source.Cursor)
		}
	}
	c.predecessor = Heartbeat{}
	for _, candidate := range candidates {
		if candidate.Source == h.Source && c.follows(h, candidate) {
			c.predecessor = candidate
		}
	}
	c.beforeGap = Heartbeat{}
	if h.Run == c.Latest.Run && h.Sequence > c.Latest.Sequence+1 {
		c.beforeGap = c.Latest
	}
	// The run has read the run file, which moves with the relay's directory.
	if h.Sequence == 0 && c.predecessor.exists() {
		t.Timeline.confirmOrder(c.predecessor.Instant, h.Instant)
	}
	t.checkSilence(c, h)
	t.checkStops(c, h)
	for _, round := range t.rounds {
		source := round.Sources[h.Source]
		isOpen := source != nil && !source.isComplete()
		if !isOpen || !c.follows(h, source.Cursor) || source.hasPassed(h) {
			continue
		}
		if h.Sequence > 0 && round != c.staged {
			continue
		}
		t.checkIntervals(round, source.Cursor, h)
		if h.Sequence > 0 {
			source.LastFrameDuration = max(h.Instant.Uptime-source.Cursor.Instant.Uptime, 0)
			source.Covered += min(source.LastFrameDuration, t.getCoverageLimit(source.Cursor))
			source.LastFrameEnd = &h.Instant
			isAdded = true
		}
		t.advanceCursor(round, h)
	}
	c.SetOpening(h)
	c.Latest = h
	if _, isDeclared := t.Latest[h.Source]; isDeclared {
		t.Latest[h.Source] = h
	}
	t.DateHeartbeat(c)
	return isAdded
}

// getCoverageLimit returns the most that the frame after opening covers. If the relay has run throughout, its machine was not
// reverted, and a stall of maxFrameCoverage is free whenever it begins.
func (t *Tracker) getCoverageLimit(opening Heartbeat) int64 {
	if opening.Instant.Boot == t.Timeline.GetNow().Boot && opening.Instant.Uptime >= t.RunningSince {
		return maxFrameCoverage + heartbeatInterval
	}
	return maxFrameCoverage
}

// DeclareSources sets the sources of which Latest keeps a heartbeat.
func (t *Tracker) DeclareSources(sources []string) {
	latest := map[string]Heartbeat{}
	for _, source := range sources {
		latest[source] = t.Latest[source]
	}
	t.Latest = latest
}

// DateHeartbeat applies the date of the connection's latest valid heartbeat to every round. Calling it again after AddRound
// lets a late round begin at that heartbeat.
func (t *Tracker) DateHeartbeat(c *Connection) {
	h := c.Latest
	if !h.exists() {
		return
	}
	t.checkSilence(c, h)
	for _, round := range t.rounds {
		t.recordCut(round.Start, c)
		t.recordCut(round.End, c)
		if source := round.Sources[h.Source]; source != nil && !source.Cursor.exists() && h.isSameAs(source.StartCut.Heartbeat) {
			t.advanceCursor(round, h)
		}
	}
	moment := t.ComputeMoment(h)
	isCounted := t.FindCountingRound(h) != nil
	for index, round := range t.rounds {
		if moment.date >= round.Start {
			round.recordBreak(h)
		}
		if t.mayHaveEventsOf(round, h, moment) {
			isEntered := isCounted || slices.ContainsFunc(t.rounds[index:], func(later *Round) bool { return later.HasRun(h.Source, h.Run) })
			round.recordRun(h, isEntered)
		}
	}
}

// mayHaveEventsOf reports whether the wall clock or the readings put h, which is at moment, in the round, and no reading proves otherwise.
// An undated heartbeat 0 precedes a backlog, which could otherwise pass for the downtime at the end of an earlier round.
func (t *Tracker) mayHaveEventsOf(round *Round, h Heartbeat, moment Moment) bool {
	end := round.End
	if h.IsUndated && h.Sequence == 0 {
		end += round.Allowance
	}
	// After a crash, the timeline can lack the reading of EndedBy and its boot. The current boot follows any other.
	if ended := round.EndedBy; ended != nil && !t.isForeign(h.Instant) {
		elapsed := t.Timeline.computeElapsed(*ended, h.Instant)
		if elapsed >= 0 || ended.Boot != h.Instant.Boot && h.Instant.Boot == t.Timeline.GetNow().Boot {
			moment.earliest = max(moment.earliest, round.End+max(elapsed, 0))
		}
	}
	// A follower sends old heartbeats again, after the round that has counted them has left.
	if latest, _ := t.Timeline.computeLatest(h.Instant, 0); latest+heartbeatInterval < round.Start && !t.isForeign(h.Instant) {
		return false
	}
	// A declared source passes the start by its date, which lags by what is too little to be corrected.
	if round.Sources[h.Source] != nil && moment.date < round.Start && moment.earliest-moment.date < heartbeatInterval+maxPromptDuration {
		return false
	}
	isInRound := func(collectorTime int64) bool { return round.Start <= collectorTime && collectorTime < end }
	// A run that begins just after the end must not cost the round for a clock that is ahead by less than can be corrected.
	isDateRefuted := moment.date-moment.highest >= heartbeatInterval
	return isInRound(moment.GetFurthest()) || isDateRefuted && isInRound(moment.GetEstimate())
}

// recordCut makes the connection's latest heartbeat the cut of boundary in both of its rounds, unless one of them has one or
// rejects it. A clock that steps back over the boundary will pass it again, so its rejection, and a break without a first cut, no
// longer say anything.
func (t *Tracker) recordCut(boundary int64, c *Connection) {
	predecessor, h := c.predecessor, c.Latest
	// What is missing before a punctual heartbeat belongs to the round that ends there.
	if !predecessor.exists() && h.GetCorrectedDate() <= boundary+maxUndatedDelay {
		predecessor = c.beforeGap
	}
	isBefore := h.GetCorrectedDate() < boundary
	if !predecessor.exists() || (predecessor.GetCorrectedDate() < boundary) == isBefore {
		return
	}
	var targets []*cut
	var recorded cut
	for _, round := range t.rounds {
		target := round.findCut(h.Source, boundary)
		if target == nil {
			continue
		}
		if target.Heartbeat.exists() {
			return
		}
		if isBefore {
			target.Rejection = nil
			if boundary == round.Start {
				round.Sources[h.Source].Break = nil
			}
			continue
		}
		targets = append(targets, target)
		recorded.Anchor = t.Timeline.computeAnchor(h.Instant, round.getDuration())
		recorded.Rejection = cmp.Or(recorded.Rejection, t.explainRejectedCut(round, boundary, predecessor, h, recorded.Anchor))
	}
	if recorded.Rejection == nil {
		recorded.Heartbeat = h
	}
	for _, target := range targets {
		*target = recorded
	}
}

func (t *Tracker) advanceCursor(round *Round, h Heartbeat) {
	source := round.Sources[h.Source]
	passed, isEntered := source.Runs[h.Run]
	if !isEntered {
		if len(source.Runs) >= maxRunCount {
			round.Fail(newRunLimitProblem(h))
			return
		}
		passed.First = h.Sequence
		for _, earlier := range t.rounds[:slices.Index(t.rounds, round)+1] {
			delete(earlier.UnenteredRuns, h.Run)
		}
	}
	passed.Last = h.Sequence
	source.Runs[h.Run] = passed
	source.Cursor = h
	source.Break = nil
}

// FindCountingRound returns the round that has added the frame which h closes, or nil. For a heartbeat 0, which closes no frame,
// it returns the latest round whose cursor has passed h.
func (t *Tracker) FindCountingRound(h Heartbeat) *Round {
	for _, round := range slices.Backward(t.rounds) {
		source := round.Sources[h.Source]
		if source != nil && source.hasPassed(h) && (h.Sequence == 0 || h.Sequence > source.Runs[h.Run].First) {
			return round
		}
	}
	return nil
}
