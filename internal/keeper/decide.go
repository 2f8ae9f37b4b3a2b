package keeper

import (
	"cmp"
	"errors"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

func (k *Keeper) handleAdvance(peer identity.PublicKey, request *protocol.AdvanceRequest, respond func(protocol.Message)) *protocol.Refusal {
	id := request.Evidence.Round
	keeperIndex, refusal := k.authorizeTally(peer, id)
	if refusal != nil {
		return refusal
	}
	if request.Inventory.Times.ID != id {
		return protocol.Refuse(protocol.Rejected, "inventory is for round %s, but evidence for round %s", request.Inventory.Times.ID, id)
	}
	var response protocol.AdvanceResponse
	if log := k.findPartLog(id); log != nil {
		if request = log.proposalCache.CompleteRequest(*request); request.NeedsLatestProposal {
			response.LatestProposal = log.proposalCache.GetProposal()
		}
	}
	var releasesErr error
	if len(request.Releases) > 0 {
		releasesErr = k.ledger.MergeReleases(request.Inventory, request.Releases, request.Evidence.Attestation)
	}
	if err := errors.Join(releasesErr, k.ledger.Merge(&request.Evidence)); err != nil {
		// The tally may be a second one, with another proposal. The answer shows it the proposal that has votes.
		k.env.Logger.Warn("the tally sent evidence that does not verify", "round", id, "error", err)
	}
	if len(request.Forecast) > 0 {
		k.prepareVote(id, keeperIndex, request.Forecast)
	}
	a := &advance{Keeper: k, request: request, keeperIndex: keeperIndex, response: response, respond: respond}
	if !request.NeedsRelease {
		a.finish(nil)
		return nil
	}
	k.decisionMutex.Lock()
	defer k.decisionMutex.Unlock()
	a.decide()
	return nil
}

// prepareVote does in advance the work of a vote for a proposal whose enrollments are close to forecast. The sum stays
// in the key's worker, and is erased with it. The vote repeats whatever fails here, and reports the error.
func (k *Keeper) prepareVote(id protocol.RoundID, keeperIndex int, forecast []byte) {
	entry := k.findOwnEntry(id, keeperIndex)
	if entry == nil || entry.Roster == nil || !k.hasKey(entry.Round, keeperIndex) {
		return
	}
	_, _ = entry.Round.GetThresholds(entry.Roster.Roster)
	_ = k.keys.PrepareSum(k.findRoundKey(entry.Round, keeperIndex).KeyID, newMaskScope(entry.Round, keeperIndex), codec.SplitDigests(forecast))
}

// advance is an AdvanceRequest on its way through vote and release. Each of its steps ends in finish, or in the next.
type advance struct {
	*Keeper
	request     *protocol.AdvanceRequest
	keeperIndex int
	replica     *replica
	// agreedProposal is the digest to which a sibling has just agreed, and neededAgreement a proposal to which it must first agree.
	agreedProposal  codec.Digest
	neededAgreement *protocol.Proposal
	// requiredProposal replaces the offered one, as the sibling in requiringSlot has demanded.
	requiredProposal *protocol.Proposal
	requiringSlot    *int
	response         protocol.AdvanceResponse
	respond          func(protocol.Message)
}

func (a *advance) finish(refusal *protocol.Refusal) {
	if refusal == nil {
		a.response.Inventory, a.response.Evidence = a.ledger.Answer(a.request.Inventory)
	}
	respondUnlessRefused(a.respond, refusal, &a.response)
}

// findUndecidedEntry returns the round's entry, or nil if the keeper has nothing to decide in it.
func (a *advance) findUndecidedEntry() *ledger.Entry {
	if entry := a.findOwnEntry(a.request.Evidence.Round, a.keeperIndex); entry != nil && a.isUndecided(entry) {
		return entry
	}
	return nil
}

// decide takes every step towards a release that the evidence allows, or aborts. The caller holds decisionMutex.
func (a *advance) decide() {
	entry := a.findUndecidedEntry()
	if entry == nil {
		a.finish(nil)
		return
	}
	r := a.getReplica(entry.Times)
	a.replica = r
	a.refreshReplica(r)
	if refusal := a.checkReady(r); refusal != nil {
		a.finish(refusal)
		return
	}
	// A descriptor that the tally has, and this keeper has not adopted, can still replace a lost key.
	abort := &protocol.AbortProposal{NeedsRelease: entry.Inventory.Descriptor == a.request.Inventory.Descriptor}
	if _, isDue := a.findAbortCause(r, entry, abort); isDue {
		a.requestAbort(r, entry, abort, a.finish)
		return
	}
	if !r.hasBallot() {
		a.neededAgreement = nil
		if refusal := a.castBallot(entry); a.neededAgreement != nil {
			a.requestAgreement(a.neededAgreement)
			return
		} else if refusal != nil || !r.hasBallot() {
			a.finish(refusal)
			return
		}
	}
	if r.hasSigned || a.hasOwnVote(entry) || !entry.Round.IsCurrentVersion() {
		a.release()
		return
	}
	a.requestMajority(r, a.isSingle(r), &protocol.ReplicaRequest{Times: r.times, Ballot: &r.record.Ballot}, func(response *protocol.ReplicaResponse, refusal *protocol.Refusal) {
		if refusal != nil {
			a.finish(refusal)
			return
		}
		// A sibling's response has led to signIfMajority.
		if response == nil {
			a.signVote(r)
		}
		a.release()
	})
}

// castBallot stores a ballot for the proposal in entry, which has the vote of keeper 0. Keeper 0 itself may vote for one
// that it has stored before a restart, or else for the offered one. It lists in the response the enrollments whose parts it needs first, if any.
func (a *advance) castBallot(entry *ledger.Entry) *protocol.Refusal {
	r := a.replica
	round := entry.Round
	proposal := entry.Proposal
	digest := entry.Inventory.Proposal
	key := a.findRoundKey(round, a.keeperIndex)
	if !key.isStored() && a.isSingle(r) {
		return nil
	} else if !key.isStored() {
		return protocol.Refuse(protocol.Unavailable, "node %d cannot cast a ballot in round %s", a.env.NodeIndex, round.ID)
	}
	needsProposal := proposal == nil || r.isBoundToOtherProposal && entry.Inventory.Votes == 0
	if offered := cmp.Or(a.requiredProposal, a.request.Evidence.Proposal); needsProposal && a.keeperIndex == 0 && offered != nil {
		var err error
		if digest, err = round.VerifyProposal(offered); err != nil {
			return protocol.Refuse(protocol.Rejected, "%v", err)
		}
		proposal = offered
	}
	if proposal == nil || entry.Roster == nil {
		return nil
	}
	if err := round.CheckInclusions(entry.Roster.Roster, proposal.Inclusions); err != nil {
		return protocol.Refuse(protocol.Rejected, "%v", err)
	}
	if refusal := a.checkNoOverlappingVote(round.Times); refusal != nil {
		return refusal
	}
	log := a.openPartLog(round.ID)
	if log == nil {
		return protocol.Refuse(protocol.Unavailable, "the key for round %s has just expired", round.ID)
	}
	if proposal.Proof != nil && r.consentedProposal != digest || proposal.Proof == nil && log.requiresConsents.Load() {
		if err := round.VerifyConsents(entry.Roster.Roster, proposal); err != nil {
			return protocol.Refuse(protocol.Rejected, "%v", err)
		}
		r.consentedProposal = digest
	}
	var err error
	if a.response.Missing, err = log.requireParts(proposal, entry.Roster); err != nil {
		return protocol.Refuse(protocol.Rejected, "%v", err)
	} else if len(a.response.Missing) > 0 {
		return a.checkSiblingsLackParts(r)
	}
	// The siblings may have to take this proposal, so it has passed every check.
	if key.isShare() && digest != entry.Inventory.Proposal && digest != a.agreedProposal {
		a.neededAgreement = proposal
		return nil
	}
	ballot := protocol.Ballot{Evidence: protocol.Evidence{Round: round.ID, Descriptor: &round.Signed, Proposal: proposal, Votes: entry.Votes}, Proposal: digest, Epoch: key.Epoch}
	ballot.MaskSum, err = a.sumMasks(key.KeyID, log, round, a.keeperIndex, digest, proposal.ListEnrollments(), round.ComputeTopUp(entry.Roster.Roster, proposal))
	if err == nil && key.isShare() {
		ballot.SumKey, err = a.keys.DeriveSumKey(key.KeyID, a.env.NodeIndex, digest)
	}
	if err == nil && key.isShare() {
		ballot.Successors, err = a.keys.DeriveSuccessorPieces(key.KeyID, a.env.NodeIndex, digest)
	}
	if err == nil {
		// Keeper 0 stores the proposal before it binds its key to it, since the tally may lose the only other copy.
		a.ledger.Propose(round.ID, proposal)
		err = a.storeBallotWithKey(r, key.KeyID, ballot)
		r.isBoundToOtherProposal = r.isBoundToOtherProposal || errors.Is(err, node.ErrRoundKeyBound)
	}
	if err != nil {
		return a.refuseAfterKeyError(key.KeyID, err)
	}
	return nil
}

// release adds the mask sum to the response once a majority of the round's nodes have saved the certificate. None of
// them accepts an abort after that, unless the sum is lost.
func (a *advance) release() {
	r := a.replica
	entry := a.findUndecidedEntry()
	if entry == nil || !entry.IsCertified() || !entry.Round.IsCurrentVersion() {
		a.finish(nil)
		return
	}
	checkSum := func() *protocol.Refusal {
		if !r.hasChosenBallot() || r.record.Proposal != entry.Inventory.Proposal {
			return protocol.Refuse(protocol.Unavailable, "node %d lacks the certified sum of round %s", a.env.NodeIndex, entry.ID)
		}
		return a.checkRelease(r, a.findUndecidedEntry())
	}
	if refusal := checkSum(); refusal != nil {
		a.finish(refusal)
		return
	}
	replicaRequest := &protocol.ReplicaRequest{Times: r.times, Evidence: &protocol.Evidence{Round: entry.ID, Votes: entry.Votes}, IsRelease: true}
	a.requestMajority(r, a.isSingle(r), replicaRequest, func(_ *protocol.ReplicaResponse, refusal *protocol.Refusal) {
		if refusal = cmp.Or(refusal, checkSum()); refusal == nil {
			maskSum, err := r.record.DecryptSum()
			a.env.ExitOnError(err)
			a.response.Release = entry.SignRelease(a.env.Key, r.record.Proposal, maskSum)
			a.response.AcceptsReleases = entry.IsAssemblable()
		}
		a.finish(refusal)
	})
}

// checkReady refuses unless this node counts in the round, and knows what its keeper may have signed before a restart.
func (k *Keeper) checkReady(r *replica) *protocol.Refusal {
	if !k.ledger.IsCaughtUp(r.times.ID) {
		return protocol.Refuse(protocol.Unavailable, "keeper is catching up")
	}
	return k.checkMember(r)
}

// checkRelease refuses unless this node accepts the release. entry may be nil.
func (k *Keeper) checkRelease(r *replica, entry *ledger.Entry) *protocol.Refusal {
	if entry == nil || !k.isUndecided(entry) || !entry.IsCertified() || k.isAborting(r) {
		return protocol.Refuse(protocol.Unavailable, "node %d lacks the certificate of round %s, or has consented to its abort", k.env.NodeIndex, r.times.ID)
	}
	return k.checkReady(r)
}

func (k *Keeper) acceptBallot(r *replica, request *protocol.ReplicaRequest) *protocol.Refusal {
	k.copyBallot(r, *request.Ballot)
	if !r.hasBallot() || r.record.Proposal != request.Ballot.Proposal || k.isAborting(r) {
		return protocol.Refuse(protocol.Unavailable, "node %d has no share of round %s to give up for this ballot", k.env.NodeIndex, r.times.ID)
	}
	k.signIfMajority(r, &request.Sender)
	return nil
}
