package keeper

import (
	"errors"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// heldKey is a round key or share that the node must erase. Without a PublicKey, it is a worker that awaits a share.
type heldKey struct {
	node.RoundKeyInfo
	// digest is that of PublicKey, or zero.
	digest codec.Digest
	// isIncomplete is set for a share whose worker needs the share of another node, once the node is to rebuild the key.
	isIncomplete bool
	// unconfirmedReceivers holds the siblings that may have accepted the node's offer of this key, although it has failed.
	unconfirmedReceivers slotSet
}

type slotSet [keyshare.NodeCount]bool

func (h heldKey) isStored() bool { return h.PublicKey != nil }

func (h heldKey) isShare() bool { return h.Placement != nil }

func (h heldKey) isWhole() bool { return h.isStored() && !h.isShare() }

// restoreKeys erases the keys of another slot, which come from a copy of that node's disk.
func (k *Keeper) restoreKeys() {
	// The start may hang before the first Step.
	k.keys.RenewLeases(0, closingLeaseDuration)
	infos, err := k.keys.List()
	k.env.ExitOnError(err)
	k.heldKeys.Store(new([]heldKey))
	for _, info := range infos {
		if k.isOwnPlacement(info.Placement) {
			k.putKey(info, false)
		} else {
			k.env.ExitOnError(k.keys.Erase(info.KeyID))
		}
	}
	firstActiveRound := findFirstActiveRound(k.listKeys())
	for _, key := range k.listKeys() {
		k.modifyKey(key.KeyID, func(listed *heldKey) { listed.isIncomplete = key.isShare() && key.Times.ID >= firstActiveRound })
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

// modifyKey does nothing if the key is no longer listed.
func (k *Keeper) modifyKey(id node.KeyID, modify func(*heldKey)) {
	k.updateKeys(func(keys []heldKey) []heldKey {
		if index := slices.IndexFunc(keys, func(key heldKey) bool { return key.KeyID == id }); index >= 0 {
			modify(&keys[index])
		}
		return keys
	})
}

func removeKey(keys []heldKey, id node.KeyID) []heldKey {
	return slices.DeleteFunc(keys, func(key heldKey) bool { return key.KeyID == id })
}

func (k *Keeper) putKey(info node.RoundKeyInfo, isIncomplete bool) {
	key := heldKey{RoundKeyInfo: info, isIncomplete: isIncomplete}
	if key.isStored() {
		key.digest = codec.HashBytes(info.PublicKey)
	}
	k.updateKeys(func(keys []heldKey) []heldKey { return append(removeKey(keys, info.KeyID), key) })
}

// selectKey returns the first key for which isSelected holds, or the zero value.
func (k *Keeper) selectKey(isSelected func(heldKey) bool) heldKey {
	for _, key := range k.listKeys() {
		if isSelected(key) {
			return key
		}
	}
	return heldKey{}
}

// findKey returns the stored key with the given times and digest, or the zero value.
func (k *Keeper) findKey(times protocol.Times, digest codec.Digest) heldKey {
	return k.selectKey(func(key heldKey) bool { return key.isStored() && key.Times == times && key.digest == digest })
}

// findRoundKey returns the key that the descriptor lists for this keeper, or the zero value.
func (k *Keeper) findRoundKey(round *protocol.Round, keeperIndex int) heldKey {
	return k.findKey(round.Times, round.RoundKeyDigests[keeperIndex])
}

func (k *Keeper) listStoredKeys(times protocol.Times) []heldKey {
	return slices.DeleteFunc(slices.Clone(k.listKeys()), func(key heldKey) bool { return !key.isStored() || key.Times != times })
}

// holdsKey reports whether a round has a stored key for which isOfKind holds.
func (k *Keeper) holdsKey(id protocol.RoundID, isOfKind func(heldKey) bool) bool {
	return k.selectKey(func(key heldKey) bool { return key.Times.ID == id && isOfKind(key) }).isStored()
}

// hasKey reports whether the node holds the key that the descriptor lists for its keeper, or a share of it.
func (k *Keeper) hasKey(round *protocol.Round, keeperIndex int) bool {
	return k.findRoundKey(round, keeperIndex).isStored()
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
		if !isSelected(key.Times) {
			continue
		}
		// This ends the worker before any write. After a crash in between, restoreRecord or expireEscrowKeys goes on.
		if k.eraseKey(key.KeyID); key.isShare() {
			k.eraseEscrowKeys(key.Times.ID)
		}
	}
}

// eraseKey holds keyMutex throughout, so that a key that is stored meanwhile is listed afterwards.
func (k *Keeper) eraseKey(id node.KeyID) {
	k.updateKeys(func(keys []heldKey) []heldKey {
		k.env.ExitOnError(k.keys.Erase(id))
		return removeKey(keys, id)
	})
}

func (k *Keeper) eraseRoundKeys(id protocol.RoundID) {
	k.eraseKeys(func(times protocol.Times) bool { return times.ID == id })
}

// reserveKey lists a key that the node is about to obtain, under an unused ID. The caller holds decisionMutex.
func (k *Keeper) reserveKey(times protocol.Times) node.KeyID {
	id := node.KeyID{Times: times}
	for slices.ContainsFunc(k.listKeys(), func(key heldKey) bool { return key.KeyID == id }) {
		id.Index++
	}
	k.putKey(node.RoundKeyInfo{KeyID: id}, false)
	return id
}

// findReceiver returns the worker that awaits a share of the key with the given digest: that of the node's own share,
// or else the one without a key.
func (k *Keeper) findReceiver(times protocol.Times, digest codec.Digest) (id node.KeyID, found bool) {
	key := k.findKey(times, digest)
	if !key.isStored() {
		key = k.selectKey(func(key heldKey) bool { return key.Times == times && !key.isStored() })
	}
	return key.KeyID, key.Times == times
}

// getRecipient returns the key to which the other nodes seal their shares of the key with the given digest, which is
// zero for a new key. The caller holds decisionMutex.
func (k *Keeper) getRecipient(times protocol.Times, digest codec.Digest) []byte {
	id, found := k.findReceiver(times, digest)
	if !found {
		id = k.reserveKey(times)
	}
	recipient, err := k.keys.GetRecipient(id)
	if err != nil {
		k.recordKeyError(id, err)
	}
	return recipient
}

// recordKeyError stops listing a key that has turned out to be lost, so that the tally learns of the loss, and has
// one that is incomplete rebuilt. A failed write stops the node, as in the state directory.
func (k *Keeper) recordKeyError(id node.KeyID, err error) {
	switch {
	case errors.Is(err, node.ErrRoundKeyStorage):
		k.env.ExitOnError(err)
	case errors.Is(err, node.ErrRoundKeyLost):
		k.eraseKey(id)
	case errors.Is(err, node.ErrRoundKeyIncomplete):
		k.modifyKey(id, func(key *heldKey) { key.isIncomplete = true })
	default:
		failure := &keyFailure{err.Error(), k.env.GetUptime()}
		if previous := k.lastKeyFailure.Swap(failure); previous == nil || previous.text != failure.text {
			k.env.Logger.Error("cannot use a round key", "round", id.Times.ID, "error", err)
		}
	}
}

// keyFailure is an error of node.RoundKeys that a retry may overcome, as when no worker can be started.
type keyFailure struct {
	text   string
	uptime time.Duration
}

func (k *Keeper) refuseAfterKeyError(id node.KeyID, err error) *protocol.Refusal {
	k.recordKeyError(id, err)
	return protocol.Refuse(protocol.Unavailable, "round %s: %v", id.Times.ID, err)
}
