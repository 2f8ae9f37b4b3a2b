package keeper

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// incarnationRandomBits is the length of the random suffix that separates two incarnations of the same millisecond.
const incarnationRandomBits = 16

// replica is this node's state in one round. Every function that takes one requires decisionMutex.
//
// A member holds the key or a share, or a ballot, or neither: it then abstains. Only a member that erases a share
// counts for a ballot. Every member counts for a release or an abort, but never for both.
type replica struct {
	// times are those of the descriptor, or of the latest key while there is none.
	times      protocol.Times
	descriptor codec.Digest
	// describedAt is when this run first saw descriptor.
	describedAt time.Time
	// describedKey is the digest of the descriptor's key, and draftKey that of the latest draft that the node has accepted.
	describedKey, draftKey codec.Digest
	placement              protocol.Placement
	isMember               bool
	// initialPollCount is Keeper.pollCount when the replica was created.
	initialPollCount uint64
	// isSuperseded is set while the node knows of a successor in its slot, and may not take a greater incarnation.
	isSuperseded bool
	// isUnused is set once the round has started without a draft. The node then polls no sibling about it.
	isUnused bool
	// hasWholeKey stays set after the erasure of a key that was not split.
	hasWholeKey bool
	// record is nil while the node may hold or obtain a key for the round.
	record    *record
	hasSigned bool
	// consentedProposal is the digest of the latest proposal whose consents the node has verified.
	consentedProposal codec.Digest
	// isBoundToOtherProposal is set once the key has refused the proposal in the ledger, as after an old state directory.
	isBoundToOtherProposal bool

	// siblings is indexed by slot. The element of this node is unused.
	siblings [keyshare.NodeCount]sibling
	// ballotSentAt holds by slot the uptime at which a running request with the ballot began, or nil.
	ballotSentAt [keyshare.NodeCount]atomic.Pointer[time.Duration]
	// recipient is the key to which sibling.share is sealed.
	recipient    []byte
	epochRequest epochRequest
	agreements   agreements
	// probe is set while the node asks its siblings for their keys.
	probe *keyProbe
	// isolationDeadline is the uptime at which the node unloads the key unless a sibling answers, or zero.
	isolationDeadline time.Duration
	// offeredKeys holds the public keys whose offers await an answer.
	offeredKeys []string
	// hasMergedChains is set once this run may answer that it holds an enrollment.
	hasMergedChains bool

	abort node.Retry
	// deadline is the reading of the raw clock at which the round expires at the latest, as computed for deadlineExpiry, or zero.
	deadline       time.Duration
	deadlineExpiry int64
	// savedDeadline is the latest value of deadline that this run has stored.
	savedDeadline time.Duration
}

func (k *Keeper) searchReplicas(id protocol.RoundID) (int, bool) {
	return slices.BinarySearchFunc(k.replicas, id, func(r *replica, id protocol.RoundID) int { return cmp.Compare(r.times.ID, id) })
}

func (k *Keeper) findReplica(id protocol.RoundID) *replica {
	if index, found := k.searchReplicas(id); found {
		return k.replicas[index]
	}
	return nil
}

// getReplica returns the replica of the round of times. A new one is no member.
func (k *Keeper) getReplica(times protocol.Times) *replica {
	index, found := k.searchReplicas(times.ID)
	if !found {
		r := &replica{times: times, placement: protocol.Placement{Slot: k.env.NodeIndex}, initialPollCount: k.pollCount.Load()}
		k.initializePlacement(r)
		k.replicas = slices.Insert(k.replicas, index, r)
	}
	return k.replicas[index]
}

// chooseIncarnation gives the node an incarnation above previous. The clock only makes it likely that the first
// choice exceeds those that the node has forgotten.
func (k *Keeper) chooseIncarnation(r *replica, previous uint64) {
	r.epochRequest = epochRequest{}
	if k.env.NodeIndex < keyshare.NodeCount {
		r.placement.Incarnations[k.env.NodeIndex] = k.drawIncarnation(previous)
	}
}

func (k *Keeper) drawIncarnation(previous uint64) uint64 {
	prefix := max(previous>>incarnationRandomBits+1, uint64(max(k.env.Now().UnixMilli(), 0)))
	return prefix<<incarnationRandomBits | k.env.DrawRandom()>>(64-incarnationRandomBits)
}

// refreshReplica follows a new descriptor, and returns the round's entry or nil.
func (k *Keeper) refreshReplica(r *replica) *ledger.Entry {
	entry := k.ledger.Get(r.times.ID)
	if entry != nil && k.isUndecided(entry) && entry.Round.Digest != r.descriptor {
		r.times = entry.Times
		r.descriptor = entry.Round.Digest
		r.describedKey = entry.Round.RoundKeyDigests[k.findOwnIndex(entry)]
		key := k.findDescribedKey(r)
		// A whole key of any revision keeps the round on this node, which alone can erase it.
		r.hasWholeKey = !key.isShare() && k.holdsKey(r.times.ID, heldKey.isWhole)
		r.isMember = r.record != nil || key.isStored()
		r.isUnused = false
		r.describedAt = k.env.Now()
		r.forgetAnswers()
		k.findPartLog(r.times.ID).requeueParts()
	}
	return entry
}

// findDescribedKey returns the key of the descriptor that refreshReplica has last seen, or the zero value.
func (k *Keeper) findDescribedKey(r *replica) heldKey { return k.findKey(r.times, r.describedKey) }

// adoptKey records a key or share that the node has stored. A key for a revision makes no member until it is described:
// the node has not asked both siblings about the present one.
func (k *Keeper) adoptKey(r *replica, info node.RoundKeyInfo) {
	k.putKey(info, false)
	if info.Placement != nil {
		k.useReservation(r, codec.HashBytes(info.PublicKey))
	}
	r.hasWholeKey, r.isUnused = info.Placement == nil, false
	// A whole key beside a share is that of a superseded revision, which a vote of the other two nodes would not erase.
	for _, key := range k.listKeys() {
		if !r.hasWholeKey && key.Times.ID == r.times.ID && key.isWhole() {
			k.eraseKey(key.KeyID)
		}
	}
	if r.descriptor == (codec.Digest{}) {
		r.times = info.Times
	}
	r.isMember = r.isMember || r.descriptor == codec.Digest{} || k.findDescribedKey(r).isStored()
	for slot := range r.siblings {
		r.siblings[slot].offer = expectedKeyOffer{}
	}
	// A share that arrives during a probe is one of a key that a sibling holds too.
	if probe := r.probe; probe != nil && probe.times == info.Times {
		r.probe = nil
		probe.respond(&protocol.RoundKeyResponse{PublicKey: info.PublicKey})
	}
	k.findPartLog(r.times.ID).requeueParts()
	r.pollNow()
	k.env.Wake()
}

// isSingle reports whether a round runs on slot 0 alone. What the node has stored decides, and otherwise the present
// number of nodes: a key that was created before the keeper grew is not split.
func (k *Keeper) isSingle(r *replica) bool {
	if r.record != nil {
		return r.record.Placement == nil
	}
	return r.hasWholeKey || !k.holdsKey(r.times.ID, heldKey.isShare) && !k.splitsKeys()
}

// checkMember refuses unless this node counts in the round.
func (k *Keeper) checkMember(r *replica) *protocol.Refusal {
	if isSingle := k.isSingle(r); isSingle && k.env.NodeIndex == 0 || !isSingle && r.isMember {
		return nil
	}
	return protocol.Refuse(protocol.Unavailable, "node %d has not joined round %s", k.env.NodeIndex, r.times.ID)
}

// prepareMessageState returns getState for a message to a sibling, once everything that it shows is stored.
func (k *Keeper) prepareMessageState(r *replica, times protocol.Times) protocol.ReplicaState {
	k.flushEscrowState()
	return k.getState(r, times)
}

// getState returns the node's state with the keys that have the given times.
func (k *Keeper) getState(r *replica, times protocol.Times) protocol.ReplicaState {
	state := protocol.ReplicaState{Placement: r.placement, IsMember: r.isMember, IsSingle: r.hasWholeKey, HasMergedChains: r.hasMergedChains, HasLostKey: k.hasLostKey(r), IsAborting: k.isAborting(r)}
	for _, key := range k.listStoredKeys(times) {
		state.Keys = append(state.Keys, key.digest)
		state.Epochs = append(state.Epochs, key.Epoch)
	}
	if r.record != nil {
		state.IsSingle = r.record.Placement == nil
		state.Ballot = r.record.Proposal
		state.SumKey = r.record.SumKey
		state.BallotEpoch = r.record.Epoch
	}
	return state
}

// restoreReplicas repeats the steps that a crash may have left out after a record was saved.
func (k *Keeper) restoreReplicas() {
	for _, key := range k.listKeys() {
		r := k.getReplica(key.Times)
		if key.isShare() {
			r.placement = *key.Placement
			k.useReservation(r, key.digest)
		}
		r.isMember, r.hasWholeKey = true, !key.isShare()
	}
	for _, name := range k.env.ListFilesOrExit(ballotDirectory) {
		if stored := new(record); k.env.LoadOrExit(ballotDirectory+"/"+name, stored) {
			k.restoreRecord(stored)
		}
	}
	for _, r := range k.replicas {
		k.refreshReplica(r)
	}
}

// deleteUnusedReplicas forgets the rounds that are closed, that the network file has reassigned, or that have expired
// without a descriptor.
func (k *Keeper) deleteUnusedReplicas() {
	k.replicas = slices.DeleteFunc(k.replicas, func(r *replica) bool {
		// The ledger also drops the entry of a corrupt result, whose other copies may be lost.
		if r.hasBallot() && k.ledger.Get(r.times.ID) == nil {
			_ = k.ledger.Merge(&r.record.Evidence) // It fails for a reassigned round.
			r.hasSigned = false
		}
		entry := k.ledger.Get(r.times.ID)
		isReassigned := r.record != nil || r.descriptor != codec.Digest{}
		isUnused := entry == nil && (isReassigned || k.isExpired(r)) || entry != nil && entry.IsClosed()
		if !isUnused || k.hasKeyForRound(r.times.ID) {
			return false
		}
		k.deleteRecord(r)
		k.deleteAgreements(r)
		return true
	})
}
