package keeper

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/parallel"
	"github.com/kalvane/kalcount/internal/protocol"
)

// reloadBatchLength bounds the memory for parts that are read back after a restart.
const reloadBatchLength = 1024

// checkedPart is a part on its way from verification to its tag. err is set once it is refused.
type checkedPart struct {
	*protocol.Enrollment
	digest     codec.Digest
	relayIndex int
	err        error
}

func (k *Keeper) handleParts(peer identity.PublicKey, request *protocol.PartsRequest) protocol.Message {
	keeperIndex, refusal := k.authorizeTally(peer, request.Round)
	if refusal != nil {
		return refusal
	}
	entry := k.findOwnEntry(request.Round, keeperIndex)
	if entry == nil || entry.Roster == nil || entry.Round.Digest != request.Descriptor {
		return protocol.Refuse(protocol.Unavailable, "keeper does not hold descriptor %s and its roster", request.Descriptor)
	}
	log := k.openPartLog(entry.Round, entry.Roster, keeperIndex)
	if log == nil {
		return protocol.Refuse(protocol.Unavailable, "keeper does not hold its key for round %s", request.Round)
	}
	parts := verifyParts(entry.Round, entry.Roster, keeperIndex, request.Parts)
	if !log.store(parts) {
		return protocol.Refuse(protocol.Unavailable, "keeper has stopped taking parts for descriptor %s", request.Descriptor)
	}
	tags, err := k.computeTags(entry.Round, keeperIndex, parts)
	if err != nil {
		return k.refuseAfterKeyError(entry.Times, err)
	}
	return &protocol.PartsResponse{Tags: tags}
}

func verifyParts(round *protocol.Round, relays *node.Roster, keeperIndex int, enrollments []protocol.Enrollment) []checkedPart {
	parts := make([]checkedPart, len(enrollments))
	parallel.ForRanges(len(parts), func(start, end int) {
		digests, errs := round.VerifyParts(enrollments[start:end], keeperIndex)
		for index := start; index < end; index++ {
			relayIndex, isListed := relays.Indexes[enrollments[index].Header.Relay]
			parts[index] = checkedPart{&enrollments[index], digests[index-start], relayIndex, errs[index-start]}
			if !isListed {
				parts[index].err = errors.New("relay is not in the roster")
			}
		}
	})
	return parts
}

func newMaskScope(round *protocol.Round, keeperIndex int) mask.Scope {
	return mask.Scope{Descriptor: round.Digest, KeeperIndex: keeperIndex, Shape: round.Shape}
}

// computeTags adds the masks of the parts that are not refused to the round's accumulator.
func (k *Keeper) computeTags(round *protocol.Round, keeperIndex int, parts []checkedPart) ([]mask.Tag, error) {
	accepted := make([]mask.Part, 0, len(parts))
	for _, part := range parts {
		if part.err == nil {
			contexts := make([]mask.Context, len(part.Header.Layers))
			for layerIndex := range contexts {
				contexts[layerIndex] = part.Header.ComputeContext(layerIndex)
			}
			accepted = append(accepted, mask.Part{Enrollment: part.digest, Contexts: contexts, Encapsulations: part.Encapsulations})
		}
	}
	computed, err := k.keys.Add(round.Times, newMaskScope(round, keeperIndex), accepted)
	if err != nil {
		return nil, err
	}
	tags := make([]mask.Tag, len(parts))
	for index, part := range parts {
		if part.err != nil {
			tags[index].Refusal = part.err.Error()
		} else {
			tags[index], computed = computed[0], computed[1:]
		}
	}
	return tags, nil
}

// sumMasks returns the sum of this keeper's masks over enrollments, all of which are in log. After a restart the
// accumulator is empty, and the parts are added again first.
func (k *Keeper) sumMasks(log *partLog, keeperIndex int, enrollments []codec.Digest, topUp *mask.TopUp) ([]byte, error) {
	round := log.round
	sum, err := k.keys.Sum(round.Times, newMaskScope(round, keeperIndex), enrollments, topUp)
	if err != nil || len(sum.Missing) == 0 {
		return sum.Vector, err
	}
	for batch := range slices.Chunk(sum.Missing, reloadBatchLength) {
		if _, err := k.computeTags(round, keeperIndex, log.load(batch)); err != nil {
			return nil, err
		}
	}
	sum, err = k.keys.Sum(round.Times, newMaskScope(round, keeperIndex), enrollments, topUp)
	if err == nil && len(sum.Missing) > 0 {
		err = fmt.Errorf("the masks of enrollment %s cannot be recovered", sum.Missing[0])
	}
	return sum.Vector, err
}
