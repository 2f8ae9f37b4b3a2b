package keeper

import (
	"cmp"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
)

// checkSchedulable is checkRoundTimes for a node that knows what its keeper may have signed before a restart.
func (k *Keeper) checkSchedulable(times protocol.Times) *protocol.Refusal {
	isCaughtUp := k.ledger.IsCaughtUp(times.ID)
	refusal := k.checkRoundTimes(times)
	if refusal == nil && !isCaughtUp {
		return protocol.Refuse(protocol.Unavailable, "keeper is catching up")
	}
	return refusal
}

// checkRoundTimes refuses a round that has begun, is far ahead, overlaps another or is already being decided.
// Overlapping rounds would spend the privacy budget twice on the same events. The caller holds decisionMutex.
func (k *Keeper) checkRoundTimes(times protocol.Times) *protocol.Refusal {
	start := times.ID.Time()
	leadTime, roundDuration := start.Sub(k.env.Now()), times.GetEndTime().Sub(start)
	if leadTime <= 0 || leadTime/protocol.MaxRoundsAhead > roundDuration {
		return protocol.Refuse(protocol.Rejected, "round %s starts in %s by this keeper's clock, expected within %d rounds",
			times.ID, leadTime.Round(time.Millisecond), protocol.MaxRoundsAhead)
	}
	entry := k.ledger.Get(times.ID)
	r := k.findReplica(times.ID)
	isBeingDecided := entry != nil && (!entry.NeedsMasks() || entry.Inventory.HasProposal() || entry.Inventory.Aborts != 0)
	if isBeingDecided || r != nil && r.record != nil {
		return protocol.Refuse(protocol.Rejected, "round %s already has a vote", times.ID)
	}
	if entry != nil && !entry.Round.IsCurrentVersion() {
		return protocol.Refuse(protocol.Rejected, "round %s belongs to an earlier protocol", times.ID)
	}
	if overlapping := k.ledger.ListOverlapping(times); len(overlapping) > 0 {
		return protocol.Refuse(protocol.Rejected, "round %s overlaps round %s", times.ID, overlapping[0].ID)
	}
	// A tally can withhold a descriptor that this keeper has signed, but the key for it is here.
	for _, key := range k.listKeys() {
		if key.isStored() && key.Times.Overlaps(times) && k.getDraftEnd(key.Times.ID) >= key.Times.End {
			return protocol.Refuse(protocol.Rejected, "round %s overlaps round %s", times.ID, key.Times.ID)
		}
	}
	return nil
}

func (k *Keeper) handleDescribe(peer identity.PublicKey, request *protocol.DescribeRequest, respond func(protocol.Message)) *protocol.Refusal {
	round, err := protocol.ParseDescriptor(k.ledger.GetGenerations(), request.Draft)
	if err != nil {
		return protocol.Refuse(protocol.Rejected, "%v", err)
	}
	if _, refusal := k.authorizeTally(peer, round.ID); refusal != nil {
		return refusal
	}
	if refusal := k.checkDraftContents(round); refusal != nil {
		return refusal
	}
	k.decisionMutex.Lock()
	defer k.decisionMutex.Unlock()
	if refusal := k.checkDraftKey(round); refusal != nil {
		return refusal
	}
	replicaRequest := &protocol.ReplicaRequest{Times: round.Times, Draft: &request.Draft}
	k.requestMajority(k.getReplica(round.Times), k.findRoundKey(round, round.Network.FindKeeper(k.env.Key.Public())).isWhole(), replicaRequest, func(_ *protocol.ReplicaResponse, refusal *protocol.Refusal) {
		if refusal != nil {
			respond(refusal)
		} else if !k.ledger.MaySignFiles(k.ledger.GetApprovals(), round.ID, round.MeasurementDigest, round.Roster) {
			// A withdrawal can end during the wait for a sibling.
			respond(protocol.Refuse(protocol.Unavailable, "a file of the draft is withdrawn"))
		} else {
			respond(&protocol.DescribeResponse{Signature: round.SignDescriptor(k.env.Key)})
		}
	})
	return nil
}

// checkDraft parses a draft that a sibling has passed on, and applies checkDraftContents.
func (k *Keeper) checkDraft(draft protocol.SignedDescriptor) (*protocol.Round, *protocol.Refusal) {
	round, err := protocol.ParseDescriptor(k.ledger.GetGenerations(), draft)
	if err != nil {
		return nil, protocol.Refuse(protocol.Rejected, "%v", err)
	}
	return round, k.checkDraftContents(round)
}

// checkDraftContents makes the checks that need no lock.
func (k *Keeper) checkDraftContents(round *protocol.Round) *protocol.Refusal {
	approvals := k.ledger.GetApprovals()
	if signatures := round.Signed.Signatures; len(signatures) != 1 || round.VerifyDescriptorSignature(round.Network.Tally, signatures[0]) != nil {
		return protocol.Refuse(protocol.Rejected, "draft of round %s lacks the tally's signature", round.ID)
	}
	// A round of format 2 may finish, but the tally gives its revisions and pending drafts the present format.
	if round.Version != protocol.FormatVersion {
		return protocol.Refuse(protocol.Rejected, "draft of round %s has format version %d, expected %d", round.ID, round.Version, protocol.FormatVersion)
	}
	if node.FindApproved(approvals.Measurements, round.MeasurementDigest) == nil {
		return protocol.Refuse(protocol.Rejected, "measurement %s is not approved", round.MeasurementDigest)
	}
	relays := node.FindApproved(approvals.Rosters, round.Roster)
	if relays == nil {
		return protocol.Refuse(protocol.Rejected, "roster %s is not approved", round.Roster)
	}
	if !node.HasVersion(approvals.Measurements, round.GetFileVersion(approval.Measurement)) ||
		!node.HasVersion(approvals.Rosters, round.GetFileVersion(approval.Roster)) {
		return protocol.Refuse(protocol.Unavailable, "measurement version %d or roster version %d does not follow this node's latest descriptor",
			round.MeasurementVersion, round.RosterVersion)
	}
	if !k.ledger.MaySignFiles(approvals, round.ID, round.MeasurementDigest, round.Roster) {
		return protocol.Refuse(protocol.Unavailable, "keeper is catching up")
	}
	// Readers with an earlier network file could never verify the result. A restored tally fetches the endorsements within seconds.
	if round.OmitsEndorsementsOf(k.ledger.GetEndorsedGenerations()) {
		return protocol.Refuse(protocol.Unavailable, "draft of round %s lacks the endorsements of a committed successor", round.ID)
	}
	if err := k.checkNoise(round, relays.Roster); err != nil {
		return protocol.Refuse(protocol.Rejected, "noise of round %s: %v", round.ID, err)
	}
	if err := round.CheckAudit(relays.Roster, k.env.Key); err != nil {
		return protocol.Refuse(protocol.Rejected, "draft of round %s: %v", round.ID, err)
	}
	// A relay that cannot create its layer would keep its source waiting for the whole round.
	for index, publicKey := range round.RoundKeys {
		if _, _, err := mask.Encapsulate(publicKey, mask.Context{}, index); err != nil {
			return protocol.Refuse(protocol.Rejected, "draft of round %s: %v", round.ID, err)
		}
	}
	return nil
}

// checkNoise requires safe noise. If this node has the results that the draft names, the targets must also follow from them.
func (k *Keeper) checkNoise(round *protocol.Round, relays *roster.Roster) error {
	thresholds, err := round.GetThresholds(relays)
	if err := cmp.Or(err, round.Noise.Check(&round.Measurement, relays)); err != nil {
		return err
	}
	if history, isComplete := k.ledger.LoadAttendance(round.NoiseRounds); isComplete {
		return round.Noise.CheckTargets(thresholds, history)
	}
	return nil
}

// checkDraftKey refuses a draft unless it is schedulable and lists a key of this node, which the node then keeps for it.
// The caller holds decisionMutex.
func (k *Keeper) checkDraftKey(round *protocol.Round) *protocol.Refusal {
	if refusal := k.checkSchedulable(round.Times); refusal != nil {
		return refusal
	}
	keeperIndex := round.Network.FindKeeper(k.env.Key.Public())
	if keeperIndex >= 0 && k.hasKey(round, keeperIndex) {
		k.getReplica(round.Times).draftKey = round.RoundKeyDigests[keeperIndex]
		k.openPartLog(round.ID).recordDraft(round.Times.End)
		return nil
	}
	code := protocol.Rejected
	if len(k.ledger.ListOwnNodes()) > 1 {
		code = protocol.Unavailable
	}
	return protocol.Refuse(code, "draft of round %s does not list this node's round key", round.ID)
}
