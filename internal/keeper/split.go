package keeper

import (
	"slices"

	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/protocol"
)

// All keys of a round, whatever their revision, are either whole on slot 0 or split. Otherwise the nodes that vote with
// one kind of key would not be those that must erase the other. After a keeper has grown, only slot 0 knows which rounds
// have a whole key, so it announces the first round from which on none has.

const firstSplitRoundName = "first-split-round"

// splitsKeys reports whether this node holds a share of each key of a new round.
func (k *Keeper) splitsKeys() bool {
	return len(k.ledger.ListOwnNodes()) >= keyshare.NodeCount && k.env.NodeIndex < keyshare.NodeCount && !k.awaitsAddedNodes.Load()
}

// updateGrowth keeps a keeper that has run on slot 0 alone there, until both added nodes have announced an escrow key. A node
// without one could not get its share from a single sibling. An own escrow key shows that the growth is complete, also after
// the loss of the state directory. The caller holds decisionMutex.
func (k *Keeper) updateGrowth() {
	known := &k.escrow.state.KeySets
	hasGrown := k.getFirstSplitRound() != 0 || k.escrow.ownKeys.Load().Version > 0 || known[1] != nil && known[2] != nil
	if k.env.NodeIndex != 0 || hasGrown {
		k.awaitsAddedNodes.Store(false)
		return
	}
	// Until it has caught up, a restored node may lack the list of its siblings.
	runsAlone := k.ledger.IsCaughtUp(protocol.RoundID(k.env.Now().Unix())) && len(k.ledger.ListOwnNodes()) < keyshare.NodeCount
	if runsAlone || k.holdsAnyWholeKey() {
		k.awaitsAddedNodes.Store(true)
	}
}

// eraseSharesOfUnknownSiblings runs at the start. A node whose files precede its keeper's growth knows no sibling, so it can neither
// use its shares nor learn when to erase them.
func (k *Keeper) eraseSharesOfUnknownSiblings() {
	for _, key := range k.listKeys() {
		if key.isShare() && len(k.ledger.ListOwnNodes()) < keyshare.NodeCount {
			k.eraseEscrowKeys(protocol.EndOfTime)
			k.eraseKey(key.KeyID)
		}
	}
}

func (k *Keeper) holdsAnyWholeKey() bool { return slices.ContainsFunc(k.listKeys(), heldKey.isWhole) }

// getFirstSplitRound returns the earliest announcement of slot 0 that this node has heard of, or 0.
func (k *Keeper) getFirstSplitRound() protocol.RoundID {
	return protocol.RoundID(k.firstSplitRound.Load())
}

func (k *Keeper) restoreFirstSplitRound() {
	var id protocol.RoundID
	k.env.LoadOrExit(firstSplitRoundName, &id)
	k.firstSplitRound.Store(int64(id))
}

// updateFirstSplitRound stores the announcement, so that the other two nodes can create keys while slot 0 is down.
// Slot 0 does not lower it when a round closes: readers would take the other nodes for witnesses of that round.
// The caller holds decisionMutex.
func (k *Keeper) updateFirstSplitRound() {
	known := []protocol.RoundID{k.getFirstSplitRound()}
	isGrowthStored := k.escrow.ownKeys.Load().Version > 0 || !k.holdsAnyWholeKey()
	isAnnouncementDue := k.env.NodeIndex == 0 && k.getFirstSplitRound() == 0
	if isAnnouncementDue && k.splitsKeys() && isGrowthStored {
		known = append(known, k.findLastWholeKeyRound()+1)
	}
	for _, status := range k.listSiblings() {
		known = append(known, status.Keeper.FirstSplitRound)
	}
	known = slices.DeleteFunc(known, func(id protocol.RoundID) bool { return id == 0 })
	if len(known) > 0 && slices.Min(known) != k.getFirstSplitRound() {
		k.env.SaveOrExit(firstSplitRoundName, slices.Min(known))
		k.firstSplitRound.Store(int64(slices.Min(known)))
	}
}

// findLastWholeKeyRound returns 0 if no round has a whole key. Once splitsKeys holds, the result never grows.
func (k *Keeper) findLastWholeKeyRound() (last protocol.RoundID) {
	for _, r := range k.replicas {
		if k.isSingle(r) || k.holdsKey(r.times.ID, heldKey.isWhole) {
			last = r.times.ID
		}
	}
	return last
}

// maySplitKey reports whether this node knows that slot 0 does not run a round alone. Three addresses in the network file
// do not show that, because they may have been added to it while slot 0 was unreachable.
func (k *Keeper) maySplitKey(id protocol.RoundID) bool {
	first := k.getFirstSplitRound()
	return k.env.NodeIndex == 0 || k.holdsKey(id, heldKey.isShare) || first != 0 && id >= first
}
