package keeper

import (
	"errors"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/protocol"
)

func (k *Keeper) handleAdvance(peer identity.PublicKey, request *protocol.AdvanceRequest) protocol.Message {
	id := request.Evidence.Round
	keeperIndex, refusal := k.authorizeTally(peer, id)
	if refusal != nil {
		return refusal
	}
	if request.Outline.Times.ID != id {
		return protocol.Refuse(protocol.Rejected, "outline is for round %s, but evidence for round %s", request.Outline.Times.ID, id)
	}
	var releasesErr error
	if len(request.Releases) > 0 {
		releasesErr = k.ledger.MergeReleases(request.Outline, request.Releases)
	}
	if err := errors.Join(releasesErr, k.ledger.Merge(&request.Evidence)); err != nil {
		// The tally may be a second one, with another proposal. The answer shows it the proposal that has votes.
		k.env.Logger.Warn("the tally sent evidence that does not verify", "round", id, "error", err)
	}
	if len(request.Forecast) > 0 {
		k.prepareVote(id, keeperIndex, request.Forecast)
	}
	response := new(protocol.AdvanceResponse)
	if request.NeedsRelease {
		if refusal := k.decide(keeperIndex, request, response); refusal != nil {
			return refusal
		}
	}
	response.Outline, response.Evidence = k.ledger.Answer(request.Outline)
	return response
}

// prepareVote does in advance the work of a vote for a proposal whose enrollments are close to forecast. The sum stays
// in the key's worker, and is erased with it. The vote repeats whatever fails here, and reports the error.
func (k *Keeper) prepareVote(id protocol.RoundID, keeperIndex int, forecast []byte) {
	entry := k.findOwnEntry(id, keeperIndex)
	if entry == nil || entry.Roster == nil || !k.hasKey(entry.Round, keeperIndex) {
		return
	}
	_, _ = entry.Round.GetThresholds(entry.Roster.Roster)
	_ = k.keys.PrepareSum(entry.Times, newMaskScope(entry.Round, keeperIndex), codec.SplitDigests(forecast))
}

// decide takes every step towards a release that the evidence allows, or aborts.
func (k *Keeper) decide(keeperIndex int, request *protocol.AdvanceRequest, response *protocol.AdvanceResponse) *protocol.Refusal {
	id := request.Evidence.Round
	k.decisionMutex.Lock()
	defer k.decisionMutex.Unlock()
	entry := k.findOwnEntry(id, keeperIndex)
	if entry == nil || !entry.NeedsMasks() || entry.Outline.Aborts.Has(keeperIndex) {
		return nil
	}
	if !k.ledger.IsCaughtUp(id) {
		return protocol.Refuse(protocol.Unavailable, "keeper is catching up")
	}
	now := k.env.Now()
	if k.applyAbortRule(entry, !now.Before(entry.Times.ExpiryTime())) {
		return nil
	}
	if k.findBallot(id) == nil {
		if !k.hasKey(entry.Round, keeperIndex) {
			// Before the start a revision can still replace the key, and so can a descriptor that the tally has
			// and this keeper has not adopted.
			if !now.Before(id.Time()) && entry.Outline.Descriptor == request.Outline.Descriptor {
				k.abort(entry, protocol.Abort{Cause: protocol.AbortKeyLost})
			}
			return nil
		}
		var refusal *protocol.Refusal
		response.Missing, refusal = k.vote(entry, keeperIndex, request.Evidence.Proposal)
		if refusal != nil {
			return refusal
		}
		entry = k.ledger.Get(id)
	}
	// The ledger has saved the certificate, so this keeper will not abort after a restart either.
	if b := k.findBallot(id); b != nil && entry != nil && entry.IsCertified() && entry.Outline.Proposal == b.Proposal {
		k.unwatchRound(id)
		response.Release = entry.SignRelease(k.env.Key, b.Proposal, b.MaskSum)
		response.AcceptsReleases = entry.IsAssemblable()
	}
	return nil
}

// vote casts a ballot for the proposal in entry, which has the vote of keeper 0. Keeper 0 itself may vote for the
// offered one. It returns the enrollments whose parts it needs first, if any.
func (k *Keeper) vote(entry *ledger.Entry, keeperIndex int, offered *protocol.Proposal) ([]codec.Digest, *protocol.Refusal) {
	round, proposal, digest := entry.Round, entry.Proposal, entry.Outline.Proposal
	if proposal == nil && keeperIndex == 0 && offered != nil {
		var err error
		digest, err = round.VerifyProposal(offered)
		if err != nil {
			return nil, protocol.Refuse(protocol.Rejected, "%v", err)
		}
		proposal = offered
	}
	if proposal == nil || entry.Roster == nil {
		return nil, nil
	}
	if err := round.CheckInclusions(entry.Roster.Roster, proposal.Inclusions); err != nil {
		return nil, protocol.Refuse(protocol.Rejected, "%v", err)
	}
	hasVoted := func(other *ledger.Entry) bool { return other.Outline.HasResult() || k.findBallot(other.ID) != nil }
	if slices.ContainsFunc(k.ledger.ListOverlapping(round.Times), hasVoted) {
		return nil, protocol.Refuse(protocol.Rejected, "round %s overlaps a round in which this keeper has voted", round.ID)
	}
	log := k.openPartLog(round, entry.Roster, keeperIndex)
	if log == nil {
		return nil, protocol.Refuse(protocol.Unavailable, "the key for round %s has just expired", round.ID)
	}
	missing, err := log.findMissing(proposal)
	if err != nil {
		return nil, protocol.Refuse(protocol.Rejected, "%v", err)
	}
	if len(missing) > 0 {
		return missing, nil
	}
	maskSum, err := k.sumMasks(log, keeperIndex, proposal.ListEnrollments(), round.ComputeTopUp(entry.Roster.Roster, proposal))
	if err != nil {
		return nil, k.refuseAfterKeyError(round.Times, err)
	}
	k.castBallot(&ballot{
		Evidence: protocol.Evidence{Round: round.ID, Descriptor: &round.Signed, Proposal: proposal, Votes: entry.Votes},
		Proposal: digest,
		MaskSum:  maskSum,
	})
	k.env.Logger.Info("voted and erased the round key", "round", round.ID)
	return nil, nil
}
