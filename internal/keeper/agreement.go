package keeper

import (
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Two tallies can offer the nodes of keeper 0 different proposals, and a ballot cannot be changed. A node therefore
// discards its share only after a sibling has agreed to the proposal. The third node may have a ballot that neither of
// the two knows of, but only for the latest of its requests to which one of them has agreed. They store those requests,
// and take that proposal. No safety rule depends on any of this. See journal/bugs/two-tallies-split-ballots.md.

const agreementDirectory = "agreements"

func formatAgreementName(id protocol.RoundID) string { return agreementDirectory + "/" + id.String() }

// grant is a request for agreement that the node has granted, or the zero value. Proposal is nil after a loss of the state
// directory: the round key directory has room only for ID.
type grant struct {
	ID       protocol.AgreementID `cbor:"id"`
	Proposal *protocol.Proposal   `cbor:"proposal,omitempty"`
}

// agreements is a replica's state in the choice of a proposal.
type agreements struct {
	// granted is stored, and holds the latest grant to each slot.
	granted [keyshare.NodeCount]grant
	// pending is the node's own request, whose Proposal is zero once it is discarded. pendingDeadline is an uptime.
	pending         protocol.AgreementID
	pendingDeadline time.Duration
}

// restoreAgreements follows restoreReplicas.
func (k *Keeper) restoreAgreements() {
	for _, name := range k.env.ListFilesOrExit(agreementDirectory) {
		id, err := protocol.ParseRoundID(name)
		if r := k.findReplica(id); err == nil && r != nil {
			k.env.LoadOrExit(formatAgreementName(id), &r.agreements.granted)
		} else {
			k.env.DeleteOrExit(agreementDirectory + "/" + name)
		}
	}
	for _, key := range k.listKeys() {
		r := k.getReplica(key.Times)
		for slot, id := range key.Grants {
			if granted := &r.agreements.granted[slot]; id.Proposal == granted.ID.Proposal {
				granted.ID.Sequence = max(granted.ID.Sequence, id.Sequence)
			} else if id.Sequence > granted.ID.Sequence {
				*granted = grant{ID: id}
			}
		}
	}
}

func (a *agreements) listGrants() (ids protocol.Grants) {
	for slot, granted := range a.granted {
		ids[slot] = granted.ID
	}
	return ids
}

// saveGrants stores the IDs in the files of the shares, so that a node loses both or neither.
func (k *Keeper) saveGrants(r *replica) {
	k.env.SaveOrExit(formatAgreementName(r.times.ID), &r.agreements.granted)
	k.savePlacement(r)
}

func (k *Keeper) deleteAgreements(r *replica) {
	if r.agreements.granted != ([keyshare.NodeCount]grant{}) {
		k.env.DeleteOrExit(formatAgreementName(r.times.ID))
	}
}

// requestAgreement continues with decide once a sibling has agreed to proposal, or has named another that it would agree
// to. The next request then goes to that sibling alone, since the other may name a third.
func (a *advance) requestAgreement(proposal *protocol.Proposal) {
	r := a.replica
	digest := proposal.ComputeDigest()
	state := &r.agreements
	if state.pending.Proposal != digest {
		state.pending = protocol.AgreementID{Sequence: max(state.pending.Sequence+1, a.env.Now().UnixMicro()), Proposal: digest}
	}
	state.pendingDeadline = a.env.GetUptime() + a.ledger.GetTiming().SyncTimeout
	own := state.pending
	request := &protocol.AgreementRequest{Sequence: own.Sequence, Proposal: proposal, Slot: a.requiringSlot, Granted: state.listGrants()}
	a.requestMajority(r, false, &protocol.ReplicaRequest{Times: r.times, Agreement: request}, func(response *protocol.ReplicaResponse, refusal *protocol.Refusal) {
		switch {
		case refusal != nil:
			if state.pending == own {
				state.pendingDeadline = 0
			}
		case r.hasBallot():
		case state.pending != own:
			refusal = protocol.Refuse(protocol.Unavailable, "node %d has since agreed to another proposal for round %s", a.env.NodeIndex, r.times.ID)
		case response.RequiredProposal == codec.Digest{}:
			a.agreedProposal = digest
		default:
			refusal = a.adoptRequiredProposal(response)
		}
		if refusal != nil {
			a.finish(refusal)
		} else {
			a.decide()
		}
	})
}

// adoptRequiredProposal makes castBallot use the proposal that response requires, once per request of the tally.
func (a *advance) adoptRequiredProposal(response *protocol.ReplicaResponse) *protocol.Refusal {
	proposal := response.Proposal
	for _, granted := range a.replica.agreements.granted {
		if granted.ID.Proposal == response.RequiredProposal && granted.Proposal != nil {
			proposal = granted.Proposal
		}
	}
	if proposal == nil || a.requiredProposal != nil || a.replica.isBoundToOtherProposal {
		return protocol.Refuse(protocol.Unavailable, "another node may have a ballot for another proposal of round %s", a.replica.times.ID)
	}
	a.requiredProposal = proposal
	a.requiringSlot = new(response.State.Placement.Slot)
	return nil
}

// answerAgreement agrees if the node could complete a ballot for the proposal, and no ballot for another can exist. Of two
// nodes that ask each other at once, the one with the greater slot discards its request, and so does one whose request is overdue.
func (k *Keeper) answerAgreement(r *replica, senderSlot int, request *protocol.AgreementRequest, response *protocol.ReplicaResponse) *protocol.Refusal {
	if request.Proposal == nil || request.Slot != nil && *request.Slot != k.env.NodeIndex {
		return protocol.Refuse(protocol.Unavailable, "the request for agreement is not for node %d", k.env.NodeIndex)
	}
	state := &r.agreements
	digest := request.Proposal.ComputeDigest()
	if r.hasBallot() && r.record.Proposal == digest {
		return nil
	}
	isPendingOther := state.pending.Proposal != codec.Digest{} && state.pending.Proposal != digest
	if isPendingOther && k.env.NodeIndex < senderSlot && k.env.GetUptime() < state.pendingDeadline || !k.holdsKey(r.times.ID, heldKey.isShare) {
		return protocol.Refuse(protocol.Unavailable, "node %d has no share of round %s for this proposal", k.env.NodeIndex, r.times.ID)
	}
	thirdSlot := keyshare.NodeCount - senderSlot - k.env.NodeIndex
	required := state.granted[thirdSlot]
	if other := request.Granted[thirdSlot]; other.Sequence > required.ID.Sequence {
		required = grant{ID: other}
	}
	// A proposal in the ledger has had its agreement.
	if entry := k.refreshReplica(r); entry != nil && entry.Proposal != nil && !r.isBoundToOtherProposal {
		required = grant{protocol.AgreementID{Proposal: entry.Inventory.Proposal}, entry.Proposal}
	}
	if required.ID.Proposal != (codec.Digest{}) && required.ID.Proposal != digest {
		response.RequiredProposal = required.ID.Proposal
		response.Proposal = required.Proposal
		return nil
	}
	if isPendingOther {
		state.pending.Proposal = codec.Digest{}
	}
	switch id, latest := (protocol.AgreementID{Sequence: request.Sequence, Proposal: digest}), state.granted[senderSlot].ID; {
	case id.Sequence > latest.Sequence:
		state.granted[senderSlot] = grant{id, request.Proposal}
		k.saveGrants(r)
	case digest != latest.Proposal:
		return protocol.Refuse(protocol.Unavailable, "node %d has granted a later request of the same node", k.env.NodeIndex)
	}
	return nil
}
