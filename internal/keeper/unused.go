package keeper

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The tally asks for keys before it has a draft. A key commits a node to nothing until the node accepts a draft,
// which it records beside the key: the tally can then complete the descriptor, and withhold it. Until then a key blocks no
// overlapping round, and after its round's start it is erased.

// noDraftEnd is recorded before a round's first key. A key without any record, such as one of an earlier release, or
// with a corrupt log counts as listed in a draft.
const noDraftEnd = 1

// beginDraftRecords precedes the storing of a key or share. The caller holds decisionMutex.
func (k *Keeper) beginDraftRecords(id protocol.RoundID) {
	if !k.holdsKey(id, heldKey.isStored) {
		k.openPartLog(id).recordDraft(noDraftEnd)
	}
}

// recordDraft durably records the acceptance of a draft with the given end. p may be nil.
func (p *partLog) recordDraft(end int64) {
	if p != nil && p.draftEnd.Load() < end {
		p.appendMarker(codec.Encode(end))
	}
}

// getDraftEnd returns protocol.ReplicaResponse.DraftEnd. The caller holds decisionMutex.
func (k *Keeper) getDraftEnd(id protocol.RoundID) (end int64) {
	if entry := k.ledger.Get(id); entry != nil {
		end = entry.Times.End
	}
	for _, key := range k.listKeys() {
		if key.Times.ID != id || !key.isStored() {
			continue
		}
		if log := k.openPartLog(id); log == nil || log.draftEnd.Load() == 0 || log.isCorrupt.Load() {
			end = max(end, key.Times.End)
		} else if recorded := log.draftEnd.Load(); recorded != noDraftEnd {
			end = max(end, recorded)
		}
	}
	return end
}

// getDraftDeadline returns the time after which no node accepts a draft of a round, with a margin for their clocks.
func (k *Keeper) getDraftDeadline(id protocol.RoundID) time.Time {
	return id.Time().Add(k.ledger.GetTiming().SyncTimeout)
}

// eraseUnusedKeys erases the keys of a round that has no entry, once a majority of its nodes are known to have accepted
// no draft.
func (k *Keeper) eraseUnusedKeys(r *replica, alarm *node.Alarm) {
	id := r.times.ID
	if r.isUnused || r.record != nil || !alarm.PollDeadline(k.getDraftDeadline(id)) || !k.hasPassed(k.getDraftDeadline(id)) || !k.ledger.IsCaughtUp(id) {
		return
	}
	hasMajority := k.isSingle(r) || slices.ContainsFunc(r.listCurrentSiblings(), func(s *sibling) bool { return s.hasMissedDraft })
	if hasMajority && k.getDraftEnd(id) == 0 {
		k.eraseRoundKeys(id)
		r.isUnused = true
	}
}
