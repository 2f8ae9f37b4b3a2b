package relay

import (
	"errors"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/tick"
)

// uncountedTickName is the state file with the latest tick whose round no later run may begin to count.
const uncountedTickName = "uncounted-tick"

// undescribedProbeInterval is the least time between a status and a probe of findLastUndescribedTick.
const undescribedProbeInterval = time.Second

// findLastUndescribedTick returns the last tick that may be acknowledged as uncounted, for a tick first that follows all
// held rounds. In batch mode that takes a status from that tick or later, which it requests: a restored disk could report
// a round that this run has not heard of, and no gap would show the missing ticks.
func (r *Relay) findLastUndescribedTick(first int64) int64 {
	if r.options.SourceMode == ContinuousMode {
		return tick.MaxTick
	}
	if len(r.links) == 0 {
		return 0
	}
	// A generation without a link has ended, and its rounds can no longer be adopted.
	l := r.links[max(slices.IndexFunc(r.links, func(l *link) bool { return l.tally.PublicKey == r.chain.At(first).Tally.PublicKey }), 0)]
	if errors.Is(l.LastError, node.ErrKeyNotListed) {
		return tick.MaxTick
	}
	if now := r.env.Now(); l.answeredAt.Unix() < first && first <= now.Unix() && now.Sub(l.answeredAt) >= undescribedProbeInterval && !l.isStatusAwaited {
		l.isStatusStale, l.isStatusAwaited = true, true
		r.env.Wake()
	}
	return l.answeredAt.Unix()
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

// retractUncountedTick moves back a tick that a clock which was ahead has left. Otherwise it would cost a round at every start.
func (r *Relay) retractUncountedTick(now time.Time) {
	if latest := r.clock.computeLatestTime(now) / 1000; r.clock.isChecked && r.uncountedTick > latest+maxWelcomeLead {
		r.uncountedTick = latest
		r.recordStorageOutcome(r.env.Store.Write(uncountedTickName, codec.Encode(latest)))
	}
}

// restoreUncountedTick makes the relay give up any round that it adopts and that starts by the saved tick. A tick that
// is ahead of the clock counts as the current one.
func (r *Relay) restoreUncountedTick() {
	if r.env.LoadOrExit(uncountedTickName, &r.uncountedTick) {
		r.sources.ForgottenThrough = max(r.sources.ForgottenThrough, min(r.uncountedTick, r.env.Now().Unix()))
	}
}
