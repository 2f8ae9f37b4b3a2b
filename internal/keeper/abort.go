package keeper

import (
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// findAbortCause applies the abort rule to entry, which may be nil. A keeper that has voted aborts only after another
// keeper has: its vote may be part of a certificate that it has not seen. With a certificate it may have released, so
// it aborts only if it cannot release and the tally still needs that. The former nodes of a resumed keeper abort nothing,
// because its present nodes may have the key.
func (k *Keeper) findAbortCause(r *replica, entry *ledger.Entry, proposal *protocol.AbortProposal) (vote protocol.Abort, isDue bool) {
	if entry == nil || !k.isUndecided(entry) || entry.IsCertified() && !proposal.NeedsRelease {
		return vote, false
	}
	switch {
	case !entry.Round.IsCurrentVersion():
		vote.Cause = protocol.AbortUpgraded
	case !entry.IsCertified() && k.isExpired(r) && !k.mayBeCertified(r, entry):
		vote.Cause = protocol.AbortExpired
	case !entry.IsCertified() && entry.Inventory.Aborts != 0:
		vote.Cause = protocol.AbortFollowed
	case proposal.NeedsRelease && k.hasPassed(entry.ID.Time()) && k.isKeyLost(r, entry):
		// Before the start a revision can still replace the key.
		vote.Cause = protocol.AbortKeyLost
	default:
		return vote, false
	}
	history := k.ledger.GetHistoryOf(entry)
	if !history.IsWitnessed && history.HasNewState {
		vote.Cause = protocol.AbortStateLost
	} else if !history.IsWitnessed {
		vote.IsUnwitnessed = entry.Round.IsCurrentVersion()
	}
	return vote, k.checkReady(r) == nil && history.IsSearched && !k.ledger.IsReportedAsReplaced()
}

// mayBeCertified reports whether the keeper may have voted, and could still release.
func (k *Keeper) mayBeCertified(r *replica, entry *ledger.Entry) bool {
	return (r.hasChosenBallot() || k.hasOwnVote(entry)) && !k.isKeyLost(r, entry)
}

func (k *Keeper) abortIfDue(r *replica, entry *ledger.Entry, alarm *node.Alarm) {
	proposal := new(protocol.AbortProposal)
	if _, isDue := k.findAbortCause(r, entry, proposal); isDue && r.abort.Begin(alarm) {
		k.requestAbort(r, entry, proposal, func(refusal *protocol.Refusal) {
			var err error
			if refusal != nil {
				err = refusal
			}
			r.abort.End(k.env, err, k.ledger.GetTiming().SyncInterval)
		})
	}
}

// requestAbort signs the abort vote if a majority of the round's nodes find it due. This node commits itself last, so
// one that is cut off from the others, and knows less, stays free to support their release.
func (k *Keeper) requestAbort(r *replica, entry *ledger.Entry, proposal *protocol.AbortProposal, done func(*protocol.Refusal)) {
	request := &protocol.ReplicaRequest{Times: r.times, Evidence: &protocol.Evidence{Round: entry.ID, Aborts: entry.Aborts}, Abort: proposal}
	k.requestMajority(r, k.isSingle(r), request, func(_ *protocol.ReplicaResponse, refusal *protocol.Refusal) {
		if refusal == nil {
			entry := k.refreshReplica(r)
			if vote, isDue := k.findAbortCause(r, entry, proposal); isDue {
				k.signAbort(r, entry, vote)
			}
		}
		done(refusal)
	})
}

func (k *Keeper) acceptAbort(r *replica, proposal *protocol.AbortProposal) *protocol.Refusal {
	if _, isDue := k.findAbortCause(r, k.refreshReplica(r), proposal); !isDue {
		return protocol.Refuse(protocol.Unavailable, "node %d finds no cause to abort round %s", k.env.NodeIndex, r.times.ID)
	}
	if !k.isAborting(r) {
		k.updateRecord(r, func(updated *record) {
			updated.IsAborting = true
			updated.discardUnchosenBallot()
		})
	}
	return nil
}

// signAbort erases the round key before it signs, so that no abort vote exists beside the key.
func (k *Keeper) signAbort(r *replica, entry *ledger.Entry, vote protocol.Abort) {
	k.abstain(r)
	aborts := make([]protocol.Abort, len(entry.Network.Keepers))
	entry.SignAbort(k.env.Key, &vote)
	aborts[k.findOwnIndex(entry)] = vote
	if err := k.ledger.Merge(&protocol.Evidence{Round: entry.ID, Aborts: aborts}); err != nil {
		// The network file may have moved the round since entry was read.
		if !entry.BelongsTo(k.ledger.GetGenerations()) {
			return
		}
		k.env.Exit(err)
	}
	k.env.Logger.Warn("voted to abort", "round", entry.ID, "cause", vote.Cause)
}
