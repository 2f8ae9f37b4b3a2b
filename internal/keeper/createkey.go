package keeper

import (
	"cmp"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// handleRoundKey answers with a key that a majority of the round's nodes hold, and creates one if the reachable nodes
// have none. A new key replaces no other, since any may be described: a node keeps them all until its ballot.
func (k *Keeper) handleRoundKey(peer identity.PublicKey, request *protocol.RoundKeyRequest, respond func(protocol.Message)) *protocol.Refusal {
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
	if k.ledger.IsReplaced() {
		return protocol.Refuse(protocol.Unavailable, "another node has replaced this one in slot %d", k.env.NodeIndex)
	}
	k.decisionMutex.Lock()
	defer k.decisionMutex.Unlock()
	if refusal := k.checkSchedulable(times); refusal != nil {
		return refusal
	}
	r := k.getReplica(times)
	k.refreshReplica(r)
	k.eraseShortLivedKeys(r)
	key := k.selectKey(func(key heldKey) bool { return key.Times == times && key.isWhole() })
	var refusal *protocol.Refusal
	switch {
	case key.isStored():
	case !k.isSingle(r) && k.maySplitKey(times.ID):
		return k.probeSiblings(r, times, respond)
	case !k.isSingle(r):
		refusal = protocol.Refuse(protocol.Unavailable, "round %s may run on node 0 alone", times.ID)
	case k.env.NodeIndex != 0:
		refusal = protocol.Refuse(protocol.Unavailable, "node %d holds no keys while the keeper has fewer than three nodes", k.env.NodeIndex)
	default:
		key, refusal = k.createKey(r, k.reserveKey(times), nil)
	}
	respondUnlessRefused(respond, refusal, &protocol.RoundKeyResponse{PublicKey: key.PublicKey})
	return nil
}

func (k *Keeper) createKey(r *replica, id node.KeyID, placement *protocol.Placement) (heldKey, *protocol.Refusal) {
	k.beginDraftRecords(id.Times.ID)
	info, err := k.keys.Create(id, placement)
	if err != nil {
		// The key may be on disk all the same.
		k.eraseKey(id)
		k.recordKeyError(id, err)
		return heldKey{}, protocol.Refuse(protocol.Unavailable, "create the key for round %s: %v", id.Times.ID, err)
	}
	k.adoptKey(r, info)
	return heldKey{RoundKeyInfo: info, digest: codec.HashBytes(info.PublicKey)}, nil
}

// keyProbe collects the siblings' keys for the RoundKeyRequests that wait for it.
type keyProbe struct {
	times        protocol.Times
	responders   []func(protocol.Message)
	answers      []*protocol.ReplicaResponse
	pendingCount int
	// deadline is the uptime from which a new key does not wait for an unresponsive sibling, which then joins later.
	deadline time.Duration
	// startTime orders the probes of different nodes, as protocol.ReplicaRequest.ProbeTime.
	startTime int64
	// offerDeadline is the uptime until which it waits for the key of a sibling's earlier probe.
	offerDeadline time.Duration
}

func (p *keyProbe) respond(message protocol.Message) {
	for _, respond := range p.responders {
		respond(message)
	}
}

// probeSiblings asks the siblings that are not known to be down, unless a probe is under way.
func (k *Keeper) probeSiblings(r *replica, times protocol.Times, respond func(protocol.Message)) *protocol.Refusal {
	if r.probe != nil && r.probe.times == times {
		r.probe.responders = append(r.probe.responders, respond)
		return nil
	}
	siblings := k.listSiblings()
	timing := k.ledger.GetTiming()
	if reachable := slices.DeleteFunc(slices.Clone(siblings), func(status ledger.PeerStatus) bool { return status.LastError != nil }); len(reachable) > 0 {
		siblings = reachable
	}
	if len(siblings) == 0 || r.probe != nil {
		return protocol.Refuse(protocol.Unavailable, "node %d knows no other node of its keeper yet, or is creating another key", k.env.NodeIndex)
	}
	probe := &keyProbe{times: times, responders: []func(protocol.Message){respond}, pendingCount: len(siblings), deadline: k.env.GetUptime() + timing.SyncInterval}
	r.probe = probe
	probe.startTime = k.env.Now().UnixMicro()
	probe.offerDeadline = k.computeOfferDeadline(times)
	request := &protocol.ReplicaRequest{Times: times, EscrowKeys: k.ensureEscrowKeys().SelectForRound(times.ID), IsProbe: true, ProbeTime: probe.startTime}
	k.setSender(r, request)
	for _, status := range siblings {
		node.Request(k.env, status.Collector, request, timing.SyncTimeout, func(response *protocol.ReplicaResponse, err error) {
			k.decisionMutex.Lock()
			defer k.decisionMutex.Unlock()
			if r.probe != probe {
				return
			}
			if probe.pendingCount--; err == nil && k.acceptResponse(r, status.Slot, &response.State) == nil {
				probe.answers = append(probe.answers, response)
				if response.EscrowKeys != nil {
					k.recordEscrowKeys(status.Slot, response.EscrowKeys[status.Slot])
				}
			}
			k.advanceProbe(r)
		})
	}
	k.env.Wake()
	return nil
}

// advanceProbe ends r.probe once it has found a key that a majority holds, or has waited for a new key's receivers.
func (k *Keeper) advanceProbe(r *replica) {
	probe := r.probe
	publicKey := k.findMajorityKey(probe)
	receivers := slices.DeleteFunc(slices.Clone(probe.answers), func(answer *protocol.ReplicaResponse) bool { return answer.Recipient == nil })
	if publicKey == nil && probe.pendingCount > 0 && (len(receivers) == 0 || k.env.GetUptime() < probe.deadline) {
		return
	}
	if publicKey == nil && k.awaitsKeyOffer(r, probe) {
		return
	}
	r.probe = nil
	if publicKey != nil {
		probe.respond(&protocol.RoundKeyResponse{PublicKey: publicKey})
	} else if refusal := k.offerKey(r, probe, receivers); refusal != nil {
		probe.respond(refusal)
	}
}

// expectedKeyOffer is a sibling's probe that the node has answered with a recipient. deadline is an uptime.
type expectedKeyOffer struct {
	times     protocol.Times
	probeTime int64
	deadline  time.Duration
}

// computeOfferDeadline leaves half of the tally's timeout, and half of the time until the start, for another key.
func (k *Keeper) computeOfferDeadline(times protocol.Times) time.Duration {
	return k.env.GetUptime() + min(k.ledger.GetTiming().RequestTimeout, times.ID.Time().Sub(k.env.Now()))/2
}

// awaitsKeyOffer reports whether a sibling has begun earlier to create a key, and may still offer it. The tally asks every
// node if the first is slow, and each further key would slow all three.
func (k *Keeper) awaitsKeyOffer(r *replica, probe *keyProbe) bool {
	return slices.ContainsFunc(k.listSiblings(), func(status ledger.PeerStatus) bool {
		offer := r.siblings[status.Slot].offer
		isEarlier := cmp.Or(cmp.Compare(offer.probeTime, probe.startTime), status.Slot-k.env.NodeIndex) < 0
		return offer.times == probe.times && isEarlier && status.LastError == nil && k.env.GetUptime() < min(offer.deadline, probe.offerDeadline)
	})
}

func (k *Keeper) findMajorityKey(probe *keyProbe) []byte {
	var seen []codec.Digest
	for _, answer := range probe.answers {
		for _, publicKey := range answer.PublicKeys {
			if digest := codec.HashBytes(publicKey); k.findKey(probe.times, digest).isShare() || slices.Contains(seen, digest) {
				return publicKey
			}
		}
		seen = append(seen, answer.State.Keys...)
	}
	return nil
}

// offerKey creates a key and seals it to the workers that answered probe. They were running before the key existed and
// end with a ballot or a wipe, so an offer that arrives late cannot give a second share to a node that has used one.
func (k *Keeper) offerKey(r *replica, probe *keyProbe, receivers []*protocol.ReplicaResponse) *protocol.Refusal {
	times := probe.times
	if len(receivers) == 0 {
		return protocol.Refuse(protocol.Unavailable, "no other node is ready for a key of round %s", times.ID)
	}
	if refusal := k.checkSchedulable(times); refusal != nil {
		return refusal
	}
	escrowKeys := k.chooseEscrowKeys(r, probe.answers)
	id := k.reserveKey(times)
	k.beginPartLog(times.ID)
	key, refusal := k.createKey(r, id, new(r.placement))
	if refusal != nil {
		return refusal
	}
	escrow, err := k.sealEscrow(key, escrowKeys)
	offer := &protocol.KeyOffer{PublicKey: key.PublicKey, Escrow: escrow}
	var receiverSlots slotSet
	for _, receiver := range receivers {
		slot := receiver.State.Placement.Slot
		receiverSlots[slot] = true
		if err == nil {
			offer.Sealed[slot], err = k.keys.SealShare(id, receiver.Recipient)
		}
	}
	if err != nil {
		k.eraseKey(id)
		return protocol.Refuse(protocol.Unavailable, "seal a share for round %s: %v", times.ID, err)
	}
	k.storeEscrow(escrow)
	r.offeredKeys = append(r.offeredKeys, string(key.PublicKey))
	k.requestMajority(r, false, &protocol.ReplicaRequest{Times: times, Offer: offer}, func(_ *protocol.ReplicaResponse, refusal *protocol.Refusal) {
		r.offeredKeys = slices.DeleteFunc(r.offeredKeys, func(publicKey string) bool { return publicKey == string(key.PublicKey) })
		if refusal != nil && k.findKey(times, key.digest).KeyID == id {
			k.modifyKey(id, func(key *heldKey) { key.unconfirmedReceivers = receiverSlots })
		}
		respondUnlessRefused(probe.respond, refusal, &protocol.RoundKeyResponse{PublicKey: key.PublicKey})
	})
	return nil
}

// resolveFailedKeyOffers erases the key of a failed offer once each receiver has shown a state without it, because such keys
// would accumulate workers. Until then a receiver may hold it, and pass it to the third node through the escrow.
// state answers a poll at whose start the node held earlierKeys, so it says nothing of an offer that was still open then.
func (k *Keeper) resolveFailedKeyOffers(r *replica, earlierKeys []heldKey, state *protocol.ReplicaState) {
	slot := state.Placement.Slot
	for _, earlier := range earlierKeys {
		key := k.findKey(earlier.Times, earlier.digest)
		receivers := key.unconfirmedReceivers
		isInUse := state.HasKey(key.digest) || key.digest == r.draftKey || key.digest == r.describedKey
		isAwaitedAnswer := earlier.unconfirmedReceivers[slot] && receivers[slot]
		if receivers == (slotSet{}) || !isInUse && !isAwaitedAnswer {
			continue
		}
		receivers[slot] = false
		if isInUse {
			receivers = slotSet{}
		}
		k.modifyKey(key.KeyID, func(key *heldKey) { key.unconfirmedReceivers = receivers })
		if !isInUse && receivers == (slotSet{}) {
			k.eraseKey(key.KeyID)
			k.deleteEscrow(key.PublicKey)
		}
	}
}

// beginPartLog precedes the storing of a new key's share. A crash after the share would otherwise leave a node that
// needs both siblings before it holds a part.
func (k *Keeper) beginPartLog(id protocol.RoundID) { k.openPartLog(id).markComplete() }

func respondUnlessRefused(respond func(protocol.Message), refusal *protocol.Refusal, response protocol.Message) {
	if refusal != nil {
		response = refusal
	}
	respond(response)
}

// answerProbe does not wait for the node's catch-up, and nor does acceptKeyOffer: a share commits it to nothing.
func (k *Keeper) answerProbe(r *replica, request *protocol.ReplicaRequest, response *protocol.ReplicaResponse) {
	k.eraseShortLivedKeys(r)
	keySets := k.escrow.state.KeySets
	sharesKey := false
	keySets[k.env.NodeIndex], response.EscrowKeys = k.ensureEscrowKeys(), &keySets
	for slot, set := range keySets {
		keySets[slot] = set.SelectForRound(request.Times.ID)
		// The sender records only this node's set, and needs one key of each other.
		if key := set.FindKey(request.Times.ID); key != nil && slot != k.env.NodeIndex {
			keySets[slot].Keys = []protocol.EscrowKey{*key}
		}
	}
	for _, key := range k.listStoredKeys(request.Times) {
		response.PublicKeys = append(response.PublicKeys, key.PublicKey)
		sharesKey = sharesKey || request.Sender.HasKey(key.digest)
	}
	if !sharesKey && k.checkRoundTimes(request.Times) == nil {
		response.Recipient = k.getRecipient(request.Times, codec.Digest{})
		r.siblings[request.Sender.Placement.Slot].offer = expectedKeyOffer{request.Times, request.ProbeTime, k.computeOfferDeadline(request.Times)}
	}
}

func (k *Keeper) acceptKeyOffer(r *replica, times protocol.Times, offer *protocol.KeyOffer) *protocol.Refusal {
	slot := k.env.NodeIndex
	digest := codec.HashBytes(offer.PublicKey)
	id, found := k.findReceiver(times, digest)
	// A node that has asked its siblings for a later epoch gets its share in that one.
	if !found || r.epochRequest.key == digest || k.findKey(times, digest).Epoch.Number > keyshare.FirstEpoch.Number || len(offer.Sealed[slot]) == 0 {
		return protocol.Refuse(protocol.Unavailable, "the offer has no share that node %d awaits", slot)
	}
	if refusal := k.checkRoundTimes(times); refusal != nil {
		return refusal
	}
	k.storeEscrow(offer.Escrow)
	k.beginPartLog(times.ID)
	if err := k.storeShare(r, id, offer.PublicKey, keyshare.FirstEpoch, offer.Sealed[slot:slot+1]); err != nil {
		return protocol.Refuse(protocol.Unavailable, "store a share for round %s: %v", times.ID, err)
	}
	return nil
}
