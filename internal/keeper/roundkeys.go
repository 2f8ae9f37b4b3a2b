package keeper

import (
	"bytes"
	"errors"
	"slices"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// listKeys returns the keys that the keeper holds. The caller must not modify the slice.
func (k *Keeper) listKeys() []node.RoundKeyInfo {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.keyInfos
}

func findKey(infos []node.RoundKeyInfo, times protocol.Times) []byte {
	if index := slices.IndexFunc(infos, func(info node.RoundKeyInfo) bool { return info.Times == times }); index >= 0 {
		return infos[index].PublicKey
	}
	return nil
}

// hasKey reports whether the keeper holds the key that the descriptor lists for it.
func (k *Keeper) hasKey(round *protocol.Round, keeperIndex int) bool {
	return bytes.Equal(findKey(k.listKeys(), round.Times), round.RoundKeys[keeperIndex])
}

// hasKeyForRound reports whether the keeper holds any key for round id. The caller holds mutex.
func (k *Keeper) hasKeyForRound(id protocol.RoundID) bool {
	return slices.ContainsFunc(k.keyInfos, func(info node.RoundKeyInfo) bool { return info.Times.ID == id })
}

// isKeyUsed reports whether the keeper has voted or aborted in a round, or the round needs no masks any more.
func (k *Keeper) isKeyUsed(times protocol.Times) bool {
	if k.findBallot(times.ID) != nil {
		return true
	}
	entry := k.ledger.Get(times.ID)
	if entry == nil {
		return false
	}
	keeperIndex := entry.Network.FindKeeper(k.env.Key.Public())
	return !entry.NeedsMasks() || keeperIndex < 0 || entry.Outline.Aborts.Has(keeperIndex)
}

// eraseKeys erases the selected keys. A key stays listed until it is erased, so a concurrent caller that selects
// it also returns only after its erasure.
func (k *Keeper) eraseKeys(isSelected func(protocol.Times) bool) {
	for _, info := range k.listKeys() {
		if !isSelected(info.Times) {
			continue
		}
		k.env.Check(k.keys.Erase(info.Times))
		k.mutex.Lock()
		k.keyInfos = slices.DeleteFunc(slices.Clone(k.keyInfos), func(other node.RoundKeyInfo) bool { return other.Times == info.Times })
		k.mutex.Unlock()
	}
}

func (k *Keeper) eraseRoundKeys(id protocol.RoundID) {
	k.eraseKeys(func(times protocol.Times) bool { return times.ID == id })
}

// refuseAfterKeyError stops listing a key that has turned out to be lost, so that the tally learns of the loss.
func (k *Keeper) refuseAfterKeyError(times protocol.Times, err error) *protocol.Refusal {
	if errors.Is(err, node.ErrRoundKeyLost) {
		k.eraseKeys(func(other protocol.Times) bool { return other == times })
	}
	return protocol.Refuse(protocol.Unavailable, "round %s: %v", times.ID, err)
}
