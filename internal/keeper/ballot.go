package keeper

import (
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

const ballotDirectory = "ballots"

// record is what a member stores when it discards the round key. Without a proposal, it has only the ballot's round.
type record struct {
	protocol.Ballot
	// Placement is nil if the round runs on one node.
	Placement  *protocol.Placement `cbor:"placement,omitempty"`
	IsAborting bool                `cbor:"aborting,omitempty"`
	// HasLostKey is protocol.ReplicaState.HasLostKey as of the record's creation.
	HasLostKey bool `cbor:"lost_key,omitempty"`
}

func formatRecordName(id protocol.RoundID) string { return ballotDirectory + "/" + id.String() }

func (r *replica) hasBallot() bool { return r.record != nil && r.record.Proposal != codec.Digest{} }

func (r *replica) hasChosenBallot() bool { return r.hasBallot() && r.record.IsChosen() }

// isAborting reports whether the node has accepted its keeper's abort vote, or has signed or learned of that vote.
func (k *Keeper) isAborting(r *replica) bool {
	if entry := k.ledger.Get(r.times.ID); entry != nil {
		if keeperIndex := k.findOwnIndex(entry); keeperIndex >= 0 && entry.Inventory.Aborts.Has(keeperIndex) {
			return true
		}
	}
	return r.record != nil && r.record.IsAborting
}

// updateRecord saves the record after change, and then erases the round's keys. No message shows the record before both
// are done. After a crash in between, restoreRecord erases them.
func (k *Keeper) updateRecord(r *replica, change func(*record)) {
	updated := record{Ballot: protocol.Ballot{Evidence: protocol.Evidence{Round: r.times.ID}}, HasLostKey: k.hasLostKey(r)}
	if r.record != nil {
		updated = *r.record
	}
	if placement := r.placement; !k.isSingle(r) {
		updated.Placement = &placement
	}
	change(&updated)
	k.env.SaveOrExit(formatRecordName(r.times.ID), &updated)
	r.record = &updated
	r.isMember = true
	k.eraseRoundKeys(r.times.ID)
	k.eraseEscrowKeys(r.times.ID)
	k.env.Wake()
}

func (k *Keeper) deleteRecord(r *replica) {
	if r.record != nil {
		k.env.DeleteOrExit(formatRecordName(r.times.ID))
		r.record = nil
		r.hasSigned = false
	}
}

// restoreRecord discards a record of another slot, or of an earlier incarnation than the node's share: it comes from a
// copied or old state directory.
func (k *Keeper) restoreRecord(stored *record) {
	id := stored.Evidence.Round
	slot := k.env.NodeIndex
	r := k.findReplica(id)
	isComparable := r != nil && stored.Placement != nil && !r.hasWholeKey
	isFromPredecessor := isComparable && r.placement.Incarnations[slot] > stored.Placement.Incarnations[slot]
	if !k.isOwnPlacement(stored.Placement) || isFromPredecessor {
		k.env.DeleteOrExit(formatRecordName(id))
		return
	}
	r = k.getReplica(protocol.Times{ID: id})
	r.record = stored
	r.isMember = true
	k.eraseRoundKeys(id)
	k.eraseEscrowKeys(id)
	k.mergeEvidence(&stored.Evidence)
	if stored.Placement != nil {
		r.placement = *stored.Placement
		if reserved := k.findReservation(id); reserved == nil || len(reserved.UsedKeys) == 0 {
			k.useReservation(r, codec.Digest{})
		}
	} else if entry := k.ledger.Get(id); entry != nil && k.isUndecided(entry) && entry.Round.IsCurrentVersion() {
		k.signVote(r)
	}
}

// discardUnchosenBallot discards what is left of the node's share. With the share on an offline disk, two ballots for
// different proposals would give both sums.
func (r *record) discardUnchosenBallot() {
	if !r.IsChosen() {
		r.Ballot = protocol.Ballot{Evidence: protocol.Evidence{Round: r.Evidence.Round}}
	}
}

// abstain discards the round's keys, and a ballot that is not chosen. The record keeps one of three nodes a member after a restart.
func (k *Keeper) abstain(r *replica) {
	needsRecord := r.record == nil && r.isMember && r.descriptor != (codec.Digest{}) && !k.isSingle(r)
	hasUnchosenRecord := r.record != nil && !r.record.IsChosen()
	if needsRecord || hasUnchosenRecord {
		k.updateRecord(r, (*record).discardUnchosenBallot)
	}
	k.eraseRoundKeys(r.times.ID)
}

// copyBallot stores the ballot of a current sibling. Any member copies one that is chosen. Another becomes chosen if
// this node discards its share for it.
func (k *Keeper) copyBallot(r *replica, ballot protocol.Ballot) {
	if r.hasChosenBallot() || r.record != nil && !ballot.IsChosen() {
		return
	}
	k.mergeEvidence(&ballot.Evidence)
	if k.refreshReplica(r); !r.isMember || k.checkNoOverlappingVote(r.times) != nil {
		return
	}
	if ballot.IsChosen() {
		k.updateRecord(r, func(updated *record) { updated.Ballot = ballot })
		return
	}
	key := k.findDescribedKey(r)
	if !key.isShare() || ballot.Evidence.Proposal.Descriptor != r.descriptor {
		return
	}
	if key = k.followEpoch(r, key, ballot.Epoch); !key.isShare() {
		return
	}
	own, err := k.keys.DeriveSumKey(key.KeyID, k.env.NodeIndex, ballot.Proposal)
	if err == nil {
		ballot.SumKey = ballot.CompleteSumKey(own, key.Epoch)
		if ballot.SumKey != nil {
			err = k.storeBallotWithKey(r, key.KeyID, ballot)
		}
	}
	if err != nil {
		k.recordKeyError(key.KeyID, err)
	}
}

// storeBallotWithKey stores a ballot that the key with the given id has helped to compute. It binds the key first: after a
// crash before the erasure and the loss of the state directory, the key would otherwise give a second proposal's sum.
func (k *Keeper) storeBallotWithKey(r *replica, id node.KeyID, ballot protocol.Ballot) error {
	err := k.keys.BindProposal(id, ballot.Proposal)
	if err == nil {
		k.unlockAuditShares(id, ballot.Proposal)
		k.updateRecord(r, func(updated *record) { updated.Ballot = ballot })
	}
	return err
}

func (k *Keeper) checkNoOverlappingVote(times protocol.Times) *protocol.Refusal {
	hasVoted := func(other *ledger.Entry) bool {
		r := k.findReplica(other.ID)
		return other.Inventory.HasResult() || k.hasOwnVote(other) || r != nil && r.hasBallot()
	}
	if slices.ContainsFunc(k.ledger.ListOverlapping(times), hasVoted) {
		return protocol.Refuse(protocol.Rejected, "round %s overlaps a round in which this keeper has voted", times.ID)
	}
	return nil
}

// signIfMajority completes the sum key if sibling, the state of a current incarnation, has the same ballot as this node.
// It signs the vote once the sibling has done so too, so that the sum survives the loss of either.
func (k *Keeper) signIfMajority(r *replica, sibling *protocol.ReplicaState) {
	if !r.hasBallot() || r.record.Proposal != sibling.Ballot || sibling.SumKey == nil {
		return
	}
	if !r.record.IsChosen() {
		sumKey := r.record.CompleteSumKey(sibling.SumKey, sibling.BallotEpoch)
		if sumKey == nil {
			return
		}
		k.updateRecord(r, func(updated *record) { updated.SumKey = sumKey })
	}
	if sibling.SumKey.IsComplete() && !k.isAborting(r) && !sibling.IsAborting {
		k.signVote(r)
	}
}

// signVote requires that a majority of the round's nodes have stored the ballot of r, and can decrypt its sum.
func (k *Keeper) signVote(r *replica) {
	if r.hasSigned || k.isAborting(r) {
		return
	}
	r.hasSigned = true
	scope := protocol.NewScope(k.ledger.GetGenerations(), r.times.ID)
	evidence := r.record.Evidence
	evidence.Votes = make([]protocol.Signature, len(scope.Network.Keepers))
	copy(evidence.Votes, r.record.Evidence.Votes)
	if keeperIndex := scope.Network.FindKeeper(k.env.Key.Public()); keeperIndex >= 0 {
		evidence.Votes[keeperIndex] = scope.SignVote(k.env.Key, r.record.Proposal)
	}
	k.mergeEvidence(&evidence)
	k.env.Logger.Info("voted and erased the round key", "round", scope.ID)
}

// mergeEvidence merges evidence, which may be nil, that a node of this keeper has verified.
func (k *Keeper) mergeEvidence(evidence *protocol.Evidence) {
	if evidence == nil {
		return
	}
	if err := k.ledger.Merge(evidence); err != nil {
		k.env.Logger.Warn("the ledger does not accept evidence of this keeper", "round", evidence.Round, "error", err)
	}
}
