package keeper

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// checkSchedulable refuses a round that has begun, is far ahead, overlaps another or is already being decided.
// Overlapping rounds would spend the privacy budget twice on the same events.
func (k *Keeper) checkSchedulable(times protocol.Times) *protocol.Refusal {
	start := times.ID.Time()
	leadTime, roundDuration := start.Sub(k.env.Now()), times.EndTime().Sub(start)
	if leadTime <= 0 || leadTime/protocol.MaxRoundsAhead > roundDuration {
		return protocol.Refuse(protocol.Rejected, "round %s starts in %s by this keeper's clock, expected within %d rounds",
			times.ID, leadTime.Round(time.Millisecond), protocol.MaxRoundsAhead)
	}
	if !k.ledger.IsCaughtUp(times.ID) {
		return protocol.Refuse(protocol.Unavailable, "keeper is catching up")
	}
	if entry := k.ledger.Get(times.ID); entry != nil && (!entry.NeedsMasks() || entry.Outline.HasProposal() || entry.Outline.Aborts != 0) {
		return protocol.Refuse(protocol.Rejected, "round %s already has a vote", times.ID)
	}
	if overlapping := k.ledger.ListOverlapping(times); len(overlapping) > 0 {
		return protocol.Refuse(protocol.Rejected, "round %s overlaps round %s", times.ID, overlapping[0].ID)
	}
	// A tally can withhold a descriptor that this keeper has signed, but the key for it is here.
	for _, info := range k.listKeys() {
		if info.Times.Overlaps(times) {
			return protocol.Refuse(protocol.Rejected, "round %s overlaps round %s", times.ID, info.Times.ID)
		}
	}
	return nil
}

// handleRoundKey returns the same key to every request for the same times, so a revision of the descriptor never
// invalidates an earlier one.
func (k *Keeper) handleRoundKey(peer identity.PublicKey, request *protocol.RoundKeyRequest) protocol.Message {
	if _, refusal := k.authorizeTally(peer, request.Round); refusal != nil {
		return refusal
	}
	approved := node.FindApproved(k.ledger.GetApprovals().Measurements, request.Measurement)
	if approved == nil {
		return protocol.Refuse(protocol.Rejected, "measurement %s is not approved", request.Measurement)
	}
	if duration := approved.Schedule.RoundDuration; int64(request.Round)%int64(duration/time.Second) != 0 {
		return protocol.Refuse(protocol.Rejected, "round %s does not start at a multiple of round_duration %s", request.Round, duration)
	}
	times := protocol.ComputeTimes(request.Round, approved.Schedule)
	k.decisionMutex.Lock()
	defer k.decisionMutex.Unlock()
	if refusal := k.checkSchedulable(times); refusal != nil {
		return refusal
	}
	if publicKey := findKey(k.listKeys(), times); publicKey != nil {
		return &protocol.RoundKeyResponse{PublicKey: publicKey}
	}
	info, err := k.keys.Create(times, nil)
	if err != nil {
		// The key may be on disk all the same, where nothing else would erase it.
		k.env.Check(k.keys.Erase(times))
		return protocol.Refuse(protocol.Unavailable, "create the key for round %s: %v", times.ID, err)
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.keyInfos = append(slices.Clone(k.keyInfos), info)
	k.env.Wake()
	return &protocol.RoundKeyResponse{PublicKey: info.PublicKey}
}

func (k *Keeper) handleDescribe(peer identity.PublicKey, request *protocol.DescribeRequest) protocol.Message {
	approvals := k.ledger.GetApprovals()
	round, err := protocol.ParseDescriptor(approvals.Chain, request.Draft)
	if err != nil {
		return protocol.Refuse(protocol.Rejected, "%v", err)
	}
	keeperIndex, refusal := k.authorizeTally(peer, round.ID)
	if refusal != nil {
		return refusal
	}
	if len(request.Draft.Signatures) != 1 || round.VerifyDescriptorSignature(round.Network.Tally, request.Draft.Signatures[0]) != nil {
		return protocol.Refuse(protocol.Rejected, "draft of round %s lacks the tally's signature", round.ID)
	}
	if node.FindApproved(approvals.Measurements, round.MeasurementDigest) == nil {
		return protocol.Refuse(protocol.Rejected, "measurement %s is not approved", round.MeasurementDigest)
	}
	relays := node.FindApproved(approvals.Rosters, round.Roster)
	if relays == nil {
		return protocol.Refuse(protocol.Rejected, "roster %s is not approved", round.Roster)
	}
	if err := round.Noise.Check(&round.Measurement, relays.Roster); err != nil {
		return protocol.Refuse(protocol.Rejected, "noise of round %s: %v", round.ID, err)
	}
	// A relay that cannot create its layer would keep its source waiting for the whole round.
	for index, publicKey := range round.RoundKeys {
		if _, _, err := mask.Encapsulate(publicKey, mask.Context{}, index); err != nil {
			return protocol.Refuse(protocol.Rejected, "draft of round %s: %v", round.ID, err)
		}
	}
	k.decisionMutex.Lock()
	defer k.decisionMutex.Unlock()
	if refusal := k.checkSchedulable(round.Times); refusal != nil {
		return refusal
	}
	if keeperIndex != round.Network.FindKeeper(k.env.Key.Public()) || !k.hasKey(round, keeperIndex) {
		return protocol.Refuse(protocol.Rejected, "draft of round %s does not list this keeper's round key", round.ID)
	}
	return &protocol.DescribeResponse{Signature: round.SignDescriptor(k.env.Key)}
}
