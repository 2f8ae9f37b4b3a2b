package relay

import "github.com/kalvane/kalcount/internal/codec"

// uncountedTickName is the state file with the latest tick that the relay has acknowledged outside its rounds.
const uncountedTickName = "uncounted-tick"

// saveUncountedTick precedes the acknowledgment of ticks up to last that are in no held round. No enrollment fences
// them, and in batch mode no gap shows them either, so a run that follows a crash would report their round without them.
func (r *Relay) saveUncountedTick(last int64) {
	if r.options.SourceMode != BatchMode || last <= r.uncountedTick {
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
