package relay

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/tick"
)

// awaitedSourcesName is the state file with the sources that have run in a round whose enrollment the keepers do not hold.
// A run that follows a crash may count that round anew, and would take such a source's crash for a gap.
const awaitedSourcesName = "awaited-sources"

// forgottenSourceID is the key of the entry for the sources that have left sourceTable.Known. No hello has that ID.
const forgottenSourceID = ""

// awaitedSourceStore is the content and the state of that file. Each map has, by source ID, a tick of the round, or an upper
// bound of the last tick if the round had no descriptor.
type awaitedSourceStore struct {
	// inherited has the sources of earlier runs that this one does not know. latest is the content of the latest update, and
	// stored that of the latest one that has succeeded.
	inherited, latest, stored map[string]int64
	file                      stateFile
	// isClamped is set once clampInheritedTicks has changed inherited.
	isClamped bool
}

// loadAwaitedSources precedes loadConsents. Every run that can write creates both files, so if only consentsName exists,
// any source may have run until this start.
func (r *Relay) loadAwaitedSources() {
	a := &r.awaitedSources
	if r.env.LoadOrExit(awaitedSourcesName, &a.inherited) {
		a.latest, a.stored, a.file.isCurrent = maps.Clone(a.inherited), maps.Clone(a.inherited), true
		return
	}
	a.inherited = map[string]int64{}
	if _, err := r.env.Store.Read(consentsName); !errors.Is(err, fs.ErrNotExist) {
		a.inherited[forgottenSourceID] = tick.MaxTick
	}
	a.latest = maps.Clone(a.inherited)
	a.file.isCurrent = r.recordStorageOutcome(r.prepareAwaitedSourceUpdate()())
}

// findAwaitedTick returns the entry of a source whose last tick is lastTick, and whether it needs one. Only its last round matters,
// since no run takes an ended one. A round without a descriptor counts as not held by the keepers.
func (r *Relay) findAwaitedTick(lastTick int64, isRunning bool) (entry int64, isAwaited bool) {
	if round := r.findRound(lastTick); round != nil {
		return int64(round.ID), round.Phase.awaitsKeepers() && len(r.chains.records[round.ID].Held) == 0
	}
	if !isRunning {
		return lastTick, true
	}
	// An upper bound avoids a write per tick.
	if index := slices.IndexFunc(r.rounds, func(round *roundState) bool { return lastTick < int64(round.ID) }); index >= 0 {
		return int64(r.rounds[index].ID) - 1, true
	}
	return tick.MaxTick, true
}

// computeStartTick returns the latest tick in which this run can have started.
func (r *Relay) computeStartTick(now time.Time) int64 {
	return (r.clock.computeLatestTime(now) - r.env.GetUptime().Milliseconds()) / 1000
}

// clampInheritedTicks limits the entries of earlier runs to the start of this one, once the collectors' time has confirmed that.
func (r *Relay) clampInheritedTicks(now time.Time) {
	a := &r.awaitedSources
	if a.isClamped || !r.clock.isChecked {
		return
	}
	a.isClamped = true
	for id, entry := range a.inherited {
		a.inherited[id] = min(entry, r.computeStartTick(now))
	}
}

// saveAwaitedSources writes nothing while each round is enrolled before its start.
func (r *Relay) saveAwaitedSources(now time.Time) {
	a := &r.awaitedSources
	r.clampInheritedTicks(now)
	isOutdated := func(tick int64) bool { return len(r.rounds) > 0 && tick < r.computeOldestTick(now) }
	maps.DeleteFunc(a.inherited, func(id string, tick int64) bool { return r.findSource(id) != nil || isOutdated(tick) })
	entries := map[string]int64{}
	maps.Copy(entries, a.inherited)
	addEntry := func(id string, firstTick, lastTick int64, isRunning bool) {
		if entry, isAwaited := r.findAwaitedTick(lastTick, isRunning); isAwaited && lastTick >= firstTick && !isOutdated(entry) {
			entries[id] = max(entries[id], entry)
		}
	}
	addEntry(forgottenSourceID, 1, r.sources.ForgottenThrough, false)
	for _, source := range r.sources.Known {
		lastTick := source.computeLastTick()
		if source.isRunning() {
			lastTick = max(lastTick, now.Unix())
		}
		addEntry(source.ID, source.Start, lastTick, source.isRunning())
	}
	if !maps.Equal(entries, a.latest) {
		a.latest = entries
		r.startAwaitedSourceUpdate()
	}
}

// prepareAwaitedSourceUpdate removes a file that it cannot replace and that may lack an entry, which works on a full disk.
func (r *Relay) prepareAwaitedSourceUpdate() (update func() error) {
	entries := r.awaitedSources.latest
	return r.prepareFileUpdate(&r.awaitedSources.file, func() error {
		err := r.env.Store.Write(awaitedSourcesName, codec.Encode(entries))
		if err != nil && len(entries) > 0 {
			_ = r.env.Store.Remove(awaitedSourcesName) // err has the cause, and the write is repeated.
		}
		return err
	})
}

func (r *Relay) startAwaitedSourceUpdate() {
	a, entries := &r.awaitedSources, r.awaitedSources.latest
	r.startFileUpdate(&a.file, r.prepareAwaitedSourceUpdate(), func() {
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
		if !r.awaitedSources.isClamped {
			tick = min(tick, r.computeStartTick(r.env.Now()))
		}
		if round.Phase.isCounting() && round.overlaps(tick, tick) && r.findSource(id) == nil {
			return true
		}
	}
	return false
}
