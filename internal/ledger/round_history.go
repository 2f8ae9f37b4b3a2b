package ledger

import (
	"cmp"
	"slices"

	"github.com/kalvane/kalcount/internal/protocol"
)

// RoundHistory says what it shows that the ledger lacks the result of a round.
type RoundHistory struct {
	// IsSearched is false while another collector may still supply the result, or witness that there is none.
	IsSearched bool
	// IsWitnessed is set if a process that would know of the result has run since the round's end. No disk is a witness,
	// because an old one has the files of a node that was stopped.
	IsWitnessed bool
	// HasNewState is set if this node's state directory is newer than the round's end.
	HasNewState bool
}

// GetHistoryOf requires an entry without a result.
func (l *Ledger) GetHistoryOf(entry *Entry) RoundHistory {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// No result precedes the round's end.
	lastSecond := entry.Times.End - 1
	createdAt := cmp.Or(l.history.CreatedAt, protocol.EndOfTime)
	history := RoundHistory{HasNewState: createdAt > lastSecond, IsSearched: l.history.Searched.Contains(lastSecond)}
	history.IsWitnessed = l.history.Complete.Contains(lastSecond) || l.convertUptime(l.witnessStart) <= lastSecond && !history.HasNewState
	// Every collector has the certificate of a published round, but not every one has its result.
	if !history.IsWitnessed && !entry.IsCertified() {
		sets := l.listCollectorRanges(entry.Network, l.bindWitnessRule(listWitnessedByProcess))
		history.IsWitnessed = slices.ContainsFunc(sets, func(set protocol.Ranges) bool { return set.Contains(lastSecond) })
	}
	if history.HasNewState {
		return history
	}
	history.IsSearched = createdAt < int64(entry.ID) || l.history.Searched.Contains(int64(entry.ID)) || l.hasCaughtUpWithGeneration(entry.Network)
	if !history.IsWitnessed && slices.ContainsFunc(l.peers, l.mayWitnessSoon) {
		history.IsSearched = false
	}
	return history
}

// mayWitnessSoon reports whether the first exchange with p has neither ended nor failed, shortly after the start.
func (l *Ledger) mayWitnessSoon(p *peer) bool {
	return p.fetchedAnswer.number == 0 && p.sync.LastError == nil && l.env.GetUptime()-l.openedAt < 2*l.computeTiming().SyncTimeout
}
