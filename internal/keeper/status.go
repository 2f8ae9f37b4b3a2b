package keeper

import (
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// summary is what statuses need of the replica of an undecided round.
type summary struct {
	// key is the digest of the described key.
	key                            codec.Digest
	isSingle, isOutside, hasBallot bool
	// needsNewKey is set if the keeper, as far as it is reachable, cannot use key.
	needsNewKey bool
	// emptySlots lists the nodes, this one too, that answer and hold neither a share nor a ballot.
	emptySlots []int
}

func (k *Keeper) summarizeReplicas() {
	summaries := map[protocol.RoundID]summary{}
	for _, r := range k.replicas {
		if entry := k.ledger.Get(r.times.ID); entry != nil && k.isUndecided(entry) && entry.Round.Digest == r.descriptor {
			summaries[entry.ID] = k.summarizeReplica(r, entry)
		}
	}
	k.summaries.Store(&summaries)
}

func (k *Keeper) summarizeReplica(r *replica, entry *ledger.Entry) summary {
	result := summary{key: r.describedKey, isSingle: k.isSingle(r), hasBallot: r.hasBallot()}
	result.isOutside = result.isSingle && k.env.NodeIndex != 0 || !r.isMember && r.isOutside()
	if result.isOutside {
		return result
	}
	states, failingCount := []protocol.ReplicaState{k.getState(r, r.times)}, 0
	for slot := range r.siblings {
		if s := &r.siblings[slot]; r.isAnswering(s) {
			states = append(states, *s.state)
		} else if s.poll.LastError != nil {
			failingCount++
		}
	}
	for _, state := range states {
		if !state.HasKey(result.key) && state.Ballot == (codec.Digest{}) {
			result.emptySlots = append(result.emptySlots, state.Placement.Slot)
		}
	}
	// Before the start, a key that needs a node which is down is worth a revision. After it, the node may return.
	majority := node.ComputeMajority(keyshare.NodeCount)
	isUnusable := len(states) >= majority && len(states)+failingCount == keyshare.NodeCount && len(states)-len(result.emptySlots) < majority
	result.needsNewKey = k.isKeyLost(r, entry) || isUnusable && k.maySplitKey(entry.ID) && k.env.Now().Before(entry.ID.Time())
	return result
}

// getStatus lists the keys of the keeper as a whole, so one node without a share does not make a key look lost.
func (k *Keeper) getStatus() protocol.KeeperStatus {
	status := k.ledger.DescribeApprovals()
	status.IsSettled, status.FirstSplitRound = k.env.NodeIndex == 0, k.getFirstSplitRound()
	if k.splitsKeys() {
		status.IsSettled = slices.ContainsFunc(k.listSiblings(), func(sibling ledger.PeerStatus) bool { return sibling.IsReachable })
	}
	for _, key := range k.listKeys() {
		if key.isStored() {
			status.RoundKeys = append(status.RoundKeys, key.digest)
		}
	}
	summaries := *k.summaries.Load()
	for _, entry := range k.ledger.ListOpen() {
		if known, found := summaries[entry.ID]; found && !known.isSingle {
			status.RoundKeys = slices.DeleteFunc(status.RoundKeys, func(digest codec.Digest) bool { return digest == known.key })
			if !known.needsNewKey {
				status.RoundKeys = append(status.RoundKeys, known.key)
			}
		}
	}
	return status
}
