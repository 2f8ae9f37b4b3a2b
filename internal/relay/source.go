package relay

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/tick"
)

// maxSourceCount limits the sources that the relay remembers, each until its rounds are closed.
const maxSourceCount = 16384

// minDaemonTickCount is the length of a run from which a source is taken for a daemon, which can run again without
// reaching the relay. A shorter source may start only when it has events, so its absence must not show in a result.
// See journal/absent-daemons.md.
const minDaemonTickCount = 600

// sourceState is one run of a program that sends events. Every field is a time or a connection state.
type sourceState struct {
	ID    string `cbor:"id"`
	Start int64  `cbor:"start"`
	// CoveredFrom is Start or, if the source continues an unbroken series of sources, the first tick of that series.
	CoveredFrom int64 `cbor:"covered_from"`
	// Cursor is the latest tick that has been applied or is known to be lost.
	Cursor int64 `cbor:"cursor"`
	// LateThrough is the latest tick that arrived after its round was sealed.
	LateThrough    int64 `cbor:"late_through"`
	HasSaidGoodbye bool  `cbor:"has_said_goodbye"`
	// DisconnectedAt is when the latest connection ended, in Unix seconds. It is zero while session is set, and for a
	// source that was connected in the resumed checkpoint until the tally's clock has dated the resume.
	DisconnectedAt int64 `cbor:"disconnected_at"`

	session *Session
	// checkpointed is the cursor of the latest periodic checkpoint.
	checkpointed int64
	// isSavedAsDisconnected is set once a checkpoint of this epoch lists the source as disconnected. A relay restored from
	// that checkpoint would not wait for the source, so its return begins an epoch.
	isSavedAsDisconnected bool
	// successorRound is the start of a closed round after Cursor that had a source, or zero.
	successorRound int64
}

// wasRunningAt reports whether the source has delivered the tick before boundary and had not ended by then.
func (s *sourceState) wasRunningAt(boundary int64) bool {
	isAtBoundary := s.Cursor == boundary-1 && !s.HasSaidGoodbye
	return s.Start < boundary && (s.Cursor >= boundary || isAtBoundary)
}

func (s *sourceState) isDaemon() bool { return s.Cursor-s.Start >= minDaemonTickCount }

// hasSource reports whether a source has run during the round, or is connected and has started before its end.
func (r *Relay) hasSource(round *roundState) bool {
	return slices.ContainsFunc(r.sources, func(source *sourceState) bool {
		isRunning := source.session != nil && !source.HasSaidGoodbye
		return source.Start < round.Times.End && (isRunning || max(source.Start, source.Cursor) >= int64(round.ID))
	})
}

func formatTick(tick int64) string { return time.Unix(tick, 0).UTC().Format(time.RFC3339) }

// admitSource returns the source that hello names, new or known, or the reason to refuse it for now.
func (r *Relay) admitSource(hello tick.Hello) (*sourceState, error) {
	index := slices.IndexFunc(r.sources, func(known *sourceState) bool { return known.ID == hello.Source })
	isOtherConnected := func(other *sourceState) bool {
		return other.ID != hello.Source && other.session != nil && !other.HasSaidGoodbye
	}
	if r.options.CheckpointInterval > 0 && slices.ContainsFunc(r.sources, isOtherConnected) {
		return nil, errors.New("checkpoint_interval allows one source at a time, and another is connected")
	}
	if index >= 0 {
		known := r.sources[index]
		known.DisconnectedAt, known.successorRound = 0, 0
		if known.isSavedAsDisconnected && r.options.CheckpointInterval > 0 {
			known.isSavedAsDisconnected = false
			r.beginEpoch()
		}
		return known, nil
	}
	r.forgetSources()
	if len(r.sources) >= maxSourceCount {
		return nil, fmt.Errorf("the limit of %d sources in the open rounds is reached", maxSourceCount)
	}
	admitted := &sourceState{ID: hello.Source, Start: hello.Start, CoveredFrom: hello.Start, Cursor: hello.Start - 1, checkpointed: hello.Start - 1}
	if r.coveredFrom != 0 {
		admitted.CoveredFrom = min(r.coveredFrom, hello.Start)
	}
	r.sources = append(r.sources, admitted)
	r.forgetSources() // admitted may succeed a daemon.
	if r.options.CheckpointInterval > 0 {
		r.beginEpoch()
	}
	return admitted, nil
}

// recordSuccessorRound sets successorRound of the sources that ended before round, if it has started and has a source.
func (r *Relay) recordSuccessorRound(round *roundState) {
	if r.env.Now().Before(round.ID.Time()) || !r.hasSource(round) {
		return
	}
	for _, known := range r.sources {
		if known.session == nil && known.Cursor < int64(round.ID) {
			known.successorRound = cmp.Or(known.successorRound, int64(round.ID))
		}
	}
}

// forgetSources drops the sources that are not connected and have no tick in a round that the relay holds. It keeps
// one daemon for explainWait until the oldest round, or a closed one after the daemon's last, has a source.
func (r *Relay) forgetSources() {
	oldest, keepsDaemons := r.env.Now().Unix(), true
	if len(r.rounds) > 0 {
		oldest, keepsDaemons = min(oldest, int64(r.rounds[0].ID)), !r.hasSource(r.rounds[0])
	}
	r.sources = slices.DeleteFunc(r.sources, func(known *sourceState) bool {
		if keepsDaemons && known.isDaemon() && (known.successorRound == 0 || known.successorRound > oldest) {
			keepsDaemons = false // More could fill maxSourceCount, and then no source could succeed them.
			return false
		}
		return known.session == nil && known.DisconnectedAt != 0 && max(known.Cursor+1, known.DisconnectedAt) < oldest
	})
}

// skipTicks records that a source has lost its ticks up to and including last.
func (r *Relay) skipTicks(source *sourceState, last int64) {
	if last <= source.Cursor {
		return
	}
	for _, round := range r.rounds {
		if round.report == nil && source.Cursor+1 < round.Times.End && int64(round.ID) <= last {
			r.exclude(round, "a source has lost its ticks from %s to %s", formatTick(source.Cursor+1), formatTick(last))
		}
	}
	r.advanceCursor(source, last)
}

// advanceCursor marks a source's ticks up to and including last as consumed.
func (r *Relay) advanceCursor(source *sourceState, last int64) {
	now := r.env.Now()
	startedRound := r.startedRound
	for _, round := range r.rounds {
		if source.Cursor+1 >= round.Times.End || int64(round.ID) > last {
			continue
		}
		startedRound = max(startedRound, round.ID)
		if round.report != nil {
			source.LateThrough = min(last, round.Times.End-1)
			if now.Before(round.Times.EndTime()) {
				r.exclude(round, "the clock has stepped back into the round after it was sealed")
			}
		}
		if last >= round.Times.End-1 {
			r.env.Wake()
		}
	}
	source.Cursor, r.consumedThrough = last, max(r.consumedThrough, last)
	// After a crash, a clock that has stepped back would make the relay believe that it ran before the start.
	if startedRound > r.startedRound {
		r.saveStartedRound(startedRound)
	}
	r.saveUndescribedRound(last)
}

// checkSourceClocks excludes a round that a source has passed ahead of the relay's clock: the source files the
// round's events under a later tick.
func (r *Relay) checkSourceClocks(round *roundState, now int64) {
	if !round.contains(now) || now >= round.Times.End-clockTolerance {
		return
	}
	for _, session := range r.sessions {
		if source := session.source; source != nil && !source.HasSaidGoodbye && source.Cursor >= round.Times.End-1 {
			r.exclude(round, "a source's ticks have reached %s, ahead of the relay's clock", formatTick(source.Cursor))
		}
	}
}

// explainWait says which ticks of a round the relay still lacks, or returns "" if it has them all.
func (r *Relay) explainWait(round *roundState) string {
	for _, source := range r.sources {
		// A source that disconnected before the round began is taken to have ended then. After a clock step, its open
		// tick can be later than its disconnection.
		hasEndedBefore := source.DisconnectedAt != 0 && max(source.DisconnectedAt, source.Cursor+1) < int64(round.ID)
		if source.HasSaidGoodbye || hasEndedBefore || source.Cursor >= round.Times.End-1 {
			continue
		}
		if source.session == nil {
			return fmt.Sprintf("a source disconnected without a goodbye, and its ticks after %s are missing", formatTick(source.Cursor))
		}
		if !r.env.Now().Before(round.Times.EndTime()) {
			return fmt.Sprintf("a source has not yet sent its ticks after %s", formatTick(source.Cursor))
		}
	}
	isCovered := r.coveredFrom != 0 && r.coveredFrom < round.Times.End
	coversLastTick := func(source *sourceState) bool {
		return source.CoveredFrom < round.Times.End && source.Cursor >= round.Times.End-1
	}
	if !isCovered && !slices.ContainsFunc(r.sources, coversLastTick) {
		return noSourceReason
	}
	// A daemon's goodbye covers only the rest of its round.
	if slices.ContainsFunc(r.sources, (*sourceState).isDaemon) && !r.hasSource(round) {
		return noSourceReason
	}
	return ""
}

const noSourceReason = "no source is connected to the event socket"

// explainUncounted says why a source's events of the given tick are in no total, or returns "" if the relay can
// still report them. The answer is the same for every tick up to and including through.
func (r *Relay) explainUncounted(source *sourceState, first int64) (reason string, through int64) {
	through = tick.MaxTick
	for _, round := range slices.Backward(r.rounds) {
		switch {
		case first < int64(round.ID):
			through = int64(round.ID) - 1
		case !round.contains(first):
		case round.exclusion != "":
			return fmt.Sprintf("round %s: %s", round.ID, round.exclusion), round.Times.End - 1
		case first <= source.LateThrough:
			return fmt.Sprintf("round %s was sealed before the tick arrived", round.ID), min(source.LateThrough, round.Times.End-1)
		case first > source.Cursor && round.report != nil:
			return fmt.Sprintf("round %s is sealed, and the clock has stepped back into it", round.ID), round.Times.End - 1
		default:
			return "", round.Times.End - 1
		}
	}
	if through < tick.MaxTick {
		return fmt.Sprintf("the next round is %s", protocol.RoundID(through+1)), through
	}
	return "the relay has no descriptor for the current round", through
}

// computeAcknowledgeable returns the latest tick that a source may discard.
func (r *Relay) computeAcknowledgeable(source *sourceState) int64 {
	last := source.Cursor
	if r.options.CheckpointInterval > 0 {
		last = source.checkpointed
	}
	for _, round := range r.rounds {
		if round.exclusion == "" && last >= int64(round.ID) && (round.needsStoredEnrollment || r.computeStartDelay(round) > 0) {
			last = min(last, int64(round.ID)-1)
		}
	}
	return last
}
