package keeper

import (
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/protocol"
)

// mayAbort reports whether this keeper may sign an abort vote for entry. With a certificate it may have
// released, and before it has caught up it may have forgotten a certificate.
func (k *Keeper) mayAbort(entry *ledger.Entry) bool {
	keeperIndex := entry.Network.FindKeeper(k.env.Key.Public())
	if keeperIndex < 0 || entry.Outline.Aborts.Has(keeperIndex) {
		return false
	}
	return entry.NeedsMasks() && !entry.IsCertified() && k.ledger.IsCaughtUp(entry.ID)
}

// findAbortCause applies the abort rule. A keeper that has voted aborts only after another keeper has: its vote may
// be part of a certificate that it has not seen.
func (k *Keeper) findAbortCause(entry *ledger.Entry, isExpired bool) (protocol.AbortCause, bool) {
	switch {
	case !k.mayAbort(entry):
		return "", false
	case isExpired && k.findBallot(entry.ID) == nil:
		return protocol.AbortExpired, true
	}
	return protocol.AbortFollowed, entry.Outline.Aborts != 0
}

func (k *Keeper) abortIfDue(id protocol.RoundID, isExpired bool) {
	k.decisionMutex.Lock()
	defer k.decisionMutex.Unlock()
	entry := k.ledger.Get(id)
	if entry == nil {
		return
	}
	if cause, isDue := k.findAbortCause(entry, isExpired); isDue {
		k.abort(entry, cause)
	} else if _, isRecorded := k.unreachableAtExpiry[id]; isExpired && !isRecorded {
		k.unreachableAtExpiry[id] = k.ledger.ListAbsent(entry)
	}
}

// abort erases the round key before it signs, so that no abort vote exists beside the key.
func (k *Keeper) abort(entry *ledger.Entry, cause protocol.AbortCause) {
	k.eraseRoundKeys(entry.ID)
	aborts := make([]protocol.Abort, len(entry.Network.Keepers))
	own := &aborts[entry.Network.FindKeeper(k.env.Key.Public())]
	own.Cause, own.Unreachable = cause, k.unreachableAtExpiry[entry.ID]
	delete(k.unreachableAtExpiry, entry.ID)
	if cause == protocol.AbortExpired {
		own.Unreachable = k.ledger.ListAbsent(entry)
	}
	entry.SignAbort(k.env.Key, own)
	if err := k.ledger.Merge(&protocol.Evidence{Round: entry.ID, Aborts: aborts}); err != nil {
		// The network file may have moved the round since entry was read.
		if !entry.BelongsTo(k.ledger.GetChain()) {
			return
		}
		k.env.Fail(err)
	}
	k.env.Logger.Warn("voted to abort", "round", entry.ID, "cause", cause)
}
