package keeper

import (
	"errors"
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

func (r *replica) dropSealedShares() {
	r.recipient = nil
	for slot := range r.siblings {
		r.siblings[slot].sealed = nil
	}
}

// lacksKey reports whether the node has neither a share of the described key nor a record, and may still obtain one.
func (k *Keeper) lacksKey(r *replica, entry *ledger.Entry) bool {
	return entry != nil && r.record == nil && k.findKey(r.times).digest != k.getDescribedKey(entry)
}

// mayTakeShare reports whether a node that lacks the key gets a share. Both siblings must hold theirs: the node's
// predecessor may have stored a ballot with either.
func (k *Keeper) mayTakeShare(r *replica, entry *ledger.Entry) bool {
	holderCount := r.countSiblings(func(state *protocol.ReplicaState) bool { return state.Key == k.getDescribedKey(entry) })
	return holderCount == keyshare.NodeCount-1 && !k.isExpired(r) && !k.hasOwnVote(entry)
}

// needsShare reports whether the node asks its siblings for their shares, to obtain its own or to rebuild the key.
func (k *Keeper) needsShare(r *replica, entry *ledger.Entry) bool {
	if k.lacksKey(r, entry) {
		return k.mayTakeShare(r, entry)
	}
	return k.findKey(r.times).isIncomplete
}

// reconcileReplica takes every step that the siblings' answers allow. entry is nil or undecided.
func (k *Keeper) reconcileReplica(r *replica, entry *ledger.Entry) {
	if k.lacksKey(r, entry) {
		k.joinRound(r, entry)
	} else if key := k.findKey(r.times); key.isIncomplete {
		k.combineShares(r, key.PublicKey)
	}
	for _, s := range r.listCurrentSiblings() {
		if s.ballot != nil && s.ballot.Proposal == s.state.Ballot {
			k.copyBallot(r, *s.ballot)
			k.signIfMajority(r, s.state)
		}
	}
	if k.hasOwnVote(entry) {
		k.abstain(r)
	}
	k.updateMergedChains(r)
}

// mayJoin reports whether this process has had its slot's address since it learned of the round. One that has lost it
// would supersede its successor, and make that discard its share.
func (k *Keeper) mayJoin(r *replica) bool {
	return k.pollCount.Load() > r.initialPollCount && !k.ledger.IsReplaced()
}

// joinRound makes the node a member once both siblings have recorded its incarnation. Whatever its predecessor has
// helped to decide, one of them knows, and neither accepts anything more from the predecessor.
func (k *Keeper) joinRound(r *replica, entry *ledger.Entry) {
	siblings := r.listCurrentSiblings()
	if len(siblings) < keyshare.NodeCount-1 || r.isOutside() || slices.ContainsFunc(siblings, r.lacksBallot) {
		return
	}
	if k.mayTakeShare(r, entry) {
		k.combineShares(r, entry.Round.RoundKeys[k.findOwnIndex(entry)])
		return
	}
	var ballot *protocol.Ballot
	for _, s := range siblings {
		if s.ballot != nil && s.ballot.IsChosen() {
			ballot = s.ballot
		}
	}
	r.isMember = true
	isAborting := r.countSiblings(func(state *protocol.ReplicaState) bool { return state.IsAborting }) > 0
	if ballot != nil || isAborting {
		k.updateRecord(r, func(updated *record) {
			if updated.IsAborting = isAborting; ballot != nil {
				updated.Ballot = *ballot
			}
		})
	}
}

// combineShares rebuilds the key with the given public half, if the siblings have sent enough.
func (k *Keeper) combineShares(r *replica, publicKey []byte) {
	digest := codec.HashBytes(publicKey)
	var sealed [][]byte
	for _, s := range r.listCurrentSiblings() {
		if s.state.Key == digest && s.sealed != nil {
			sealed = append(sealed, s.sealed)
		}
	}
	isNew := k.findKey(r.times).digest != digest
	if len(sealed) == 0 || isNew && len(sealed) < keyshare.NodeCount-1 {
		return
	}
	r.dropSealedShares()
	if err := k.storeShare(r, r.times, publicKey, sealed); err != nil {
		k.env.Logger.Warn("cannot rebuild the round key yet", "round", r.times.ID, "error", err)
	} else if isNew {
		k.env.Logger.Info("joined the round with a share of its key", "round", r.times.ID)
	}
}

// storeShare is node.RoundKeys.CombineShares with the bookkeeping for both outcomes.
func (k *Keeper) storeShare(r *replica, times protocol.Times, publicKey []byte, sealed [][]byte) error {
	placement := r.placement
	info := node.RoundKeyInfo{Times: times, PublicKey: publicKey, Placement: &placement}
	err := k.keys.CombineShares(info, sealed)
	switch {
	case err == nil:
		k.adoptKey(r, info)
	case errors.Is(err, node.ErrRoundKeyLost) || k.findKey(times).digest != codec.HashBytes(publicKey):
		// It is unknown which share the disk holds.
		k.eraseKey(times)
	}
	return err
}

// hasLostKey reports whether the node is a member that lacks the described key for another cause than the protocol's
// rules, which erase it for a ballot, an abort and the expiry.
func (k *Keeper) hasLostKey(r *replica) bool {
	if r.record != nil {
		return r.record.HasLostKey
	}
	return r.isMember && k.findKey(r.times).digest != r.describedKey && !k.isExpired(r)
}

// isKeyLost reports whether the keeper can neither vote nor release: no known node can decrypt a sum, and a majority of
// the round's members have lost the described key or, after the vote, hold nothing.
func (k *Keeper) isKeyLost(r *replica, entry *ledger.Entry) bool {
	isEmpty := func(state *protocol.ReplicaState) bool {
		return state.IsMember && state.Key != k.getDescribedKey(entry) && state.Ballot == codec.Digest{} && (state.HasLostKey || k.hasOwnVote(entry))
	}
	own := k.getState(r, r.times)
	if r.hasChosenBallot() || r.countSiblings(func(state *protocol.ReplicaState) bool { return state.SumKey.IsComplete() }) > 0 {
		return false
	}
	if k.isSingle(r) {
		return own.Key != k.getDescribedKey(entry)
	}
	count := r.countSiblings(isEmpty)
	if isEmpty(&own) {
		count++
	}
	return count >= node.ComputeMajority(keyshare.NodeCount) && !r.isOutside()
}
