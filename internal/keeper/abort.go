package keeper

import (
	"maps"
	"slices"

	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// isUndecided reports whether this keeper has signed no abort vote for entry, and knows of no certificate. With a
// certificate it may have released.
func (k *Keeper) isUndecided(entry *ledger.Entry) bool {
	keeperIndex := entry.Network.FindKeeper(k.env.Key.Public())
	return keeperIndex >= 0 && !entry.Outline.Aborts.Has(keeperIndex) && !entry.Outline.HasResult() && !entry.IsCertified()
}

// findAbortCause applies the abort rule. A keeper that has voted aborts only after another keeper has: its vote may
// be part of a certificate that it has not seen. Before it has caught up, it may have forgotten a certificate.
func (k *Keeper) findAbortCause(entry *ledger.Entry, isExpired bool) (_ protocol.AbortCause, isDue bool) {
	isCaughtUp := k.ledger.IsCaughtUp(entry.ID)
	if isExpired && k.findBallot(entry.ID) == nil {
		return protocol.AbortExpired, isCaughtUp
	}
	return protocol.AbortFollowed, isCaughtUp && entry.Outline.Aborts != 0
}

func (k *Keeper) abortDueRounds(alarm *node.Alarm) {
	watchedIDs := k.listWatchedRounds()
	for _, entry := range k.ledger.ListOpen() {
		isExpired := alarm.IsDue(entry.Times.ExpiryTime())
		if (isExpired || entry.Outline.Aborts != 0 || !slices.Contains(watchedIDs, entry.ID)) && k.isUndecided(entry) {
			k.abortIfDue(entry.ID, isExpired)
		}
	}
	for _, id := range watchedIDs {
		if entry := k.ledger.Get(id); entry == nil || entry.IsClosed() {
			k.closeWatchedRound(id)
		}
	}
}

func (k *Keeper) listWatchedRounds() []protocol.RoundID {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return slices.Sorted(maps.Keys(k.abortDrafts))
}

func (k *Keeper) abortIfDue(id protocol.RoundID, isExpired bool) {
	k.decisionMutex.Lock()
	defer k.decisionMutex.Unlock()
	if entry := k.ledger.Get(id); entry != nil && entry.NeedsMasks() {
		k.applyAbortRule(entry, isExpired)
	}
}

// applyAbortRule reports whether it has aborted. The caller holds decisionMutex.
func (k *Keeper) applyAbortRule(entry *ledger.Entry, isExpired bool) bool {
	if !k.isUndecided(entry) {
		return false
	}
	cause, isDue := k.findAbortCause(entry, isExpired)
	draft := k.abortDrafts[entry.ID]
	if draft == nil && (isExpired || isDue || entry.IsAborted()) {
		draft = &protocol.Abort{Cause: cause, Unreachable: k.ledger.ListAbsent(entry)}
	}
	k.mutex.Lock()
	k.abortDrafts[entry.ID] = draft
	k.mutex.Unlock()
	if isDue {
		k.abort(entry, *draft)
	}
	return isDue
}

// closeWatchedRound votes in a round that the others have aborted without this keeper. They may be the absent keepers,
// and the round's reason then depends on this vote.
func (k *Keeper) closeWatchedRound(id protocol.RoundID) {
	k.decisionMutex.Lock()
	defer k.decisionMutex.Unlock()
	_, isWatched := k.abortDrafts[id]
	entry := k.ledger.Get(id)
	owesVote := isWatched && entry != nil && entry.IsAborted() && k.isUndecided(entry)
	if !owesVote || k.applyAbortRule(entry, !k.env.Now().Before(entry.Times.ExpiryTime())) {
		k.unwatchRound(id)
	}
}

func (k *Keeper) unwatchRound(id protocol.RoundID) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	delete(k.abortDrafts, id)
}

// abort erases the round key before it signs, so that no abort vote exists beside the key.
func (k *Keeper) abort(entry *ledger.Entry, vote protocol.Abort) {
	k.eraseRoundKeys(entry.ID)
	keeperIndex := entry.Network.FindKeeper(k.env.Key.Public())
	// A keeper that was not running at the expiry drafts its vote before any poll has ended.
	if vote.Unreachable.Has(keeperIndex) {
		vote.Unreachable |= k.ledger.ListAbsent(entry)
	}
	entry.SignAbort(k.env.Key, &vote)
	aborts := make([]protocol.Abort, len(entry.Network.Keepers))
	aborts[keeperIndex] = vote
	if err := k.ledger.Merge(&protocol.Evidence{Round: entry.ID, Aborts: aborts}); err != nil {
		// The network file may have moved the round since entry was read.
		if !entry.BelongsTo(k.ledger.GetChain()) {
			return
		}
		k.env.Fail(err)
	}
	k.env.Logger.Warn("voted to abort", "round", entry.ID, "cause", vote.Cause)
}
