package keeper

import (
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Two tallies can offer the nodes of keeper 0 different proposals, and a ballot cannot be changed. A node therefore
// gives up its share only after a sibling has agreed to the proposal. No safety rule depends on that, so it is not stored.

// requestAgreement continues with decide once a sibling has agreed to the proposal with the given digest.
func (a *advance) requestAgreement(digest codec.Digest) {
	r := a.replica
	r.pendingProposal, r.pendingDeadline = digest, a.env.GetUptime()+a.ledger.GetTiming().SyncTimeout
	a.requestMajority(r, false, &protocol.ReplicaRequest{Times: r.times, Proposal: digest}, func(_ *protocol.ReplicaResponse, refusal *protocol.Refusal) {
		if r.pendingProposal == digest {
			r.pendingProposal = codec.Digest{}
		} else if refusal == nil && !r.hasBallot() {
			refusal = protocol.Refuse(protocol.Unavailable, "node %d has since agreed to another proposal for round %s", a.env.NodeIndex, r.times.ID)
		}
		if refusal != nil {
			a.finish(refusal)
			return
		}
		a.agreedProposal = digest
		a.decide()
	})
}

// acceptProposal agrees if the node could complete a ballot for the proposal with the given digest. Of two nodes that
// ask each other at once, the one with the greater slot gives up its request, and so does one whose request is overdue.
func (k *Keeper) acceptProposal(r *replica, senderSlot int, digest codec.Digest) *protocol.Refusal {
	if r.hasBallot() && r.record.Proposal == digest {
		return nil
	}
	entry := k.refreshReplica(r)
	hasOther := entry != nil && entry.Proposal != nil && entry.Inventory.Proposal != digest && !r.isBoundToOtherProposal
	hasPrecedence := r.pendingProposal != codec.Digest{} && r.pendingProposal != digest && k.env.NodeIndex < senderSlot && k.env.GetUptime() < r.pendingDeadline
	if hasOther || hasPrecedence || !k.holdsKey(r.times.ID, heldKey.isShare) {
		return protocol.Refuse(protocol.Unavailable, "node %d has no share of round %s for this proposal", k.env.NodeIndex, r.times.ID)
	}
	if r.pendingProposal != digest {
		r.pendingProposal = codec.Digest{}
	}
	return nil
}
