package relay

import (
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/tick"
)

const (
	// maxSourceCount limits the sources that the relay remembers, each until its rounds are closed.
	maxSourceCount = 16384
	// syncTolerance is the most ticks by which the cursor of a source without a backlog trails the clock.
	syncTolerance = 2
)

// sourceState is one run of a program that sends events. Every field is a time or a connection state.
type sourceState struct {
	ID    string `cbor:"id"`
	Start int64  `cbor:"start"`
	// Cursor is the latest tick that has been applied or is known to be lost.
	Cursor int64 `cbor:"cursor"`
	// SyncedTick is the latest tick in which the relay has seen the source without a backlog.
	SyncedTick int64 `cbor:"synced_tick"`
	// LateThrough is the latest tick that arrived after its round was sealed.
	LateThrough    int64 `cbor:"late_through"`
	HasSaidGoodbye bool  `cbor:"has_said_goodbye"`
	// IsBatch is set for a source that has declared that it covers no time.
	IsBatch bool `cbor:"is_batch"`
	// IsUntimed is set for a source that states no start_ms, and so is not known to report clock steps.
	IsUntimed bool `cbor:"is_untimed"`
	// StartedAt and EndedAt are the Unix milliseconds that hello and goodbye state, or else those of their arrival, up to
	// the end of their tick. A hello without a time covers its whole tick if the relay has been interrupted since that began.
	// Without a goodbye, EndedAt is the time of the latest disconnection.
	StartedAt int64 `cbor:"started_at"`
	EndedAt   int64 `cbor:"ended_at"`
	// SkippedUntil is the Unix millisecond to which a forward step that has ended the source has moved the clock, or 0.
	SkippedUntil int64 `cbor:"skipped_until,omitempty"`
	// MeasuredSteps is the total size of the clock steps that the relay has charged since it has known the source.
	MeasuredSteps time.Duration `cbor:"measured_steps,omitempty"`
	// Revocation names a round that was lost after all of its ticks had been acknowledged.
	Revocation string `cbor:"revocation,omitempty"`

	session *Session
	// acknowledged is the latest tick that the source may be unable to send again.
	acknowledged int64
	// isEndedByStep is set if the latest hello said that a clock step has ended this ID.
	isEndedByStep bool
	// shownThrough is the latest tick that the clock can have shown before a step that the relay has measured.
	shownThrough int64
	// hasDelivered is set once a tick has followed the latest hello, so that Cursor is not that of an unread backlog.
	hasDelivered bool
	// statedLag is by how much the latest hello was behind the wall clock, and lag the part that is proven.
	statedLag, lag time.Duration
	lagStatedAt    time.Time
	// statesTime is set if the latest hello had now_ms, and isLagUnproven if it was the first to lag.
	// lateSince is the uptime since which ticks are later than lag, or zero.
	statesTime, isLagUnproven bool
	lateSince                 time.Duration
	// stopTimeout is from the latest hello. saidGoodbyeAt is an uptime.
	stopTimeout, saidGoodbyeAt time.Duration
}

func (s *sourceState) isRunning() bool { return s.session != nil && !s.HasSaidGoodbye }

func (s *sourceState) isCovering() bool { return s.isRunning() && !s.IsBatch }

// isLive excludes a source that only delivers its last ticks, beside the ID that succeeds it.
func (s *sourceState) isLive() bool { return s.isCovering() && !s.isEndedByStep }

// computeLastTick returns the latest tick in which the source can have recorded an event, as far as the relay knows.
func (s *sourceState) computeLastTick() int64 {
	switch {
	case s.HasSaidGoodbye:
		return s.Cursor
	case s.session != nil:
		return s.Cursor + 1
	}
	return max(s.Cursor+1, s.EndedAt/1000)
}

// hasReached reports whether the source can have recorded an event in the given tick or a later one.
func (s *sourceState) hasReached(tick int64) bool { return s.computeLastTick() >= max(tick, s.Start) }

// sourceTable is what the relay knows of its sources. A checkpoint stores it.
type sourceTable struct {
	Known        []*sourceState `cbor:"known"`
	HasHadSource bool           `cbor:"has_had_source"`
	// ForgottenThrough is the last tick of the sources that have left Known.
	ForgottenThrough int64 `cbor:"forgotten_through"`
}

func (t *sourceTable) countSources(isSelected func(*sourceState) bool) (count int) {
	for _, source := range t.Known {
		if isSelected(source) {
			count++
		}
	}
	return count
}

func (t *sourceTable) countCovering() int { return t.countSources((*sourceState).isCovering) }

// countRunningAt counts the sources that have delivered the tick before boundary and had not ended by then.
func (t *sourceTable) countRunningAt(boundary int64) int {
	return t.countSources(func(s *sourceState) bool {
		return !s.IsBatch && s.Start < boundary && s.Cursor >= boundary-1 && s.computeLastTick() >= boundary
	})
}

// hasReached reports whether a source has come to the first tick of a round, or a later one.
func (t *sourceTable) hasReached(id protocol.RoundID) bool {
	return t.ForgottenThrough >= int64(id) || slices.ContainsFunc(t.Known, func(s *sourceState) bool { return s.hasReached(int64(id)) })
}

func (t *sourceTable) hasSourceIn(round *roundState) bool {
	return round.HasTicks || slices.ContainsFunc(t.Known, func(s *sourceState) bool { return round.overlaps(s.Start, s.computeLastTick()) })
}

// listCursorsIn returns, by ID, the last tick in the round of each source that has delivered one.
func (t *sourceTable) listCursorsIn(round *roundState) map[string]int64 {
	cursors := map[string]int64{}
	for _, source := range t.Known {
		if round.overlaps(source.Start, source.Cursor) {
			cursors[source.ID] = min(source.Cursor, round.Times.End-1)
		}
	}
	return cursors
}

// forgetBefore removes the disconnected sources that have ended before a tick.
func (t *sourceTable) forgetBefore(tick int64) {
	t.Known = slices.DeleteFunc(t.Known, func(known *sourceState) bool {
		isForgotten := known.session == nil && max(known.computeLastTick(), known.EndedAt/1000) < tick
		if isForgotten && known.hasReached(known.Start) {
			t.ForgottenThrough = max(t.ForgottenThrough, known.computeLastTick())
		}
		return isForgotten
	})
}

func formatTick(tick int64) string { return time.Unix(tick, 0).UTC().Format(time.RFC3339) }

// admitSource returns the source that hello names, new or known, or the reason to refuse it for now.
func (r *Relay) admitSource(hello tick.Hello, now time.Time) (*sourceState, error) {
	t := &r.sources
	if index := slices.IndexFunc(t.Known, func(known *sourceState) bool { return known.ID == hello.Source }); index >= 0 {
		return t.Known[index], nil
	}
	// A source is needed while it has a tick in a round that the relay holds, and at the limit only in one that it counts.
	t.forgetBefore(r.computeOldestTick(now))
	for _, round := range r.rounds {
		if len(t.Known) >= maxSourceCount && round.Phase.isCounting() {
			if t.forgetBefore(min(int64(round.ID), now.Unix())); len(t.Known) >= maxSourceCount && int64(round.ID) <= now.Unix() {
				r.giveUp(round, countsIncomplete, "it has reached the limit of %d source IDs; send fewer batches", maxSourceCount)
			}
		}
	}
	if len(t.Known) >= maxSourceCount {
		t.forgetBefore(now.Unix())
	}
	if len(t.Known) >= maxSourceCount {
		return nil, fmt.Errorf("the limit of %d sources in the open rounds is reached", maxSourceCount)
	}
	r.recordOverlap(hello, now)
	if hello.StartMilliseconds == 0 && hello.Start > now.Unix() {
		// The clock has stepped back since, and the source files the time until then under its first tick.
		r.recordLead(now.Unix(), hello.Start, time.Unix(hello.Start, 0).Sub(now))
	}
	admitted := &sourceState{ID: hello.Source, Start: hello.Start, Cursor: hello.Start - 1, SyncedTick: hello.Acknowledged + 1, StartedAt: hello.Start * 1000}
	// An unverified report from before a crash has the source's ticks up to the cursor at its seal.
	for _, round := range r.rounds {
		admitted.Cursor = max(admitted.Cursor, round.SealedCursors[hello.Source])
	}
	if hello.StartMilliseconds/1000 == hello.Start {
		admitted.StartedAt = hello.StartMilliseconds
	} else if now.Unix() >= hello.Start && r.interruptedAt.Unix() < hello.Start {
		admitted.StartedAt = min(now.UnixMilli(), (hello.Start+1)*1000)
	}
	t.Known, t.HasHadSource = append(t.Known, admitted), true
	return admitted, nil
}

// recordRefusedSource makes the rounds wait for a source that has found no free connection. A daemon counts as disconnected.
// A batch may have no event yet, so it only delays a seal while it keeps trying.
func (r *Relay) recordRefusedSource(hello tick.Hello, now time.Time) {
	if hello.Batch {
		r.sourceExpectedAt = now
	} else if source, err := r.admitSource(hello, now); err == nil && source.session == nil && !source.HasSaidGoodbye {
		source.EndedAt = now.UnixMilli()
	}
}

// rewindSources makes the sources repeat the ticks that have reached a round before its descriptor. It changes nothing
// and returns false if one of those ticks cannot be repeated, or may have been counted in a later round.
func (r *Relay) rewindSources(round *roundState) bool {
	first := int64(round.ID)
	isFinal := func(source *sourceState) bool {
		return source.acknowledged >= max(first, source.Start) || source.Cursor >= max(round.Times.End, source.Start)
	}
	if r.sources.ForgottenThrough >= first || slices.ContainsFunc(r.sources.Known, isFinal) {
		return false
	}
	for _, source := range r.sources.Known {
		if session := source.session; session != nil && source.hasReached(first) {
			session.refuse(true, "round %s has been described: send the unacknowledged ticks again", round.ID)
			session.notify()
		}
		if cursor := max(first, source.Start) - 1; source.Cursor > cursor {
			source.Cursor, source.HasSaidGoodbye = cursor, false
		}
	}
	return true
}

// computeOldestTick returns the start of the oldest round that the relay holds, or the current tick if that is earlier.
func (r *Relay) computeOldestTick(now time.Time) int64 {
	if len(r.rounds) == 0 {
		return now.Unix()
	}
	return min(now.Unix(), int64(r.rounds[0].ID))
}

// skipTicks records that a source has lost its ticks up to and including last.
func (r *Relay) skipTicks(source *sourceState, last int64) {
	// retractFutureTimes may have moved the cursor before the source's start, where it has no tick to lose.
	if cursor := min(last, source.Start-1); cursor > source.Cursor {
		r.giveUpTicks(source.Start, source.Start, "came ahead of their time")
		source.Cursor = cursor
	}
	if last > source.Cursor {
		r.giveUpTicks(source.Cursor+1, last, "are lost")
		// A source that has discarded ticks up to the current one or beyond files that time under the next one.
		r.recordLead(last+1, last+1, time.Unix(last+1, 0).Sub(r.env.Now()))
		r.advanceCursor(source, last)
	}
}

func (r *Relay) giveUpTicks(first, last int64, cause string) {
	for _, round := range r.rounds {
		if round.overlaps(first, last) {
			r.giveUp(round, round.selectLossTransition(), "a source's ticks from %s to %s %s", formatTick(first), formatTick(last), cause)
		}
	}
}

// advanceCursor marks a source's ticks up to and including last as consumed.
func (r *Relay) advanceCursor(source *sourceState, last int64) {
	now := r.observeClock()
	r.recordTicksAhead(source, last, now)
	r.recordLaggingTicks(source, last, now)
	r.recordUntimedBacklog(source, now)
	for _, round := range r.rounds {
		if !round.overlaps(source.Cursor+1, last) {
			continue
		}
		if round.Phase.isSealed() {
			source.LateThrough = min(last, round.Times.End-1)
		}
		if last >= round.Times.End-1 {
			r.env.Wake()
		}
		round.HasTicks = true
	}
	source.Cursor, source.hasDelivered = last, true
	r.learnOverlap(now)
}
