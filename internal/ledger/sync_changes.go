package ledger

import (
	"encoding/binary"
	"reflect"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Polls have a fixed rate on any link, so they carry only what their receiver lacks. See journal/slow-link-rules.md.

// sentStatuses has the latest status for other collectors and that for siblings, each with its StatusID.
type sentStatuses struct{ toCollector, toSibling *protocol.SyncResponse }

// knownState is what the polls between this node and a peer need not repeat.
type knownState struct {
	// response is the peer's latest answer with its status, or nil.
	response *protocol.SyncResponse
	// memberships is from the latest answer that had any.
	memberships []protocol.CollectorMembership
	// sentEscrowKeys is the latest set in an answer to the peer.
	sentEscrowKeys *protocol.EscrowKeySet
}

// OmitKnownState returns response, the complete answer to request, without what the sender of request holds.
func (l *Ledger) OmitKnownState(request *protocol.SyncRequest, response *protocol.SyncResponse) *protocol.SyncResponse {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sent := &l.sentStatuses.toCollector
	if request.Sibling != nil {
		sent = &l.sentStatuses.toSibling
	}
	if status := new(protocol.SyncResponse).WithStatus(response); *sent == nil || !reflect.DeepEqual((*sent).WithStatus(status), *sent) {
		digest := codec.HashValue(status)
		status.StatusID = binary.BigEndian.Uint64(digest[:]) | 1
		*sent = status
	}
	if response.StatusID = (*sent).StatusID; response.StatusID == request.KnownStatus {
		response = response.WithStatus(new(protocol.SyncResponse))
	}
	if keys := response.Keeper.EscrowKeys; keys != nil && request.Sibling != nil {
		for _, p := range l.listSiblings() {
			if p.Slot != request.Sibling.Slot {
				continue
			}
			if p.known.sentEscrowKeys.ComputeDigest() == request.EscrowKeys {
				response.Keeper.EscrowKeys = keys.OmitKeys(p.known.sentEscrowKeys)
			}
			p.known.sentEscrowKeys = keys
		}
	}
	return response
}

// restoreKnownState is the inverse of OmitKnownState. escrowKeys is the set that request names, or nil.
func (k *knownState) restoreKnownState(request *protocol.SyncRequest, response *protocol.SyncResponse, escrowKeys *protocol.EscrowKeySet) *protocol.SyncResponse {
	status := response
	if request.KnownStatus != 0 && response.StatusID == request.KnownStatus {
		status = k.response
	}
	response = response.WithStatus(status)
	if keys := response.Keeper.EscrowKeys; keys != nil {
		response.Keeper.EscrowKeys = keys.RestoreKeys(escrowKeys)
	} else if escrowKeys != nil {
		// The keeper recognizes a new announcement by its pointer.
		response.Keeper.EscrowKeys = new(*escrowKeys)
	}
	if response.Cursor != request.Cursor {
		k.memberships = response.Memberships
	}
	k.response = (&protocol.SyncResponse{StatusID: response.StatusID}).WithStatus(response)
	return response
}

// getStatusID returns protocol.SyncRequest.KnownStatus.
func (k *knownState) getStatusID() uint64 {
	if k.response == nil {
		return 0
	}
	return k.response.StatusID
}

func (k *knownState) hasMembership(record protocol.CollectorMembership) bool {
	return slices.ContainsFunc(k.memberships, func(listed protocol.CollectorMembership) bool {
		return listed.Collector == record.Collector && reflect.DeepEqual(listed.Membership, record.Membership)
	})
}
