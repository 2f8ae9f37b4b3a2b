package relay

import (
	"maps"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
)

// awaitedSourcesName is the state file with the sources that have run in a round whose enrollment the keepers do not hold.
// A run that follows a crash may count that round anew, and would take such a source's crash for a gap.
const awaitedSourcesName = "awaited-sources"

// awaitedSourceStore is the content and the state of that file. Each map has, by source ID, a tick of the round.
type awaitedSourceStore struct {
	// inherited has the sources of earlier runs that this one does not know. latest is the content of the latest update, and
	// stored that of the latest one that has succeeded.
	inherited, latest, stored map[string]int64
	file                      stateFile
}

func (r *Relay) loadAwaitedSources() {
	a := &r.awaitedSources
	r.env.LoadOrExit(awaitedSourcesName, &a.inherited)
	a.latest, a.stored, a.file.isCurrent = maps.Clone(a.inherited), maps.Clone(a.inherited), true
}

// findAwaitedTick returns the source's entry, if it needs one. Only its last round matters, since no run takes an ended one.
// A batch needs none unless it has failed, because its sender keeps a record.
func (r *Relay) findAwaitedTick(source *sourceState, now time.Time) (tick int64, isAwaited bool) {
	tick, hasFailed := source.computeLastTick(), source.session == nil && !source.HasSaidGoodbye
	if source.isRunning() {
		tick = max(tick, now.Unix())
	}
	round := r.findRound(tick)
	if round == nil || tick < source.Start || source.IsBatch && !hasFailed {
		return tick, hasFailed
	}
	return int64(round.ID), round.Phase.awaitsKeepers() && len(r.chains.records[round.ID].Held) == 0
}

// saveAwaitedSources writes nothing while each round is enrolled before its start.
func (r *Relay) saveAwaitedSources(now time.Time) {
	a := &r.awaitedSources
	isOutdated := func(tick int64) bool { return len(r.rounds) > 0 && tick < r.computeOldestTick(now) }
	maps.DeleteFunc(a.inherited, func(id string, tick int64) bool { return r.findSource(id) != nil || isOutdated(tick) })
	entries := map[string]int64{}
	maps.Copy(entries, a.inherited)
	for _, source := range r.sources.Known {
		if tick, isAwaited := r.findAwaitedTick(source, now); isAwaited && !isOutdated(tick) {
			entries[source.ID] = tick
		}
	}
	if !maps.Equal(entries, a.latest) {
		a.latest = entries
		r.startAwaitedSourceUpdate()
	}
}

func (r *Relay) startAwaitedSourceUpdate() {
	a, entries := &r.awaitedSources, r.awaitedSources.latest
	update := r.prepareFileUpdate(&a.file, func() error { return r.env.Store.Write(awaitedSourcesName, codec.Encode(entries)) })
	r.startFileUpdate(&a.file, update, func() {
		if a.file.isCurrent {
			// A source is taken to run for as long as its run file stays.
			a.stored, r.runListing.dueAt = entries, 0
		}
	})
}

// isUnsaved reports whether the source with the given ID needs an entry that the file lacks.
func (a *awaitedSourceStore) isUnsaved(id string) bool {
	_, isAwaited := a.latest[id]
	_, isStored := a.stored[id]
	return isAwaited && !isStored
}

// lacksAwaitedSource reports whether a source that an earlier run has known in the round has not connected since.
func (r *Relay) lacksAwaitedSource(round *roundState) bool {
	for id, tick := range r.awaitedSources.inherited {
		if round.Phase.isCounting() && round.overlaps(tick, tick) && r.findSource(id) == nil {
			return true
		}
	}
	return false
}
