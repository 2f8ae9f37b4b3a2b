package keeper

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// handleRoundKey returns the same key to every request for the same times while a majority of the reachable nodes
// hold it, so a revision of the descriptor invalidates no key that could still be used.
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
	r, key := k.getReplica(times), k.findKey(times)
	switch {
	case key.isStored() && !key.isShare():
	case k.splitsKeys():
		r.hasWholeKey = false
		return k.probeSiblings(r, times, keysBySlot{}, respond)
	case k.env.NodeIndex != 0:
		return protocol.Refuse(protocol.Unavailable, "node %d holds no keys while the keeper has fewer than three nodes", k.env.NodeIndex)
	default:
		if refusal := k.createKey(r, times, nil); refusal != nil {
			return refusal
		}
	}
	respond(&protocol.RoundKeyResponse{PublicKey: k.findKey(times).PublicKey})
	return nil
}

func (k *Keeper) createKey(r *replica, times protocol.Times, placement *protocol.Placement) *protocol.Refusal {
	info, err := k.keys.Create(times, placement)
	if err != nil {
		// The key may be on disk all the same, where nothing else would erase it.
		k.eraseKey(times)
		return protocol.Refuse(protocol.Unavailable, "create the key for round %s: %v", times.ID, err)
	}
	k.adoptKey(r, info)
	return nil
}

// foundKey is what a probe has found at one node. It is zero for a node without a key.
type foundKey struct {
	digest        codec.Digest
	isReplaceable bool
}

type keysBySlot [keyshare.NodeCount]foundKey

func (f *keysBySlot) record(state *protocol.ReplicaState, isReplaceable bool) {
	if state.Key != (codec.Digest{}) {
		f[state.Placement.Slot] = foundKey{state.Key, isReplaceable}
	}
}

// probeSiblings looks for a key that a majority holds. It creates one only after every sibling that is not known to
// be down has answered or failed, so that each gets its share at once. The answers are not simultaneous, and may miss a
// majority that is just forming, so it replaces keys only if the previous probe has found the same.
func (k *Keeper) probeSiblings(r *replica, times protocol.Times, previous keysBySlot, respond func(protocol.Message)) *protocol.Refusal {
	siblings := k.listSiblings()
	if reachable := slices.DeleteFunc(slices.Clone(siblings), func(status ledger.PeerStatus) bool { return status.LastError != nil }); len(reachable) > 0 {
		siblings = reachable
	}
	if len(siblings) == 0 {
		return protocol.Refuse(protocol.Unavailable, "node %d knows no other node of its keeper yet", k.env.NodeIndex)
	}
	request := &protocol.ReplicaRequest{Times: times, Sender: k.getState(r, times), IsProbe: true}
	var answers []*protocol.ReplicaResponse
	var found keysBySlot
	found.record(&request.Sender, k.checkReplaceable(r, times, request.Sender.Key) == nil)
	pendingCount := len(siblings)
	for _, status := range siblings {
		node.Request(k.env, status.Collector, request, k.ledger.GetTiming().SyncTimeout, func(response *protocol.ReplicaResponse, err error) {
			k.decisionMutex.Lock()
			defer k.decisionMutex.Unlock()
			if pendingCount--; pendingCount < 0 {
				return
			}
			if err == nil && k.acceptResponse(r, status.Slot, &response.State) == nil {
				answers = append(answers, response)
				found.record(&response.State, response.Recipient != nil)
			}
			var refusal *protocol.Refusal
			switch publicKey := k.findMajorityKey(times, answers); {
			case publicKey != nil:
				pendingCount = 0
				respond(&protocol.RoundKeyResponse{PublicKey: publicKey})
			case pendingCount > 0:
			case found != previous:
				refusal = k.probeSiblings(r, times, found, respond)
			default:
				refusal = k.offerKey(r, request, answers, respond)
			}
			if refusal != nil {
				respond(refusal)
			}
		})
	}
	return nil
}

func (k *Keeper) findMajorityKey(times protocol.Times, answers []*protocol.ReplicaResponse) []byte {
	seen := []codec.Digest{k.findKey(times).digest}
	for _, answer := range answers {
		if len(answer.PublicKey) > 0 && (answer.State.IsSingle || slices.Contains(seen, answer.State.Key)) {
			return answer.PublicKey
		}
		seen = append(seen, answer.State.Key)
	}
	return nil
}

// offerKey creates a key and seals it to the workers that answered probe. They were running before the key existed and
// end with a ballot or a wipe, so an offer that arrives late cannot give a second share to a node that has used one.
func (k *Keeper) offerKey(r *replica, probe *protocol.ReplicaRequest, answers []*protocol.ReplicaResponse, respond func(protocol.Message)) *protocol.Refusal {
	times := probe.Times
	hasUnreadySibling := slices.ContainsFunc(answers, func(answer *protocol.ReplicaResponse) bool {
		return answer.Recipient == nil && answer.State.Key == codec.Digest{}
	})
	answers = slices.DeleteFunc(answers, func(answer *protocol.ReplicaResponse) bool { return answer.Recipient == nil })
	if len(answers) == 0 {
		return protocol.Refuse(protocol.Unavailable, "no other node is ready for a key of round %s", times.ID)
	}
	if hasUnreadySibling && k.shouldDeferKey(r, times) {
		return protocol.Refuse(protocol.Unavailable, "waiting until every running node is ready for a key of round %s", times.ID)
	}
	if refusal := k.checkReplaceable(r, times, probe.Sender.Key); refusal != nil {
		return refusal
	}
	k.beginPartLog(times)
	placement := r.placement
	if refusal := k.createKey(r, times, &placement); refusal != nil {
		return refusal
	}
	offer := &protocol.KeyOffer{PublicKey: k.findKey(times).PublicKey}
	for _, answer := range answers {
		sealed, err := k.keys.SealShare(times, answer.Recipient)
		if err != nil {
			return k.refuseAfterKeyError(times, err)
		}
		slot := answer.State.Placement.Slot
		offer.Replaced[slot], offer.Sealed[slot] = answer.State.Key, sealed
	}
	r.offerDeadline = k.env.GetUptime() + k.ledger.GetTiming().SyncTimeout
	k.requestMajority(r, false, &protocol.ReplicaRequest{Times: times, Offer: offer}, func(_ *protocol.ReplicaResponse, refusal *protocol.Refusal) {
		r.offerDeadline = 0
		respondUnlessRefused(respond, refusal, &protocol.RoundKeyResponse{PublicKey: offer.PublicKey})
	})
	return nil
}

// shouldDeferKey gives a sibling that answers, but is still catching up, one SyncInterval to become ready for its share.
// A key with two shares does not survive the loss of a node until the third has joined. Close to the start there is no wait.
func (k *Keeper) shouldDeferKey(r *replica, times protocol.Times) bool {
	timing := k.ledger.GetTiming()
	if r.deferralDeadline == 0 {
		r.deferralDeadline = k.env.GetUptime() + timing.SyncInterval
	}
	return k.env.GetUptime() < r.deferralDeadline && times.ID.Time().Sub(k.env.Now()) > timing.SyncTimeout
}

// beginPartLog precedes the storing of a new key's share. A crash after the share would otherwise leave a node that
// needs both siblings before it holds a part.
func (k *Keeper) beginPartLog(times protocol.Times) {
	k.reserveKey(times)
	k.openPartLog(times.ID).markComplete()
}

func respondUnlessRefused(respond func(protocol.Message), refusal *protocol.Refusal, response protocol.Message) {
	if refusal != nil {
		response = refusal
	}
	respond(response)
}

// checkReplaceable refuses a new key unless the node still holds the one with the digest expected, which may be zero,
// and is not offering it. Of two nodes that create keys at the same time, at most one therefore reaches a majority.
func (k *Keeper) checkReplaceable(r *replica, times protocol.Times, expected codec.Digest) *protocol.Refusal {
	if k.findKey(times).digest != expected || k.env.GetUptime() < r.offerDeadline {
		return protocol.Refuse(protocol.Unavailable, "another node is creating the key for round %s", times.ID)
	}
	if k.isShareNeeded(r, times) {
		return protocol.Refuse(protocol.Unavailable, "another node may still hold the described key for round %s", times.ID)
	}
	return k.checkSchedulable(times)
}

// isShareNeeded reports whether the node has a share of a key that may be described, and whose second share a sibling
// may hold. Giving that up costs the round unless a revision follows in time, so one lost message is no reason.
func (k *Keeper) isShareNeeded(r *replica, times protocol.Times) bool {
	key := k.findKey(times)
	if !key.isShare() || key.digest != r.describedKey && key.digest != r.draftKey {
		return false
	}
	return slices.ContainsFunc(k.listSiblings(), func(status ledger.PeerStatus) bool {
		s := &r.siblings[status.Slot]
		if r.isAnswering(s) {
			return s.state.Key == key.digest
		}
		return s.poll.LastError == nil || k.env.GetUptime()-s.lastAnswer < 2*k.ledger.GetTiming().SyncTimeout
	})
}

func (k *Keeper) answerProbe(r *replica, times protocol.Times, response *protocol.ReplicaResponse) {
	if k.checkReplaceable(r, times, k.findKey(times).digest) == nil {
		response.Recipient = k.getRecipient(times)
	}
	response.PublicKey = k.findKey(times).PublicKey
}

func (k *Keeper) acceptOffer(r *replica, times protocol.Times, offer *protocol.KeyOffer) *protocol.Refusal {
	slot := k.env.NodeIndex
	if len(offer.Sealed[slot]) == 0 {
		return protocol.Refuse(protocol.Unavailable, "the offer has no share for node %d", slot)
	}
	if refusal := k.checkReplaceable(r, times, offer.Replaced[slot]); refusal != nil {
		return refusal
	}
	k.beginPartLog(times)
	if err := k.storeShare(r, times, offer.PublicKey, offer.Sealed[slot:slot+1]); err != nil {
		return protocol.Refuse(protocol.Unavailable, "store a share for round %s: %v", times.ID, err)
	}
	return nil
}
