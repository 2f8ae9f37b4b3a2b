package keeper

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The creator of a key seals each sibling's share to an escrow key on that sibling's disk, and every holder stores the
// result. A node that has missed the offer thus gets its share from either holder, without the other.
// See journal/bugs/key-with-two-shares.md.

// chooseEscrowKeys returns the key for each sibling's share, or nil. It gives a slot that has not taken part in the round
// the incarnation with which it will. No two disks may get one slot's share, so a node that answers speaks for itself.
func (k *Keeper) chooseEscrowKeys(r *replica, answers []*protocol.ReplicaResponse) (keys [keyshare.NodeCount]*protocol.EscrowKey) {
	previous := r.placement
	for slot, set := range k.escrow.state.KeySets {
		for _, answer := range answers {
			if answer.EscrowKeys != nil && answer.EscrowKeys[slot].IsLaterThan(set) {
				set = answer.EscrowKeys[slot]
			}
		}
		if index := slices.IndexFunc(answers, func(answer *protocol.ReplicaResponse) bool { return answer.State.Placement.Slot == slot }); index >= 0 {
			if set = nil; answers[index].EscrowKeys != nil {
				set = answers[index].EscrowKeys[slot]
			}
		}
		if key := set.FindKey(r.times.ID); key != nil && slot != k.env.NodeIndex {
			keys[slot] = key
			r.placement.Incarnations[slot] = cmp.Or(r.placement.Incarnations[slot], set.Incarnation)
		}
	}
	if r.placement != previous {
		k.savePlacement(r)
	}
	return keys
}

// sealEscrow returns the escrow of a key that the node has just created.
func (k *Keeper) sealEscrow(key heldKey, escrowKeys [keyshare.NodeCount]*protocol.EscrowKey) (protocol.Escrow, error) {
	escrow := protocol.Escrow{Times: key.Times, PublicKey: key.PublicKey, Placement: *key.Placement}
	for slot, escrowKey := range escrowKeys {
		if escrowKey == nil {
			continue
		}
		sealed, err := k.keys.SealEscrow(key.KeyID, slot, escrowKey.PublicKey)
		if err != nil {
			return escrow, fmt.Errorf("escrow of slot %d: %w", slot, err)
		}
		escrow.Shares[slot] = &protocol.EscrowedShare{EscrowKey: codec.HashBytes(escrowKey.PublicKey), Sealed: sealed}
	}
	return escrow, nil
}

// storeEscrow precedes the storing of a share that a sibling holds too. No holder fetches an escrow afterwards.
func (k *Keeper) storeEscrow(escrow protocol.Escrow) {
	state := &k.escrow.state
	if !slices.ContainsFunc(state.Escrows, func(stored protocol.Escrow) bool { return bytes.Equal(stored.PublicKey, escrow.PublicKey) }) {
		state.Escrows = append(state.Escrows, escrow)
		k.escrow.isModified = true
		k.flushEscrowState()
	}
}

func (k *Keeper) deleteEscrow(publicKey []byte) {
	state := &k.escrow.state
	state.Escrows = slices.DeleteFunc(state.Escrows, func(stored protocol.Escrow) bool { return bytes.Equal(stored.PublicKey, publicKey) })
	k.escrow.isModified = true
}

// listEscrows returns protocol.ReplicaResponse.Escrows. It includes the other rounds because the sender may erase its
// escrow key with a ballot before it has polled about them.
func (k *Keeper) listEscrows(request *protocol.ReplicaRequest) []protocol.Escrow {
	sender := &request.Sender
	slot := sender.Placement.Slot
	escrows := slices.DeleteFunc(slices.Clone(k.escrow.state.Escrows), func(escrow protocol.Escrow) bool {
		// A key whose offer fails may be erased.
		r := k.findReplica(escrow.Times.ID)
		if escrow.Shares[slot] == nil || r == nil {
			return true
		}
		isUnconfirmed := k.findKey(escrow.Times, codec.HashBytes(escrow.PublicKey)).unconfirmedReceivers != slotSet{}
		return isUnconfirmed || slices.Contains(r.offeredKeys, string(escrow.PublicKey))
	})
	if !slices.ContainsFunc(escrows, func(escrow protocol.Escrow) bool {
		return escrow.Times == request.Times && escrow.Placement.Incarnations[slot] == sender.Placement.Incarnations[slot] && !sender.HasKey(codec.HashBytes(escrow.PublicKey))
	}) {
		return nil
	}
	return escrows
}

// findEscrowKey returns the key with which the node may open its share in escrow, or nil.
func (k *Keeper) findEscrowKey(escrow *protocol.Escrow) *protocol.EscrowKey {
	id := escrow.Times.ID
	slot := k.env.NodeIndex
	digest := codec.HashBytes(escrow.PublicKey)
	own := k.escrow.ownKeys.Load()
	entry := k.ledger.Get(id)
	index := slices.IndexFunc(own.Keys, func(key protocol.EscrowKey) bool {
		return escrow.Shares[slot] != nil && key.FirstRound <= id && codec.HashBytes(key.PublicKey) == escrow.Shares[slot].EscrowKey
	})
	hasDecided := entry != nil && (!k.isUndecided(entry) || k.hasOwnVote(entry))
	if index < 0 || k.hasUsedKey(id, digest) || k.hasPassed(escrow.Times.GetExpiryTime()) || hasDecided {
		return nil
	}
	r := k.getReplica(escrow.Times)
	k.refreshReplica(r)
	isReplaced := r.placement.Incarnations[slot] != escrow.Placement.Incarnations[slot] || r.isSuperseded
	hasDiscardedKeys := r.record != nil || r.isUnused
	if isReplaced || hasDiscardedKeys || k.isSingle(r) || k.isExpired(r) {
		return nil
	}
	return &own.Keys[index]
}

// openEscrows stores every share that the node may take from escrows, which answer a poll that has announced the given keys.
// It first has the poll repeated if it needs a key for the rounds after those: it erases the present one with their shares.
func (k *Keeper) openEscrows(escrows []protocol.Escrow, announced *protocol.EscrowKeySet) (needsRepetition bool) {
	escrows = slices.DeleteFunc(slices.Clone(escrows), func(escrow protocol.Escrow) bool { return k.findEscrowKey(&escrow) == nil })
	if len(escrows) > 0 && announced != nil && k.ensureEscrowKeys().IsLaterThan(announced) {
		return true
	}
	// After a crash in between, the first ballot is then unlikely to precede the opening of the rest.
	slices.SortStableFunc(escrows, func(a, b protocol.Escrow) int { return cmp.Compare(b.Times.ID, a.Times.ID) })
	for _, escrow := range escrows {
		if key := k.findEscrowKey(&escrow); key != nil {
			k.openEscrow(k.getReplica(escrow.Times), escrow, key.FirstRound)
		}
	}
	return false
}

// openEscrow leaves the node as if it had accepted the key's offer, and had then restarted.
func (k *Keeper) openEscrow(r *replica, escrow protocol.Escrow, escrowKey protocol.RoundID) {
	k.mergeIncarnations(r, escrow.Placement)
	k.storeEscrow(escrow)
	id, found := k.findReceiver(escrow.Times, codec.Digest{})
	if !found {
		id = k.reserveKey(escrow.Times)
	}
	k.beginPartLog(id.Times.ID)
	k.beginDraftRecords(id.Times.ID)
	info := node.RoundKeyInfo{KeyID: id, PublicKey: escrow.PublicKey, Placement: new(r.placement), Epoch: keyshare.FirstEpoch}
	if err := k.keys.OpenEscrow(info, escrowKey, escrow.Shares[k.env.NodeIndex].Sealed); err != nil {
		// It is unknown whether the disk holds the share.
		k.eraseKey(id)
		if errors.Is(err, node.ErrRoundKeyLost) {
			k.eraseEscrowKeys(escrowKey)
		}
		k.recordKeyError(id, err)
		return
	}
	k.adoptKey(r, info)
	k.modifyKey(id, func(key *heldKey) { key.isIncomplete = true })
	k.env.Logger.Info("joined the round with its share from the escrow", "round", id.Times.ID)
}
