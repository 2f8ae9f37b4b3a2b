package keeper

import (
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/protocol"
)

// handleResultReservation answers a sibling for this node, and the tally for a majority of the round's nodes.
func (k *Keeper) handleResultReservation(peer identity.PublicKey, request *protocol.ResultReservation, respond func(protocol.Message)) *protocol.Refusal {
	if peer == k.env.Key.Public() {
		respond(k.ledger.HandleResultReservation(request))
		return nil
	}
	if _, refusal := k.authorizeTally(peer, request.Round); refusal != nil {
		return refusal
	}
	nodeCount, refusal := k.countReservingNodes(request.Round)
	if refusal != nil {
		return refusal
	}
	k.ledger.ReserveAtMajority(request, nodeCount, func(err error) {
		if err != nil {
			respond(protocol.Refuse(protocol.Unavailable, "round %s: no majority of the nodes accepts the result: %v", request.Round, err))
			return
		}
		respond(new(protocol.Confirmation))
	})
	return nil
}

// countReservingNodes returns the number of nodes that run round id, or 1 if this node has stored its result.
func (k *Keeper) countReservingNodes(id protocol.RoundID) (int, *protocol.Refusal) {
	k.decisionMutex.Lock()
	defer k.decisionMutex.Unlock()
	entry := k.ledger.Get(id)
	if entry == nil {
		return 0, protocol.Refuse(protocol.Unavailable, "node %d lacks the descriptor of round %s", k.env.NodeIndex, id)
	}
	if entry.Inventory.HasResult() {
		return 1, nil
	}
	r := k.getReplica(entry.Times)
	k.refreshReplica(r)
	if refusal := k.checkMember(r); refusal != nil || k.isSingle(r) {
		return 1, refusal
	}
	return keyshare.NodeCount, nil
}
