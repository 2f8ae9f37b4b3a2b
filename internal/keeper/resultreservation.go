package keeper

import (
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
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
	siblings, refusal := k.listReservingSiblings(request.Round)
	if refusal != nil {
		return refusal
	}
	k.ledger.ReserveAtMajority(request, siblings, func(err error) {
		if err != nil {
			respond(protocol.Refuse(protocol.Unavailable, "round %s: no majority of the nodes accepts the result: %v", request.Round, err))
			return
		}
		respond(new(protocol.Confirmation))
	})
	return nil
}

// listReservingSiblings returns the other nodes that run round id, or none if this node has stored its result.
func (k *Keeper) listReservingSiblings(id protocol.RoundID) ([]ledger.PeerStatus, *protocol.Refusal) {
	k.decisionMutex.Lock()
	defer k.decisionMutex.Unlock()
	entry := k.ledger.Get(id)
	if entry == nil {
		return nil, protocol.Refuse(protocol.Unavailable, "node %d lacks the descriptor of round %s", k.env.NodeIndex, id)
	}
	if entry.Inventory.HasResult() {
		return nil, nil
	}
	r := k.getReplica(entry.Times)
	k.refreshReplica(r)
	if refusal := k.checkMember(r); refusal != nil || k.isSingle(r) {
		return nil, refusal
	}
	return k.listSiblings(), nil
}
