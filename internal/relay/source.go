package relay

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/tick"
)

// maxSourceCount limits the sources that the relay remembers, each until its rounds are closed.
const maxSourceCount = 16384

// source is one run of a program that sends events. Every field is a time or a connection state.
type source struct {
	ID    string `cbor:"id"`
	Start int64  `cbor:"start"`
	// CoveredFrom is Start or, if the source continues an unbroken series of sources, the first tick of that series.
	CoveredFrom int64 `cbor:"covered_from"`
	// Cursor is the latest tick that has been applied or is known to be lost.
	Cursor int64 `cbor:"cursor"`
	// LateThrough is the latest tick that arrived after its round was sealed.
	LateThrough    int64 `cbor:"late_through"`
	HasSaidGoodbye bool  `cbor:"has_said_goodbye"`
	// DisconnectedAt is when the latest connection ended, in Unix seconds. It is zero while session is set.
	DisconnectedAt int64 `cbor:"disconnected_at"`

	session *Session
	// checkpointed is the cursor of the latest periodic checkpoint.
	checkpointed int64
	// isSavedAsGone is set once a checkpoint of this epoch lists the source as disconnected. A relay restored from
	// that checkpoint would not wait for the source, so its return begins an epoch.
	isSavedAsGone bool
}

// wasRunningAt reports whether the source has delivered the tick before boundary and had not ended by then.
func (s *source) wasRunningAt(boundary int64) bool {
	return s.Start < boundary && (s.Cursor >= boundary || s.Cursor == boundary-1 && !s.HasSaidGoodbye)
}

func formatTick(tick int64) string { return time.Unix(tick, 0).UTC().Format(time.RFC3339) }

// admitSource returns the source that hello names, new or known, or the reason to refuse it for now.
func (r *Relay) admitSource(hello tick.Hello) (*source, error) {
	index := slices.IndexFunc(r.sources, func(known *source) bool { return known.ID == hello.Source })
	if r.options.CheckpointInterval > 0 && slices.ContainsFunc(r.sources, func(other *source) bool {
		return other.ID != hello.Source && other.session != nil && !other.HasSaidGoodbye
	}) {
		return nil, errors.New("checkpoint_interval allows one source at a time, and another is connected")
	}
	if index >= 0 {
		known := r.sources[index]
		if known.DisconnectedAt = 0; known.isSavedAsGone && r.options.CheckpointInterval > 0 {
			known.isSavedAsGone = false
			r.beginEpoch()
		}
		return known, nil
	}
	if r.forgetSources(); len(r.sources) >= maxSourceCount {
		return nil, fmt.Errorf("the limit of %d sources in the open rounds is reached", maxSourceCount)
	}
	admitted := &source{ID: hello.Source, Start: hello.Start, CoveredFrom: hello.Start, Cursor: hello.Start - 1, checkpointed: hello.Start - 1}
	if r.coveredFrom != 0 {
		admitted.CoveredFrom = min(r.coveredFrom, hello.Start)
	}
	r.sources = append(r.sources, admitted)
	if r.options.CheckpointInterval > 0 {
		r.beginEpoch()
	}
	return admitted, nil
}

// forgetSources drops the sources that are not connected and have no tick in a round that the relay holds.
func (r *Relay) forgetSources() {
	oldest := r.env.Now().Unix()
	if len(r.rounds) > 0 {
		oldest = min(oldest, int64(r.rounds[0].ID))
	}
	r.sources = slices.DeleteFunc(r.sources, func(known *source) bool {
		return known.session == nil && known.DisconnectedAt != 0 && max(known.Cursor+1, known.DisconnectedAt) < oldest
	})
}

// skipTicks records that a source has lost its ticks up to and including last.
func (r *Relay) skipTicks(from *source, last int64) {
	if last <= from.Cursor {
		return
	}
	for _, held := range r.rounds {
		if held.report == nil && from.Cursor+1 < held.Times.End && int64(held.ID) <= last {
			r.exclude(held, "a source has lost its ticks from %s to %s", formatTick(from.Cursor+1), formatTick(last))
		}
	}
	r.advanceCursor(from, last)
}

// advanceCursor marks a source's ticks up to and including last as consumed.
func (r *Relay) advanceCursor(from *source, last int64) {
	now := r.env.Now()
	startedRound := r.startedRound
	for _, held := range r.rounds {
		if from.Cursor+1 >= held.Times.End || int64(held.ID) > last {
			continue
		}
		startedRound = max(startedRound, held.ID)
		if held.report != nil {
			from.LateThrough = min(last, held.Times.End-1)
			if now.Before(held.Times.EndTime()) {
				r.exclude(held, "the clock has stepped back into the round after it was sealed")
			}
		}
		if last >= held.Times.End-1 {
			r.env.Wake()
		}
	}
	from.Cursor, r.consumedThrough = last, max(r.consumedThrough, last)
	// After a crash, a clock that has stepped back would make the relay believe that it ran before the start.
	if startedRound > r.startedRound {
		r.saveStartedRound(startedRound)
	}
}

// checkSourceClocks excludes a round that a source has passed ahead of the relay's clock: the source files the
// round's events under a later tick.
func (r *Relay) checkSourceClocks(held *round, now int64) {
	if !held.contains(now) || now >= held.Times.End-clockTolerance {
		return
	}
	for _, session := range r.sessions {
		if from := session.source; from != nil && !from.HasSaidGoodbye && from.Cursor >= held.Times.End-1 {
			r.exclude(held, "a source's ticks have reached %s, ahead of the relay's clock", formatTick(from.Cursor))
		}
	}
}

// explainWait says which ticks of a round the relay still lacks, or returns "" if it has them all.
func (r *Relay) explainWait(held *round) string {
	for _, from := range r.sources {
		// A source that was gone before the round began is taken to have ended then. After a clock step, its open
		// tick can be later than its disconnection.
		isGone := from.session == nil && max(from.DisconnectedAt, from.Cursor+1) < int64(held.ID)
		if from.HasSaidGoodbye || isGone || from.Cursor >= held.Times.End-1 {
			continue
		}
		if from.session == nil {
			return fmt.Sprintf("a source disconnected without a goodbye, and its ticks after %s are missing", formatTick(from.Cursor))
		}
		if !r.env.Now().Before(held.Times.EndTime()) {
			return fmt.Sprintf("a source has not yet sent its ticks after %s", formatTick(from.Cursor))
		}
	}
	isCovered := r.coveredFrom != 0 && r.coveredFrom < held.Times.End
	if !isCovered && !slices.ContainsFunc(r.sources, func(from *source) bool { return from.CoveredFrom < held.Times.End && from.Cursor >= held.Times.End-1 }) {
		return noSourceReason
	}
	return ""
}

const noSourceReason = "no source is connected to the event socket"

// explainUncounted says why a source's events of the given tick are in no total, or returns "" if the relay can
// still report them. The answer is the same for every tick up to and including through.
func (r *Relay) explainUncounted(from *source, first int64) (reason string, through int64) {
	through = tick.MaxTick
	for _, held := range slices.Backward(r.rounds) {
		switch {
		case first < int64(held.ID):
			through = int64(held.ID) - 1
		case !held.contains(first):
		case held.exclusion != "":
			return fmt.Sprintf("round %s: %s", held.ID, held.exclusion), held.Times.End - 1
		case first <= from.LateThrough:
			return fmt.Sprintf("round %s was sealed before the tick arrived", held.ID), min(from.LateThrough, held.Times.End-1)
		case first > from.Cursor && held.report != nil:
			return fmt.Sprintf("round %s is sealed, and the clock has stepped back into it", held.ID), held.Times.End - 1
		default:
			return "", held.Times.End - 1
		}
	}
	if through < tick.MaxTick {
		return fmt.Sprintf("the next round is %s", protocol.RoundID(through+1)), through
	}
	return "the relay has no descriptor for the current round", through
}

// computeAcknowledgeable returns the latest tick that a source may discard.
func (r *Relay) computeAcknowledgeable(from *source) int64 {
	last := from.Cursor
	if r.options.CheckpointInterval > 0 {
		last = from.checkpointed
	}
	for _, held := range r.rounds {
		if held.mustRegister && held.exclusion == "" {
			last = min(last, int64(held.ID)-1)
		}
	}
	return last
}
