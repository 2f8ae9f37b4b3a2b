package keeper

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

var errSuperseded = errors.New("one of the two nodes has been replaced in this round")

// listSiblings returns the other nodes of the slots that hold shares.
func (k *Keeper) listSiblings() []ledger.PeerStatus {
	return slices.DeleteFunc(k.ledger.ListNodes(k.env.Key.Public()), func(status ledger.PeerStatus) bool { return status.Slot >= keyshare.NodeCount })
}

// mergePlacement adopts the incarnations that a sibling knows, and reports whether the sibling is current.
//
// A node that learns of its own successor discards its share or ballot. It takes a new incarnation only if it has
// learned that from a request, which goes to its slot's address: a process that has been replaced gets responses too,
// and the two would supersede each other for ever.
func (k *Keeper) mergePlacement(r *replica, remote protocol.Placement, isRequest bool) (isCurrent bool) {
	slot := k.env.NodeIndex
	if remote.Slot == slot || remote.Slot < 0 || max(slot, remote.Slot) >= keyshare.NodeCount {
		return false
	}
	if successor := remote.Incarnations[slot]; successor > r.placement.Incarnations[slot] {
		if !k.getState(r, r.times).IsSingle {
			k.leaveRound(r)
		}
		r.isSuperseded = !isRequest || k.ledger.IsReplaced()
		if r.isSuperseded {
			return false
		}
		k.chooseIncarnation(r, successor)
		r.pollNow()
	}
	k.mergeIncarnations(r, remote)
	return remote.Incarnations[remote.Slot] == r.placement.Incarnations[remote.Slot]
}

// mergeIncarnations requires that remote has no successor of this node.
func (k *Keeper) mergeIncarnations(r *replica, remote protocol.Placement) {
	previous := r.placement
	for index, incarnation := range remote.Incarnations {
		r.placement.Incarnations[index] = max(r.placement.Incarnations[index], incarnation)
	}
	if r.placement != previous && !k.getState(r, r.times).IsSingle {
		k.savePlacement(r)
	}
}

func (k *Keeper) leaveRound(r *replica) {
	if r.isMember {
		k.env.Logger.Warn("discarding the state of a round, because another process has taken over this slot", "round", r.times.ID)
	}
	k.eraseRoundKeys(r.times.ID)
	k.deleteRecord(r)
	r.isMember = false
	k.env.Wake()
}

// savePlacement stores the incarnations beside the share, where no old state directory can bring back earlier ones.
func (k *Keeper) savePlacement(r *replica) {
	k.saveReservedPlacement(r)
	if r.record != nil {
		k.updateRecord(r, func(*record) {})
	}
	for _, key := range k.listKeys() {
		if key.Times.ID != r.times.ID || !key.isShare() {
			continue
		}
		if err := k.keys.SavePlacement(key.KeyID, r.placement, r.agreements.listGrants()); errors.Is(err, node.ErrRoundKeyLost) {
			k.eraseKey(key.KeyID)
		} else {
			k.env.ExitOnError(err)
		}
	}
}

// isCurrent reports whether state, which may be nil, is from the latest known incarnation of a sibling, and that has
// recorded this node's.
func (r *replica) isCurrent(state *protocol.ReplicaState) bool {
	if state == nil {
		return false
	}
	own, remote := r.placement, state.Placement
	return remote.Incarnations[own.Slot] == own.Incarnations[own.Slot] && remote.Incarnations[remote.Slot] == own.Incarnations[remote.Slot]
}

// isOutdated reports whether request shows more than state, the latest answer of its sender's slot or nil.
func (r *replica) isOutdated(state *protocol.ReplicaState, request *protocol.ReplicaRequest) bool {
	return !r.isCurrent(state) || request.Sender.HasMergedChains != state.HasMergedChains ||
		request.Times == r.times && (!slices.Equal(request.Sender.Keys, state.Keys) || !slices.Equal(request.Sender.Epochs, state.Epochs))
}

// acceptResponse merges the state in a response of the sibling in slot, and fails unless the response counts.
func (k *Keeper) acceptResponse(r *replica, slot int, state *protocol.ReplicaState) error {
	if state.Placement.Slot != slot {
		return fmt.Errorf("the node at the address of slot %d has node_index %d", slot, state.Placement.Slot)
	}
	if k.findReplica(r.times.ID) != r || r.isSuperseded || !k.mergePlacement(r, state.Placement, false) || !r.isCurrent(state) {
		return errSuperseded
	}
	k.followEpochs(r, state)
	k.signIfMajority(r, state)
	return nil
}

// requestMajority calls done, with decisionMutex held, once a majority of the round's nodes have accepted request,
// or with a refusal. The caller has checked this node's own acceptance. For a round on one node that is the majority: done
// runs at once, and gets no response.
func (k *Keeper) requestMajority(r *replica, isSingle bool, request *protocol.ReplicaRequest, done func(*protocol.ReplicaResponse, *protocol.Refusal)) {
	if isSingle {
		done(nil, nil)
		return
	}
	k.setSender(r, request)
	siblings := k.listSiblings()
	peers := make([]network.Collector, len(siblings))
	for index, status := range siblings {
		peers[index] = status.Collector
	}
	neededCount := node.ComputeMajority(keyshare.NodeCount) - 1
	var runtime node.Runtime = k.env
	if request.Ballot != nil {
		runtime = ballotRuntime{k.env, r, siblings}
	}
	node.RequestQuorum(runtime, peers, request, k.ledger.GetTiming().RequestTimeout, neededCount, nil, func(responses []*protocol.ReplicaResponse, err error) {
		k.decisionMutex.Lock()
		defer k.decisionMutex.Unlock()
		// A sibling's successor may join at any time, so a response is judged under the same lock as its consequence.
		index := slices.IndexFunc(responses, func(response *protocol.ReplicaResponse) bool { return response != nil })
		if err == nil {
			err = k.acceptResponse(r, siblings[index].Slot, &responses[index].State)
		}
		if err != nil {
			done(nil, protocol.Refuse(protocol.Unavailable, "round %s: no other node consents: %v", request.Times.ID, err))
		} else {
			done(responses[index], nil)
		}
	})
}

// ballotRuntime records which siblings are being sent the ballot of replica.
type ballotRuntime struct {
	node.Runtime
	replica  *replica
	siblings []ledger.PeerStatus
}

// Call implements node.Runtime.
func (b ballotRuntime) Call(peer network.Collector, request protocol.Message, timeout time.Duration, done func(protocol.Message, error)) {
	index := slices.IndexFunc(b.siblings, func(status ledger.PeerStatus) bool { return status.Address == peer.Address })
	sentAt := &b.replica.ballotSentAt[b.siblings[index].Slot]
	sentAt.Store(new(b.GetUptime()))
	b.Runtime.Call(peer, request, timeout, func(response protocol.Message, err error) {
		sentAt.Store(nil)
		done(response, err)
	})
}

// isSendingBallot reports whether a request with the ballot has been on its way to slot for less than half a SyncTimeout. A
// copy in the answer to a poll would halve its rate.
func (k *Keeper) isSendingBallot(r *replica, slot int) bool {
	sentAt := r.ballotSentAt[slot].Load()
	return sentAt != nil && k.env.GetUptime()-*sentAt < k.ledger.GetTiming().SyncTimeout/2
}

func (k *Keeper) setSender(r *replica, request *protocol.ReplicaRequest) {
	request.Run = k.ledger.GetRun()
	request.Sender = k.prepareMessageState(r, request.Times)
}

// handleSibling answers only the process at a sibling's address. Any other sender may have a stolen disk, with which it could
// obtain a second share, or complete the ballots of two nodes for different proposals.
func (k *Keeper) handleSibling(peer identity.PublicKey, request *protocol.ReplicaRequest, respond func(protocol.Message)) *protocol.Refusal {
	if peer != k.env.Key.Public() {
		return protocol.Refuse(protocol.Rejected, "key %s is not that of this keeper", peer)
	}
	k.verifySender(request, k.env.GetUptime()+k.ledger.GetTiming().SyncTimeout, respond)
	return nil
}

// verifySender lets a poll wait for its verification until deadline, an uptime, because its sender takes a refusal for an outage.
func (k *Keeper) verifySender(request *protocol.ReplicaRequest, deadline time.Duration, respond func(protocol.Message)) {
	k.ledger.VerifySibling(request.Run, func(refusal *protocol.Refusal) {
		if refusal == nil {
			refusal = k.serveSibling(request, respond)
		} else if refusal.Code == protocol.Unavailable && request.Poll != nil && k.env.GetUptime() < deadline {
			k.verifySender(request, deadline, respond)
			return
		}
		if refusal != nil {
			respond(refusal)
		}
	})
}

func (k *Keeper) serveSibling(request *protocol.ReplicaRequest, respond func(protocol.Message)) *protocol.Refusal {
	response := new(protocol.ReplicaResponse)
	// Checks and parts take long, so they precede the lock. The state in the response is therefore the later one.
	var draft *protocol.Round
	var refusal *protocol.Refusal
	switch {
	case request.Draft != nil:
		draft, refusal = k.checkDraft(*request.Draft)
	case request.Parts != nil:
		refusal = k.storeSiblingParts(request, response)
	}
	if refusal != nil {
		return refusal
	}
	if refusal := k.answerSibling(request, draft, response); refusal != nil {
		return refusal
	}
	if request.Poll != nil && response.State.Ballot == (codec.Digest{}) {
		k.listPartsForPoll(request, response)
	}
	respond(response)
	return nil
}

func (k *Keeper) answerSibling(request *protocol.ReplicaRequest, draft *protocol.Round, response *protocol.ReplicaResponse) (refusal *protocol.Refusal) {
	k.decisionMutex.Lock()
	defer k.decisionMutex.Unlock()
	if entry := k.ledger.Get(request.Times.ID); entry != nil && !entry.NeedsMasks() {
		return protocol.Refuse(protocol.Unavailable, "round %s is decided", entry.ID)
	}
	r := k.getReplica(request.Times)
	k.pollCount.Add(1)
	k.refreshReplica(r)
	isCurrent := k.mergePlacement(r, request.Sender.Placement, true) && !r.isSuperseded
	if isCurrent {
		k.followEpochs(r, &request.Sender)
		k.signIfMajority(r, &request.Sender)
		k.mergeEvidence(request.Evidence)
		k.recordEscrowKeys(request.Sender.Placement.Slot, request.EscrowKeys)
	}
	// A sender that is not current waits to be told of its successor.
	if slot := request.Sender.Placement.Slot; slot >= 0 && slot < keyshare.NodeCount && (!isCurrent || r.isOutdated(r.siblings[slot].state, request)) {
		r.siblings[slot].nextPoll = 0
		k.env.Wake()
	}
	switch {
	case !isCurrent && request.Poll == nil && !request.IsProbe:
		refusal = protocol.Refuse(protocol.Unavailable, "%v", errSuperseded)
	case !isCurrent:
		// The state tells the sender of its successor.
	case request.Poll != nil:
		k.answerPoll(r, request, response)
	case request.IsProbe:
		k.answerProbe(r, request, response)
	case k.getState(r, request.Times).IsSingle:
		refusal = protocol.Refuse(protocol.Unavailable, "round %s runs on one node", request.Times.ID)
	case request.Offer != nil:
		refusal = k.acceptKeyOffer(r, request.Times, request.Offer)
	case request.Draft != nil:
		refusal = k.checkDraftKey(draft)
	case request.Agreement != nil:
		refusal = k.answerAgreement(r, request.Sender.Placement.Slot, request.Agreement, response)
	case request.Ballot != nil:
		refusal = k.acceptBallot(r, request)
	case request.IsRelease:
		refusal = k.checkRelease(r, k.refreshReplica(r))
	case request.Abort != nil:
		refusal = k.acceptAbort(r, request.Abort)
	}
	response.State = k.prepareMessageState(r, request.Times)
	return refusal
}
