package keeper

import (
	"errors"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// heldKey is a round key or share that the node must erase. Without a PublicKey, it is a worker that awaits a share.
type heldKey struct {
	node.RoundKeyInfo
	// digest is that of PublicKey, or zero.
	digest codec.Digest
	// isIncomplete is set for a share whose worker needs the share of another node.
	isIncomplete bool
}

func (h heldKey) isStored() bool { return h.PublicKey != nil }

func (h heldKey) isShare() bool { return h.Placement != nil }

// restoreKeys erases the keys of another slot, which come from a copy of that node's disk.
func (k *Keeper) restoreKeys() {
	infos, err := k.keys.List()
	k.env.ExitOnError(err)
	k.heldKeys.Store(new([]heldKey))
	for _, info := range infos {
		if k.isOwnPlacement(info.Placement) {
			k.putKey(info, info.Placement != nil)
		} else {
			k.env.ExitOnError(k.keys.Erase(info.Times))
		}
	}
}

// isOwnPlacement reports whether this node has stored placement. A round without one runs on slot 0.
func (k *Keeper) isOwnPlacement(placement *protocol.Placement) bool {
	return placement == nil && k.env.NodeIndex == 0 || placement != nil && placement.Slot == k.env.NodeIndex
}

// listKeys returns the keys that the node holds. The caller must not modify the slice.
func (k *Keeper) listKeys() []heldKey { return *k.heldKeys.Load() }

func (k *Keeper) updateKeys(update func([]heldKey) []heldKey) {
	k.keyMutex.Lock()
	defer k.keyMutex.Unlock()
	keys := update(slices.Clone(k.listKeys()))
	k.heldKeys.Store(&keys)
}

func removeKey(keys []heldKey, times protocol.Times) []heldKey {
	return slices.DeleteFunc(keys, func(key heldKey) bool { return key.Times == times })
}

func (k *Keeper) putKey(info node.RoundKeyInfo, isIncomplete bool) {
	key := heldKey{RoundKeyInfo: info, isIncomplete: isIncomplete}
	if key.isStored() {
		key.digest = codec.HashBytes(info.PublicKey)
	}
	k.updateKeys(func(keys []heldKey) []heldKey { return append(removeKey(keys, info.Times), key) })
}

// findKey returns the key with the given times, or the zero value.
func (k *Keeper) findKey(times protocol.Times) heldKey {
	for _, key := range k.listKeys() {
		if key.Times == times {
			return key
		}
	}
	return heldKey{}
}

// hasKey reports whether the node holds the key that the descriptor lists for its keeper, or a share of it.
func (k *Keeper) hasKey(round *protocol.Round, keeperIndex int) bool {
	return k.findKey(round.Times).digest == round.RoundKeyDigests[keeperIndex]
}

// getDescribedKey returns the digest of this keeper's key in an entry for which isUndecided holds.
func (k *Keeper) getDescribedKey(entry *ledger.Entry) codec.Digest {
	return entry.Round.RoundKeyDigests[k.findOwnIndex(entry)]
}

func (k *Keeper) hasKeyForRound(id protocol.RoundID) bool {
	return slices.ContainsFunc(k.listKeys(), func(key heldKey) bool { return key.Times.ID == id })
}

// isKeyUsed reports whether the keeper has aborted a round, or the round needs no masks or cannot be run.
func (k *Keeper) isKeyUsed(times protocol.Times) bool {
	entry := k.ledger.Get(times.ID)
	return entry != nil && (!k.isUndecided(entry) || !entry.Round.IsCurrentVersion())
}

// eraseKeys erases the selected keys. A key stays listed until it is erased, so a concurrent caller that selects
// it also returns only after its erasure.
func (k *Keeper) eraseKeys(isSelected func(protocol.Times) bool) {
	for _, key := range k.listKeys() {
		if isSelected(key.Times) {
			k.eraseKey(key.Times)
		}
	}
}

// eraseKey holds keyMutex throughout, so that a key that is stored meanwhile is listed afterwards.
func (k *Keeper) eraseKey(times protocol.Times) {
	k.updateKeys(func(keys []heldKey) []heldKey {
		k.env.ExitOnError(k.keys.Erase(times))
		return removeKey(keys, times)
	})
}

func (k *Keeper) eraseRoundKeys(id protocol.RoundID) {
	k.eraseKeys(func(times protocol.Times) bool { return times.ID == id })
}

// reserveKey lists a key that the node is about to obtain. The caller holds decisionMutex.
func (k *Keeper) reserveKey(times protocol.Times) {
	if k.findKey(times).Times != times {
		k.putKey(node.RoundKeyInfo{Times: times}, false)
	}
}

// getRecipient returns the key to which the other nodes seal their shares. The caller holds decisionMutex.
func (k *Keeper) getRecipient(times protocol.Times) []byte {
	k.reserveKey(times)
	recipient, err := k.keys.GetRecipient(times)
	if err != nil {
		k.recordKeyError(times, err)
	}
	return recipient
}

// recordKeyError stops listing a key that has turned out to be lost, so that the tally learns of the loss, and has
// one that is incomplete rebuilt.
func (k *Keeper) recordKeyError(times protocol.Times, err error) {
	switch {
	case errors.Is(err, node.ErrRoundKeyLost):
		k.eraseKeys(func(other protocol.Times) bool { return other == times })
	case errors.Is(err, node.ErrRoundKeyIncomplete):
		k.updateKeys(func(keys []heldKey) []heldKey {
			for index, key := range keys {
				keys[index].isIncomplete = key.isIncomplete || key.Times == times
			}
			return keys
		})
	}
}

func (k *Keeper) refuseAfterKeyError(times protocol.Times, err error) *protocol.Refusal {
	k.recordKeyError(times, err)
	return protocol.Refuse(protocol.Unavailable, "round %s: %v", times.ID, err)
}
