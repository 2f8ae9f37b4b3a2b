package keeper

import (
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// listCurrentSiblings returns the siblings whose latest answer still counts.
func (r *replica) listCurrentSiblings() (current []*sibling) {
	for slot := range r.siblings {
		if s := &r.siblings[slot]; r.isCurrent(s.state) {
			current = append(current, s)
		}
	}
	return current
}

// countSiblings returns the number of current siblings for whose state isCounted holds.
func (r *replica) countSiblings(isCounted func(*protocol.ReplicaState) bool) (count int) {
	for _, s := range r.listCurrentSiblings() {
		if isCounted(s.state) {
			count++
		}
	}
	return count
}

// isOutside reports whether a round runs on slot 0 alone, as that node has told this one.
func (r *replica) isOutside() bool {
	return r.countSiblings(func(state *protocol.ReplicaState) bool { return state.IsSingle }) > 0
}

// reconcileReplica takes every step that the siblings' answers allow. entry is nil or undecided.
func (k *Keeper) reconcileReplica(r *replica, entry *ledger.Entry) {
	k.combineShares(r, k.selectNeededKey(r, entry))
	if entry != nil && r.record == nil && !k.findDescribedKey(r).isStored() && !k.mayTakeShare(r, entry, r.describedKey) {
		k.joinWithoutShare(r)
	}
	for _, s := range r.listCurrentSiblings() {
		// A ballot can bring a new descriptor, which clears the siblings' states.
		if state := s.state; s.hasFetchedBallot() {
			k.copyBallot(r, *s.ballot)
			k.signIfMajority(r, state)
		}
	}
	if k.hasOwnVote(entry) {
		k.abstain(r)
	}
	k.updateMergedChains(r)
	k.repairPartLog(r)
}

// mayJoin reports whether this process has had its slot's address since it learned of the round. One that has lost it
// would supersede its successor, and make that discard its share.
func (k *Keeper) mayJoin(r *replica) bool {
	return k.pollCount.Load() > r.initialPollCount && !k.ledger.IsReplaced()
}

// joinWithoutShare makes the node a member once both siblings have recorded its incarnation. Whatever its predecessor has
// helped to decide, one of them knows, and neither accepts anything more from the predecessor.
func (k *Keeper) joinWithoutShare(r *replica) {
	siblings := r.listCurrentSiblings()
	if len(siblings) < keyshare.NodeCount-1 || r.isOutside() || slices.ContainsFunc(siblings, r.lacksBallot) {
		return
	}
	var ballot *protocol.Ballot
	for _, s := range siblings {
		if s.ballot != nil && s.ballot.IsChosen() {
			ballot = s.ballot
		}
	}
	k.useReservation(r, codec.Digest{})
	r.isMember = true
	isAborting := r.countSiblings(func(state *protocol.ReplicaState) bool { return state.IsAborting }) > 0
	if ballot != nil || isAborting {
		k.updateRecord(r, func(updated *record) {
			updated.IsAborting = isAborting
			if ballot != nil {
				updated.Ballot = *ballot
			}
		})
	}
}

// hasLostKey reports whether the node is a member that lacks the described key for another cause than the protocol's
// rules, which erase it for a ballot, an abort and the expiry.
func (k *Keeper) hasLostKey(r *replica) bool {
	if r.record != nil {
		return r.record.HasLostKey
	}
	return r.isMember && r.descriptor != codec.Digest{} && !k.findDescribedKey(r).isStored() && !k.isExpired(r)
}

// isKeyLost reports whether the keeper can neither vote nor release: no known node can decrypt a sum, and a majority of
// the round's members have lost the described key or, after the vote, hold nothing.
func (k *Keeper) isKeyLost(r *replica, entry *ledger.Entry) bool {
	isEmpty := func(state *protocol.ReplicaState) bool {
		holdsNothing := !state.HasKey(r.describedKey) && state.Ballot == codec.Digest{}
		return state.IsMember && holdsNothing && (state.HasLostKey || k.hasOwnVote(entry))
	}
	own := k.getState(r, r.times)
	if r.hasChosenBallot() || r.countSiblings(func(state *protocol.ReplicaState) bool { return state.SumKey.IsComplete() }) > 0 {
		return false
	}
	if k.isSingle(r) {
		return !own.HasKey(r.describedKey)
	}
	count := r.countSiblings(isEmpty)
	if isEmpty(&own) {
		count++
	}
	return count >= node.ComputeMajority(keyshare.NodeCount) && !r.isOutside()
}
