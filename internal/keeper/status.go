package keeper

import (
	"errors"
	"slices"
	"time"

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
	// isKeyLost is the result of Keeper.isKeyLost, and isBlocked is set for an element of KeeperStatus.BlockedRounds.
	isKeyLost, isBlocked bool
	// joiningSlots lists the nodes, this one too, that are not known to have a ballot, or a share and the parts.
	joiningSlots []int
	// runIDs holds by slot the sibling's process whose answer joiningSlots reflects, or 0.
	runIDs      [keyshare.NodeCount]uint64
	describedAt time.Time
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
	result := summary{key: r.describedKey, isSingle: k.isSingle(r), hasBallot: r.hasBallot(), describedAt: r.describedAt}
	result.isOutside = result.isSingle && k.env.NodeIndex != 0 || !r.isMember && r.isOutside()
	if result.isOutside {
		return result
	}
	states := []protocol.ReplicaState{k.getState(r, r.times)}
	failingCount := 0
	for _, status := range k.listSiblings() {
		slot := status.Slot
		s := &r.siblings[status.Slot]
		result.runIDs[slot] = s.runID
		// An answer from the slot's previous address says nothing of the node that has replaced it.
		if r.isAnswering(s) && s.address == status.Address {
			states = append(states, *s.state)
			continue
		}
		if s.poll.LastError != nil {
			failingCount++
		}
		// A node refuses polls only once it has the round's outcome.
		if _, isRefusal := errors.AsType[*protocol.Refusal](s.poll.LastError); !isRefusal && (s.poll.LastError != nil || s.state != nil) {
			result.joiningSlots = append(result.joiningSlots, slot)
		}
	}
	holderCount, readyCount := 0, 0
	for _, state := range states {
		hasBallot := state.Ballot != codec.Digest{}
		if hasBallot || state.HasKey(result.key) {
			holderCount++
		}
		// A member that has erased its share by a rule, as at the expiry, has not blocked the round.
		if hasBallot || state.IsMember && !state.HasLostKey {
			readyCount++
		}
	}
	majority := node.ComputeMajority(keyshare.NodeCount)
	// After the vote, a member whose copy of the ballot is still in transfer can get it from either holder.
	canCopyBallot := k.hasOwnVote(entry) && holderCount >= majority
	for _, state := range states {
		hasJoined := state.Ballot != codec.Digest{} || state.HasKey(result.key) && state.HasMergedChains || state.IsMember && canCopyBallot
		if !hasJoined {
			result.joiningSlots = append(result.joiningSlots, state.Placement.Slot)
		}
	}
	// Before the start, a key that needs a node which is down is worth a revision. After it, the node may return.
	isUnusable := len(states) >= majority && len(states)+failingCount == keyshare.NodeCount && holderCount < majority
	result.isKeyLost = k.isKeyLost(r, entry)
	result.isBlocked = !result.isSingle && len(states)+failingCount == keyshare.NodeCount && readyCount < majority && !k.env.Now().Before(entry.ID.Time())
	result.needsNewKey = result.isKeyLost || isUnusable && k.maySplitKey(entry.ID) && k.env.Now().Before(entry.ID.Time())
	return result
}

// getStatus lists the keys of the keeper as a whole, so one node without a share does not make a key look lost.
func (k *Keeper) getStatus() protocol.KeeperStatus {
	status := k.ledger.BuildApprovalStatus()
	status.IsKeyListComplete = k.env.NodeIndex == 0
	status.FirstSplitRound = k.getFirstSplitRound()
	if k.splitsKeys() {
		status.IsKeyListComplete = slices.ContainsFunc(k.listSiblings(), func(sibling ledger.PeerStatus) bool { return sibling.IsReachable })
	}
	status.ReachableTallyNodes = k.ledger.ListReachableTallyNodes()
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
			if known.isBlocked {
				status.BlockedRounds = append(status.BlockedRounds, entry.ID)
			}
		}
	}
	return status
}
