package relay

import (
	"errors"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
)

// uncountedTickName is the state file with the latest tick whose round no later run may begin to count.
const uncountedTickName = "uncounted-tick"

// mayLackDescriptor reports whether a relay in batch mode has stored a schedule, and cannot ask its tally for more. It then leaves
// later ticks with the source, because a restored disk could report such a round without them, and no gap would show it.
func (r *Relay) mayLackDescriptor() bool {
	return r.options.SourceMode == BatchMode && r.schedule.sequence > 0 && !slices.ContainsFunc(r.links, func(l *link) bool {
		return l.LastError == nil && !l.answeredAt.IsZero() || errors.Is(l.LastError, node.ErrKeyNotListed)
	})
}

// saveUncountedTick records what neither an enrollment nor a gap would show to a run that follows a crash: that a batch
// up to last was acknowledged outside the held rounds.
func (r *Relay) saveUncountedTick(last int64) {
	if last <= r.uncountedTick {
		return
	}
	if r.recordStorageOutcome(r.env.Store.Write(uncountedTickName, codec.Encode(last))) {
		r.uncountedTick = last
	}
}

// restoreUncountedTick makes the relay give up any round that it adopts and that starts by the saved tick. A tick that
// is ahead of the clock counts as the current one.
func (r *Relay) restoreUncountedTick() {
	if r.env.LoadOrExit(uncountedTickName, &r.uncountedTick) {
		r.uncountedTick = min(r.uncountedTick, r.env.Now().Unix())
		r.sources.ForgottenThrough = max(r.sources.ForgottenThrough, r.uncountedTick)
	}
}
