package keeper

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/parallel"
	"github.com/kalvane/kalcount/internal/protocol"
)

var errConflict = errors.New("keeper holds another chain of enrollments of this relay")

func (k *Keeper) handleParts(peer identity.PublicKey, request *protocol.PartsRequest, respond func(protocol.Message)) *protocol.Refusal {
	keeperIndex, refusal := k.authorizeTally(peer, request.Round)
	if refusal != nil {
		return refusal
	}
	entry := k.findOwnEntry(request.Round, keeperIndex)
	if entry == nil || entry.Roster == nil || entry.Round.Digest != request.Descriptor {
		return protocol.Refuse(protocol.Unavailable, "keeper does not hold descriptor %s and its roster", request.Descriptor)
	}
	key := k.findRoundKey(entry.Round, keeperIndex)
	if !key.isStored() || key.isIncomplete {
		return protocol.Refuse(protocol.Unavailable, "keeper does not hold its key for round %s", request.Round)
	}
	if key.isShare() {
		if refusal := k.checkMergedChains(entry.ID); refusal != nil {
			return refusal
		}
	}
	parts := verifyParts(entry.Round, entry.Roster, keeperIndex, request.Parts)
	if log := k.openPartLog(entry.ID); log == nil || !log.store(parts, fromTally) {
		return protocol.Refuse(protocol.Unavailable, "keeper has stopped taking parts for descriptor %s", request.Descriptor)
	}
	answer := &partsAnswer{parts: parts, respond: respond}
	answer.pendingCount.Store(1)
	if key.isShare() {
		k.replicateParts(entry, answer)
	}
	var err error
	if answer.tags, err = k.computeTags(key.KeyID, entry.Round, keeperIndex, parts); err != nil {
		answer.tagRefusal = k.refuseAfterKeyError(key.KeyID, err)
	}
	answer.finishTask()
	return nil
}

// partsAnswer joins the computation of tags with the replication of the parts, which run concurrently.
type partsAnswer struct {
	parts        []checkedPart
	respond      func(protocol.Message)
	pendingCount atomic.Int32

	tags       []mask.Tag
	tagRefusal *protocol.Refusal
	// siblingConflicts holds the indexes of the parts that the accepting sibling does not hold.
	siblingConflicts []int
	// possibleSiblingConflicts holds the indexes of those that it holds with mask.Tag.MayConflict.
	possibleSiblingConflicts []int
	siblingRefusal           *protocol.Refusal
}

func (a *partsAnswer) finishTask() {
	switch {
	case a.pendingCount.Add(-1) > 0:
	case a.tagRefusal != nil:
		a.respond(a.tagRefusal)
	case a.siblingRefusal != nil:
		a.respond(a.siblingRefusal)
	default:
		for index := range a.tags {
			a.tags[index].MayConflict = a.tags[index].Refusal == "" && a.parts[index].mayConflict
		}
		for _, index := range a.possibleSiblingConflicts {
			a.tags[index].MayConflict = a.tags[index].Refusal == ""
		}
		for _, index := range a.siblingConflicts {
			a.tags[index] = newRefusalTag(errConflict)
		}
		a.respond(&protocol.PartsResponse{Tags: a.tags})
	}
}

// replicateParts passes on the parts that this node holds. It has stored them first, so a sibling that loses its disk
// after its answer finds them here.
func (k *Keeper) replicateParts(entry *ledger.Entry, answer *partsAnswer) {
	held := &protocol.PartsRequest{Round: entry.ID, Descriptor: entry.Round.Digest}
	var indexes []int
	for index, part := range answer.parts {
		if part.err == nil {
			held.Parts = append(held.Parts, *part.Enrollment)
			indexes = append(indexes, index)
		}
	}
	answer.pendingCount.Add(1)
	k.decisionMutex.Lock()
	defer k.decisionMutex.Unlock()
	k.requestMajority(k.getReplica(entry.Times), false, &protocol.ReplicaRequest{Times: entry.Times, Parts: held}, func(response *protocol.ReplicaResponse, refusal *protocol.Refusal) {
		defer answer.finishTask()
		answer.siblingRefusal = refusal
		if refusal != nil {
			return
		}
		for heldIndex, index := range indexes {
			if heldIndex >= len(response.AreHeld) || !response.AreHeld[heldIndex] {
				answer.siblingConflicts = append(answer.siblingConflicts, index)
			} else if heldIndex < len(response.MayConflict) && response.MayConflict[heldIndex] {
				answer.possibleSiblingConflicts = append(answer.possibleSiblingConflicts, index)
			}
		}
	})
}

func verifyParts(round *protocol.Round, relays *node.Roster, keeperIndex int, enrollments []protocol.Enrollment) []checkedPart {
	parts := make([]checkedPart, len(enrollments))
	parallel.ForRanges(len(parts), func(start, end int) {
		digests, errs := round.VerifyParts(enrollments[start:end], keeperIndex)
		for index := start; index < end; index++ {
			header := &enrollments[index].Header
			parts[index] = checkedPart{Enrollment: &enrollments[index], digest: digests[index-start], err: errs[index-start]}
			if relayIndex, isListed := relays.Indexes[header.Relay]; !isListed {
				parts[index].err = errors.New("relay is not in the roster")
			} else if roles := relays.Relays[relayIndex].Roles; header.Roles != roles && parts[index].err == nil {
				parts[index].err = fmt.Errorf("enrollment has roles %q, but the roster has %q", header.Roles, roles)
			}
		}
	})
	return parts
}

func newRefusalTag(err error) mask.Tag {
	return mask.Tag{Refusal: err.Error(), IsConflict: errors.Is(err, errConflict)}
}
