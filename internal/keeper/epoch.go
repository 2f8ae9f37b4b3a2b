package keeper

import (
	"errors"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A node that joins late may have a predecessor whose disk still holds a share. It therefore takes its own only from a
// new epoch, to which both siblings have advanced theirs. It requests that epoch once both are in the same one, so two
// holders never differ by more than one.

// epochRequest is the epoch in which a node asks for a share of the key with the given digest.
type epochRequest struct {
	key   codec.Digest
	epoch keyshare.Epoch
}

// chooseEpoch returns the epoch of the shares that the node accepts for the key with the given digest. It is zero while
// the siblings differ. They have recorded this incarnation, so no earlier one has a share of a later epoch than theirs.
func (k *Keeper) chooseEpoch(r *replica, digest codec.Digest) keyshare.Epoch {
	if key := k.findKey(r.times, digest); key.isStored() {
		return key.Epoch
	}
	if r.epochRequest.key != digest {
		r.epochRequest = epochRequest{key: digest}
	}
	siblings := r.listCurrentSiblings()
	requested := r.epochRequest.epoch
	if len(siblings) < keyshare.NodeCount-1 {
		return requested
	}
	present := siblings[0].state.GetEpoch(digest)
	if present == siblings[1].state.GetEpoch(digest) && present.Number > 0 && present.Number >= requested.Number && present != requested {
		k.useReservation(r, digest)
		r.epochRequest.epoch = present.ComputeNext(k.env.NodeIndex)
		r.pollNow()
		k.env.Wake()
	}
	return r.epochRequest.epoch
}

// followEpochs brings the node's shares to the epochs in state, which is that of a current sibling.
func (k *Keeper) followEpochs(r *replica, state *protocol.ReplicaState) {
	for _, key := range k.listKeys() {
		if key.Times.ID == r.times.ID && key.isShare() {
			k.followEpoch(r, key, state.GetEpoch(key.digest))
		}
	}
}

// followEpoch brings a share to epoch if that is later, and erases one that cannot get there. It returns the share, or
// the zero value.
func (k *Keeper) followEpoch(r *replica, key heldKey, epoch keyshare.Epoch) heldKey {
	if epoch.Number <= key.Epoch.Number {
		return key
	}
	k.eraseEscrowKeys(key.Times.ID)
	info := key.RoundKeyInfo
	err := node.ErrRoundKeyLost
	if key.Epoch.CanAdvanceTo(epoch, k.env.NodeIndex) {
		info.Epoch = epoch
		info.Placement = new(r.placement)
		info.Grants = r.agreements.listGrants()
		err = k.keys.RefreshShare(info)
	}
	if errors.Is(err, node.ErrRoundKeyLost) {
		k.eraseKey(key.KeyID)
	} else {
		// It is unknown which epoch the disk holds.
		k.env.ExitOnError(err)
		k.modifyKey(key.KeyID, func(listed *heldKey) { listed.RoundKeyInfo = info })
	}
	r.pollNow()
	k.env.Wake()
	return k.findKey(key.Times, key.digest)
}
