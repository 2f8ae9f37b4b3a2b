package keeper

import (
	"errors"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// mayTakeShare reports whether the node lacks the key with the given digest, and gets a share. Both siblings must hold
// theirs: the node's predecessor may have stored a ballot with either. entry may be nil.
func (k *Keeper) mayTakeShare(r *replica, entry *ledger.Entry, digest codec.Digest) bool {
	holderCount := r.countSiblings(func(state *protocol.ReplicaState) bool { return state.HasKey(digest) })
	holdsNothing := r.record == nil && !k.findKey(r.times, digest).isStored()
	return holderCount == keyshare.NodeCount-1 && holdsNothing && !k.isExpired(r) && !k.hasOwnVote(entry)
}

// selectNeededKey returns the digest of the key for which the node asks its siblings' shares, or zero. It obtains its
// own share of every key, since any may yet be described, and rebuilds only the described one.
func (k *Keeper) selectNeededKey(r *replica, entry *ledger.Entry) codec.Digest {
	candidates := []codec.Digest{r.describedKey}
	if siblings := r.listCurrentSiblings(); len(siblings) > 0 {
		candidates = append(candidates, siblings[0].state.Keys...)
	}
	for _, digest := range candidates {
		if k.mayTakeShare(r, entry, digest) {
			return digest
		}
	}
	if k.findDescribedKey(r).isIncomplete {
		return r.describedKey
	}
	return codec.Digest{}
}

func (r *replica) dropSealedShares() {
	r.recipient = nil
	for slot := range r.siblings {
		r.siblings[slot].share = nil
	}
}

// combineShares rebuilds the key with the given digest, if the siblings have sent enough.
func (k *Keeper) combineShares(r *replica, digest codec.Digest) {
	var publicKey []byte
	var sealed [][]byte
	if digest == (codec.Digest{}) {
		return
	}
	isNew := !k.findKey(r.times, digest).isStored()
	epoch := k.chooseEpoch(r, digest)
	for _, s := range r.listCurrentSiblings() {
		if s.share != nil && codec.HashBytes(s.share.PublicKey) == digest && s.share.Epoch == epoch {
			publicKey = s.share.PublicKey
			sealed = append(sealed, s.share.Sealed)
		} else if isNew {
			// The other sibling's worker may know only its own share.
			return
		}
	}
	id, found := k.findReceiver(r.times, digest)
	if !found || len(sealed) == 0 {
		return
	}
	r.dropSealedShares()
	if err := k.storeShare(r, id, publicKey, epoch, sealed); err != nil {
		k.env.Logger.Warn("cannot rebuild the round key yet", "round", r.times.ID, "error", err)
	} else if isNew {
		k.env.Logger.Info("joined the round with a share of its key", "round", r.times.ID)
	}
}

// storeShare is node.RoundKeys.CombineShares with the bookkeeping for both outcomes.
func (k *Keeper) storeShare(r *replica, id node.KeyID, publicKey []byte, epoch keyshare.Epoch, sealed [][]byte) error {
	info := node.RoundKeyInfo{KeyID: id, PublicKey: publicKey, Placement: new(r.placement), Epoch: epoch}
	k.beginDraftRecords(id.Times.ID)
	err := k.keys.CombineShares(info, sealed)
	switch {
	case err == nil:
		r.epochRequest = epochRequest{}
		k.adoptKey(r, info)
	case errors.Is(err, node.ErrRoundKeyLost) || !k.findKey(id.Times, codec.HashBytes(publicKey)).isStored():
		// It is unknown whether the disk holds the share.
		k.eraseKey(id)
	}
	if errors.Is(err, node.ErrRoundKeyStorage) {
		k.recordKeyError(id, err)
	}
	return err
}
